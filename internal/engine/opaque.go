package engine

// Handle hides a *T in a type of package ledger, which embeds it. It has no exported
// field or method, so only the packages of this module can reach the value.
type Handle[T any] struct{ target *T }

// NewHandle returns a Handle of target.
func NewHandle[T any](target *T) Handle[T] { return Handle[T]{target} }

func (h Handle[T]) getTarget() *T { return h.target }

// UnwrapHandle returns the *Engine of a *ledger.DB, the *Tx of a *ledger.Tx or the *ReadTx of a *ledger.ReadTx.
func UnwrapHandle[T any](public interface{ getTarget() *T }) *T { return public.getTarget() }
