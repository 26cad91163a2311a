package main

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/examples/fleetapi/service"
	"github.com/nuvola-fleet/ledger/objectstore/storeurl"
)

type databaseOptions struct {
	storeURL string
	// peerAddress is empty in store-only mode.
	peerAddress, advertisedAddress string
}

func (o *databaseOptions) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.storeURL, "store", "", "store `URL`: s3://bucket/prefix or file:///directory")
	command.Flags().StringVar(&o.peerAddress, "peer-listen", "", "`HOST:PORT` to listen on for other instances, which enables peer mode")
	command.Flags().StringVar(&o.advertisedAddress, "peer-advertise", "", "`HOST:PORT` at which other instances reach this one (default: that of --peer-listen)")
}

// runWithDatabase opens the database, calls run and closes it.
func runWithDatabase(ctx context.Context, o databaseOptions, run func(*ledger.DB) error, options ...ledger.Option) error {
	if o.peerAddress == "" && o.advertisedAddress != "" {
		return errors.New("--peer-advertise requires --peer-listen")
	}
	store, err := storeurl.OpenStore(ctx, o.storeURL)
	if err != nil {
		return err
	}
	options = append(options, ledger.WithOperationTimeout(service.RequestTimeout))
	if o.peerAddress != "" {
		peerListener, err := net.Listen("tcp", o.peerAddress)
		if err != nil {
			return err
		}
		defer peerListener.Close()
		options = append(options, ledger.WithPeers(peerListener, o.advertisedAddress))
	}
	// Opening may create the database, so it gets more time than a request.
	openContext, cancelOpen := context.WithTimeout(ctx, time.Minute)
	defer cancelOpen()
	db, err := ledger.OpenDatabase(openContext, store, options...)
	if err != nil {
		return err
	}
	err = run(db)
	closeContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	return errors.Join(err, db.Close(closeContext))
}
