package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger/internal/lab/storecluster"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
	"github.com/nuvola-fleet/ledger/internal/lab/storenode/shard"
)

func newStoreClusterCommand() *cobra.Command {
	var options storecluster.Options
	command := &cobra.Command{
		Use:   "cluster --dir DIR",
		Short: "Run a replicated S3 stand-in on this machine",
		Long: `Run the store stand-in, with one process per node, until interrupted. The first line
of standard output is the store URL, printed when the cluster is ready. Clients need the
AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY that the cluster was started with.`,
		Example: "  ledger store cluster --nodes 3 --dir ./data --listen 127.0.0.1:9000",
		Args:    requireOperands(),
		RunE: func(command *cobra.Command, _ []string) error {
			options.Credentials, options.Stderr = getStandInCredentials(), command.ErrOrStderr()
			if options.NodeCount < 1 || options.NodeCount > shard.MaxNodeCount {
				return newUsageError("--nodes is %d: expected 1 to %d", options.NodeCount, shard.MaxNodeCount)
			}
			if err := errors.Join(
				control.ValidateProfile(options.Profile),
				storenode.ValidateListenAddress(options.ListenAddress, options.Credentials),
			); err != nil {
				return usageError{err}
			}
			return runStoreCluster(command, options)
		},
	}
	command.Flags().IntVar(&options.NodeCount, "nodes", 3, "number of nodes; from 3 on, the cluster survives the loss of one")
	command.Flags().StringVar(&options.ListenAddress, "listen", "127.0.0.1:0",
		"`HOST:PORT` of the first node; the others get free ports on that host")
	addStandInFlags(command, &options.Directory, &options.Profile, &options.Seed)
	return command
}

func runStoreCluster(command *cobra.Command, options storecluster.Options) (err error) {
	if options.BinaryPath, err = os.Executable(); err != nil {
		return err
	}
	cluster, err := storecluster.StartCluster(command.Context(), options)
	if err != nil {
		return err
	}
	_, _ = fmt.Fprintln(command.OutOrStdout(), cluster.GetURL())
	if credentials := options.Credentials; credentials == storenode.LoopbackCredentials {
		_, _ = fmt.Fprintf(command.ErrOrStderr(), "Clients need: export AWS_ACCESS_KEY_ID=%s AWS_SECRET_ACCESS_KEY=%s\n",
			credentials.AccessKeyID, credentials.SecretAccessKey)
	}
	cluster.WaitUntilExited(command.Context(), func(err error) { _, _ = fmt.Fprintln(command.ErrOrStderr(), err) })
	return cluster.StopCluster()
}
