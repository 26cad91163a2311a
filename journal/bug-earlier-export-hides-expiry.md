# A copy from an earlier release's full export skips expired appends

A model-run fuzzer of backups with mixed releases gave the lead: three listings were answered in a copy, and refused in its source.

**How it shows.** An append is overwritten, and later ones expire. fa7faaa then takes the full export or first backup, without history. In the copy, a listing after the overwritten
append skips the expired ones instead of returning `ErrHistoryUnavailable`. Increments of version 0.4 do not change that. No value is lost.

**Cause.** This is the remainder of [an earlier bug](bug-restore-hides-expiry.md). That export has no line for the expiry, and an increment has only later ones.

**Why no import can be exact.** Take two sources that differ in one commit: it expires an append in the first, and deletes it in the second. The listing must be refused in the first
and answered in the second. The full export of fa7faaa has only values, so both give the same records.

**Considered, and not built.**
- Refusing after every rewritten append of a copy. All events of an imported log look rewritten, so it could never be paged again. A header does not name its release, so that would hit complete exports too.
- Repeating older expiries in increments. Each would read the history of every partition with an expiry. As records, they would delete keys again in `import --overwrite`.
  As the lines of a full export, fa7faaa would take them for replaced keys. Neither helps a chain without an increment of version 0.4.

**Test.** `TestCopyFromThirdReleaseExportReportsExpiry` is an expected failure.

## How it ended

Fixed in version 0.5, by refusing. A full export now says that it has all gaps. In any other, an expired append must precede the write of every remaining value of its stream, so the import puts a gap there.
That is far narrower than the rejected rule: a queue whose jobs are rewritten in time loses only its first position. Exports of version 0.4 cannot be told from those of 0.3, and get the gap too.
`TestCopyFromExportWithoutGapsReportsExpiry` passes.
