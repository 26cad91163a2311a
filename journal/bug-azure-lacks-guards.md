# The Azure adapter had none of the S3 adapter's guards

**Found by** a model-run test against a mock of Azure Blob Storage, and against Azurite.

| Symptom | Cause | Fix | Check in `TestHTTPAdaptersPassGuardChecks` |
| --- | --- | --- | --- |
| One flipped bit in an upload was acknowledged, and corrupted a partition | No checksum | `Content-MD5`, or CRC64 in FIPS mode | `damaged-upload`, and `TestAzuriteRefusesDamagedUpload` |
| A redirect gave a stale read | The SDK's default transport follows redirects | The response of a redirect's target is refused | `redirect` |
| A gateway's page was `ErrCorrupt` | Any 200 or 206 with an ETag was an object | The S3 adapter's check of status and content type | `gateway-page` |
| An untrusted certificate was retried until the timeout | Not classified | `ErrRejected` | `invalid-endpoint` |
| A clock 20 minutes behind got `ErrRejected` without a reason | The SDK signs with the local time | One resend with the server's time | `clock-skew` |
| Errors lacked the server's message | The whole body was dropped to hide the URL | The message is decoded, without any `sig=` | `error-responses` |

Each check failed before its fix. The same table found three more faults: Azure listings returned names that are no object names,
a caller's S3 client retried `https` to a server without TLS, and a directory bucket retried an untrusted certificate.

**Common cause.** The guards were private to `s3store`, and so were their tests. They are now in `objectstore/internal/guard`, and the tests in `conformance`.

**Sources.** In azblob 1.6.4, the shared-key policy keeps a date only under the lower-case key `x-ms-date`. azcore 1.20.0 applies `policy.WithHTTPHeader` after the signature,
and has no per-request transport. So for a caller's client, neither the signing time nor the following of a redirect can be changed: the error names the clock, and the redirected response is discarded.
Azurite 3.35.0 verifies MD5 and ignores CRC64. It reports a mismatch as `InvalidOperation`, which is `ErrRejected`; the SDK's codes `Md5Mismatch` and `Crc64Mismatch` are transient.

**Rejected.** Adding the cases to `RunChecks`. It gets only a `Store`, and cannot damage that store's traffic.

**Cost.** One MD5 per PUT, as on S3. `azblob://` now has S3's limit of 512 connections.
