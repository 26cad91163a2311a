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
	"github.com/nuvola-fleet/ledger/objectstore/storeurl"
)

const (
	secretVariableName = "FLEETAPI_SECRET"
	tokenVariableName  = "OPERATOR_TOKEN"
	urlsVariableName   = "API_URLS"

	shutdownTimeout = 10 * time.Second
)

func main() {
	root := &cobra.Command{Use: "fleetapi", Short: "Nuvola's control plane API, on Ledger", SilenceUsage: true}
	root.AddCommand(newDevCommand(), newServeCommand(), newTokenCommand(), newLoadCommand())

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

type serveOptions struct {
	storeURL, address string
	// peerAddress is empty in store-only mode.
	peerAddress, advertisedAddress string
}

func newServeCommand() *cobra.Command {
	var options serveOptions
	command := &cobra.Command{
		Use:   "serve --store URL",
		Short: "Run one instance, which prints its URL when it is ready",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return serveInstance(command, options) },
	}
	command.Flags().StringVar(&options.storeURL, "store", "", "store `URL`: s3://bucket/prefix or file:///directory")
	command.Flags().StringVar(&options.address, "listen", "127.0.0.1:8081", "`HOST:PORT` to listen on")
	command.Flags().StringVar(&options.peerAddress, "peer-listen", "", "`HOST:PORT` to listen on for other instances, which enables peer mode")
	command.Flags().StringVar(&options.advertisedAddress, "peer-advertise", "", "`HOST:PORT` at which other instances reach this one (default: that of --peer-listen)")
	return command
}

func serveInstance(command *cobra.Command, options serveOptions) error {
	if options.peerAddress == "" && options.advertisedAddress != "" {
		return errors.New("--peer-advertise requires --peer-listen")
	}
	ctx := command.Context()
	authenticator, err := loadAuthenticator()
	if err != nil {
		return err
	}
	store, err := storeurl.OpenStore(ctx, options.storeURL)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", options.address)
	if err != nil {
		return err
	}
	defer listener.Close()
	databaseOptions := []ledger.Option{ledger.WithOperationTimeout(service.RequestTimeout)}
	if options.peerAddress != "" {
		peerListener, err := net.Listen("tcp", options.peerAddress)
		if err != nil {
			return err
		}
		defer peerListener.Close()
		databaseOptions = append(databaseOptions, ledger.WithPeers(peerListener, options.advertisedAddress))
	}
	// Opening may create the database, so it gets more time than a request.
	openContext, cancelOpen := context.WithTimeout(ctx, time.Minute)
	defer cancelOpen()
	db, err := ledger.OpenDatabase(openContext, store, databaseOptions...)
	if err != nil {
		return err
	}

	server := &http.Server{
		Handler:           service.NewService(ctx, db, authenticator, slog.Default()),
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
	return errors.Join(err, server.Shutdown(shutdownContext), db.Close(shutdownContext))
}
