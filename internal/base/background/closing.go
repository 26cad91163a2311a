package background

import "context"

// RunUntilClosed calls run with a context that also ends with that of the group.
func (g *Group) RunUntilClosed(ctx context.Context, run func(context.Context) error) error {
	if err := g.GetContext().Err(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(g.GetContext(), cancel)()
	return run(ctx)
}
