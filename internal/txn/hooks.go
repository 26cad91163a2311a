package txn

import "context"

// crashError is an error of Config.BeforeFlip. The attempt leaves its intents behind, as a killed process would.
type crashError struct{ error }

func (e crashError) Unwrap() error { return e.error }

// runWithHooks calls sendCommit between Config.BeforeFlip and Config.AfterFlip.
// They do not see the refusal of an idempotency key, which has no write of the application.
func (c *call) runWithHooks(ctx context.Context, sendCommit func() error) error {
	if c.idempotency != nil && c.idempotency.isRefusing {
		return sendCommit()
	}
	if c.Settings.BeforeFlip != nil {
		if err := c.Settings.BeforeFlip(ctx); err != nil {
			return crashError{err}
		}
	}
	if err := sendCommit(); err != nil || c.Settings.AfterFlip == nil {
		return err
	}
	return c.Settings.AfterFlip(ctx)
}
