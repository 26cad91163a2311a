# The boundary of a load kept an erased identifier

**Found by** an independent model-run test on real processes.

**How it showed.** A boundary of `NewLoadPlan` had a user's name. After the user's erasure, a head had it as the bound of a trimmed floor, and an object's name had its hash.

**Cause.** Only splits salted their start keys. A merge ends each side's floors at the boundary, and no erasure looked there.

**Fix.** A plan salts its boundaries. The erasure of a start key widens the floors that it bounds to a prefix of 3 bytes, in every head, so that also covers earlier loads.

**Tried.** Shortening the bound in every merge failed two tests: the floor then ended the feeds of the neighbouring keys.

**What stays.** The name of a head without a salt cannot be deleted. A boundary that ends with the byte 0 gets none, because no key lies just below it.

**Cost.** A listing whose prefix ends just below a salted boundary reads two heads.

**Tests.** Both in `loaded_boundary_test.go` failed before the fix.
