package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/shard"
)

// nodeMemoryLimit makes the collector run early when full queues would double the heap.
const nodeMemoryLimit = 4 << 30

func newStoreNodeCommand() *cobra.Command {
	var options storenode.Options
	var exitsOnStdinClose bool
	command := &cobra.Command{
		Use:   "node --index N --peers HOST:PORT,... --dir DIR",
		Short: "Run one node of a store stand-in that spans machines",
		Long: `Run one node of the store stand-in. Every node gets the same --peers, and the same
AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. A new cluster serves once all its nodes
have started. A node with an empty or outdated directory catches up from its peers.`,
		Example: "  ledger store node --index 0 --peers a:9000,b:9000,c:9000 --listen 0.0.0.0:9000 --dir /var/lib/ledger",
		Args:    requireOperands(),
		RunE: func(command *cobra.Command, _ []string) error {
			options.Credentials = getStandInCredentials()
			if options.NodeIndex >= 0 && options.NodeIndex < len(options.Addresses) {
				options.ListenAddress = cmp.Or(options.ListenAddress, options.Addresses[options.NodeIndex])
			}
			if os.Getenv("GOMEMLIMIT") == "" {
				debug.SetMemoryLimit(nodeMemoryLimit)
			}
			ctx, cancel := context.WithCancel(command.Context())
			defer cancel()
			if exitsOnStdinClose {
				go func() {
					_, _ = io.Copy(io.Discard, command.InOrStdin())
					cancel()
				}()
			}
			err := storenode.RunNode(ctx, options, func() {
				_, _ = fmt.Fprintln(command.OutOrStdout(), "listening on", options.ListenAddress)
			})
			if errors.Is(err, storenode.ErrInvalidOptions) {
				return usageError{err}
			}
			return err
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.NodeIndex, "index", 0, "position of this node in --peers, from 0")
	flags.StringSliceVar(&options.Addresses, "peers", nil, "`HOST:PORT` of every node, this one included, separated by commas")
	flags.StringVar(&options.ListenAddress, "listen", "", "`HOST:PORT` to listen on (default: this node's entry in --peers)")
	flags.Float64Var(&options.ObjectBandwidth, "object-bandwidth", shard.DefaultObjectBandwidth,
		"`bytes` per second that this node sends of one object, beyond which GETs get 503")
	flags.BoolVar(&exitsOnStdinClose, "exit-on-stdin-close", false, "exit when standard input closes, as it does when the parent process ends")
	addStandInFlags(command, &options.Directory, &options.Profile, &options.Seed)
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("index"), command.MarkFlagRequired("peers")))
	return command
}

// addStandInFlags adds the flags that `store node` and `store cluster` share.
func addStandInFlags(command *cobra.Command, directory *string, profile *control.Profile, seed *uint64) {
	flags := command.Flags()
	flags.StringVar(directory, "dir", "", "data `directory`; existing data is reused")
	flags.StringVar((*string)(profile), "profile", string(control.ProfileStandard),
		"injected latency and faults: "+control.ProfileSyntax)
	flags.Uint64Var(seed, "seed", 0, "seed of the injected latency and faults")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
}

// getStandInCredentials returns the credentials in the environment or, if there
// are none, the public ones that are valid on loopback only.
func getStandInCredentials() control.Credentials {
	return cmp.Or(control.Credentials{
		AccessKeyID:     os.Getenv("AWS_ACCESS_KEY_ID"),
		SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"),
	}, storenode.LoopbackCredentials)
}
