# A gateway's page gave `ErrCorrupt` for an intact object

**Found by** a model-run review of [the fix for redirects](bug-redirect-acknowledges-lost-commit.md).

**Symptom.** A gateway answered a GET with status 200, an ETag and an HTML page. The S3 adapter returned the page as the object, which no decoder accepts.

**Cause.** Only a PUT's response was checked for more than its status and ETag.

**Fix.** A GET or LIST whose response has the type `text/html` has failed transiently, and is retried. Every object is stored as `application/octet-stream`.

**Rejected.** Accepting only that type. A tool that copies a bucket may assign others. A page of another type with an ETag therefore still gives `ErrCorrupt`.

**Test.** `TestSuccessStatusOfAnotherServerIsTransient/GET_200` fails without the fix.

**Cost.** An object that someone has replaced with an HTML page looks like an outage. The timeout's message names the type.
