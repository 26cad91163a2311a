# A member in two letter cases hides a duplicate

**Open.** `ledger table put users bob '{"email":"bob@test","Email":"alice@test"}'` is accepted. The unique index gets `bob@test`, because `findMember` prefers the exact name.
`encoding/json` takes the last member that matches in any letter case, so Go reads `alice@test`, which another record may hold. `VerifyIndexes` uses the same lookup, and reports nothing. Sums and expiry use it too.

Taking the last match is wrong for a struct with two fields whose names differ only in case: there the exact name wins in Go too. The stored definition would have to say whether such a sibling exists.
The other option is to refuse such JSON in untyped writes and imports. Neither has been tried.
