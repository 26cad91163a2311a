# The error of a commit did not match that of its merge function

**Found by** a model-run test on real processes, once in 63 runs with faults. Its record does not show the cause, so that is inferred from the code.

**Symptom.** The error matched `ErrConditionFailed` and had the function's text, but `errors.Is` did not find the function's error.

**Cause.** Another instance may run the function, so the caller reads the function's input and runs it again. It ignored a failure of that read.

**Fix.** It returns the error of the read, which says that the call can be repeated and leaves an idempotency key usable. Nothing has committed. A rejection that no function has returned, such as one for the size of its result, no longer reads anything.

| Option, compared by reasoning | Why not |
| --- | --- |
| Match errors by their text | Any error whose text is a part of the message would match |
| Send the input with the rejection | A head would store up to the merge limit for each, and version 0.5 sends none |

**What remains.** The input is not found if an erasure has removed it since, or 16,384 later versions have committed during the call.

**Test.** `TestMergeErrorIsNotDroppedAfterFailedRead` fails without the fix. **Cost.** In such a fault, a final refusal becomes `ErrRetryable`.
