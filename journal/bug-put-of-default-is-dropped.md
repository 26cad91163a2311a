# A put of an enum's default was dropped

**Found by** an independent model-run test of the [fix for unread elements](bug-put-drops-unread-elements.md), before any release had that.

**How it showed.** A newer release had stored the role `owner`. An older one, which decodes unknown names as `viewer`, put `viewer` and got nil. The record still had `owner`.
The same fix refused changes of an element that was stored with an empty enum, and took 20 s for a record of 60 kB whose arrays had become byte slices.

**Cause.** An explicit put of the default equals a put that leaves the field unchanged. The fix guessed the latter, and the code before it the former.
It also took a stored zero value for an unknown one, and limited its quadratic probing for each container instead of the record.

**Fix.** Such a put gets `ErrSchemaMismatch`. A stored zero value is replaced. The probes of one record share one limit, and the finder's record takes 1 s.

**Cost.** An older release cannot put a record that has an enum value which it decodes as a default, unless it replaces that value.

**Test.** Three cases of `TestPutRefusesDefaultOverUnknownEnumValue` failed before the fix. It replaces a case that expected the unknown value to stay. `TestProbesOfOneRecordShareOneLimit` counts the decodings.

This fix [refused too much, and missed two cases](bug-put-refuses-computed-members.md).
