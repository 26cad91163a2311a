package txn

import "github.com/nuvola-fleet/ledger/internal/format/tree"

// GetAttemptID returns the transaction ID that the versions of this run have if it commits.
func (t *Transaction) GetAttemptID() tree.TransactionID { return t.attemptID }
