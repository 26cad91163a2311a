// Command fleetapi is Nuvola's control plane API: an example of a stateless
// service on Ledger. See docs/fleetapi.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/examples/fleetapi/service"
)

const (
	secretVariableName = "FLEETAPI_SECRET"
	tokenVariableName  = "OPERATOR_TOKEN"
	urlsVariableName   = "API_URLS"

	shutdownTimeout = 10 * time.Second
)

func main() {
	root := &cobra.Command{Use: "fleetapi", Short: "Nuvola's control plane API, on Ledger", SilenceUsage: true}
	root.AddCommand(newDevCommand(), newServeCommand(), newTokenCommand(), newWebhookCommand(), newLoadCommand(), newRebuildIndexesCommand())

	ctx, stopSignalHandling := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	err := root.ExecuteContext(ctx)
	stopSignalHandling()
	if err != nil {
		os.Exit(1)
	}
}

func loadAuthenticator() (*service.Authenticator, error) {
	authenticator, err := service.NewAuthenticator(os.Getenv(secretVariableName))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", secretVariableName, err)
	}
	return authenticator, nil
}

func newTokenCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "token SUBJECT",
		Short: "Print an operator token, signed with $" + secretVariableName,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			authenticator, err := loadAuthenticator()
			if err != nil {
				return err
			}
			token, err := authenticator.IssueToken(service.RoleOperator, "", arguments[0])
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), token)
			}
			return err
		},
	}
}

func newServeCommand() *cobra.Command {
	var options databaseOptions
	var address string
	command := &cobra.Command{
		Use:   "serve --store URL",
		Short: "Run one instance, which prints its URL when it is ready",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			authenticator, err := loadAuthenticator()
			if err != nil {
				return err
			}
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return err
			}
			defer listener.Close()
			return runWithDatabase(command.Context(), options, func(db *ledger.DB) error { return serveRequests(command, listener, db, authenticator) })
		},
	}
	options.addFlags(command)
	command.Flags().StringVar(&address, "listen", "127.0.0.1:8081", "`HOST:PORT` to listen on")
	return command
}

func serveRequests(command *cobra.Command, listener net.Listener, db *ledger.DB, authenticator *service.Authenticator) (err error) {
	ctx := command.Context()
	if err := service.DeclareExpiries(db); err != nil {
		return err
	}
	handler := service.NewService(ctx, db, authenticator, slog.Default())
	go buildNewIndexes(ctx, db)
	server := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: 2 * time.Minute, WriteTimeout: 2 * time.Minute, MaxHeaderBytes: 64 << 10,
	}
	failures := make(chan error, 1)
	go func() { failures <- server.Serve(listener) }()
	fmt.Fprintf(command.OutOrStdout(), "http://%s\n", listener.Addr())
	select {
	case err = <-failures:
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	return errors.Join(err, server.Shutdown(shutdownContext))
}
