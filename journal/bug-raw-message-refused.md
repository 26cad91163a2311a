# A nil or indented json.RawMessage is refused

**Found by** a model-run review of [the fix for changed messages](bug-raw-message-changes.md).

**Symptom.** A put of a record with an unset `json.RawMessage`, or one with a space after a colon, gets `ErrInvalidArgument`. Earlier releases accept both, so an upgrade can break a working program.

**Cause.** The round trip check compares the bytes of a message.

**Failed attempt.** Commit e320a02a compared the normalized JSON again, and listed the difference in the manual. That accepted a value which reads back changed, and only weakened the promise. It was reverted.

**Decision.** The refusal stays, as the cost of that fix: it changes nothing and names the field, whereas a changed message goes unnoticed. The changelog has the upgrade step.

**Test.** `TestRawMessageReadsBackAsWrittenOrIsRefused` fails with that commit.
