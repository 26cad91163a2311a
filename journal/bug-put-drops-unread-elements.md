# `PutRecord` dropped elements that a type skips or joins, and refused an unchanged array

**Found by** an independent model-run retest of the tables.

**Symptom.** An older release changed only a record's title. An array whose elements its type all skips became `null`. Of two grants that it joins by user, one was lost.
If its type could not decode one element alone, every put got `ErrSchemaMismatch`.

**Cause.** The merge wrote the new value wherever it did not recognize the shape, and took an element without a counterpart for one that the caller had removed. Its refusals did not ask whether the part had changed.

**Fix.** A subtree whose unread parts cannot be located or placed stays as it is stored. The existing final check, that the result decodes to the new value, then accepts an unchanged subtree and refuses a changed one.
That covers an array with more elements than the type writes back, an element that a default replaces, and a container that is written as `null` or another kind of value.
A scalar that decodes as an invalid value does [causes a refusal](bug-put-of-default-is-dropped.md). Exact duplicates in a set stay while their element does.

**Rejected.** Keeping every subtree whose new encoding equals its re-encoding. A read and a put would no longer store a new field, replace a former name or re-encrypt with a new deterministic key.
Refusing every changed container of another kind, which would block the migration from a former form. The merge removes each part in turn to see whether the type reads it, and above 4 KiB compares the tokens.

**Tests.** `TestMergeKeepsElementsOfEveryFilteredList` (six of its seven types), `TestPutKeepsValueThatItsTypeDecodesAsAnother` and `TestPutKeepsUnchangedArrayWhoseElementsCannotBeIdentified` failed before.

**Cost.** A put that changes or clears an array with skipped, joined or cut-off elements is refused, unless they are at its end and its length stays, or are exact duplicates.
So is one that changes a former form with an unread part, or with a token that the new form lacks if it cannot be probed. `ReplaceRecord` still writes them.
There is one more small decoding for each array that differs from what the type writes back, and up to three for such a scalar.

**Limits.** A type that sorts still writes its own order. A string that the type shortens or normalizes counts as read.

**How it ended.** A shortened string was lost until the [probes were replaced by a comparison](schema-versions.md). Such a put is now refused, and a changed former form needs a schema version.

## What the comparison itself dropped

The merge compared scalars after decoding them, so it missed whatever that decoding loses: an unpaired surrogate, invalid UTF-8, and digits below a nanosecond. An unchanged scalar of those kinds now keeps its stored text.
Its parser also united the names that differ only in such characters, and kept only the last of a repeated object. A put that changes an object with either is refused.
