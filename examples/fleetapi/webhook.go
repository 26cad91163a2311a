package main

import (
	"errors"
	"log/slog"
	"net/http"
	"net/url"
	"os"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/examples/fleetapi/service"
)

func newWebhookCommand() *cobra.Command {
	var options databaseOptions
	command := &cobra.Command{
		Use:   "webhook --store URL NAME RECEIVER_URL",
		Short: "Post all audit events to RECEIVER_URL, and save the position in the database under NAME",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if receiver, err := url.Parse(arguments[1]); err != nil || receiver.Host == "" || receiver.Scheme != "http" && receiver.Scheme != "https" {
				return errors.New("RECEIVER_URL must start with http:// or https:// and a host")
			}
			return runWithDatabase(command.Context(), options, func(db *ledger.DB) error {
				hostName, err := os.Hostname()
				if err := errors.Join(err, service.DeclareWebhookRetention(db)); err != nil {
					return err
				}
				webhook := service.Webhook{DB: db, Name: arguments[0], URL: arguments[1], Holder: hostName, Transport: http.DefaultTransport, Logger: slog.Default()}
				return webhook.DeliverEvents(command.Context())
			}, ledger.WithoutCreate())
		},
	}
	options.addFlags(command)
	return command
}
