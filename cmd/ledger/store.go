package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/azurestore"
	"github.com/nuvola-fleet/ledger/objectstore/storeurl"
)

const (
	storeFlagName     = "store"
	storeVariableName = "LEDGER_STORE"
)

func newStoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "store",
		Short: "Run or check an object store",
	}

	command.AddCommand(newStoreCheckCommand())
	command.AddCommand(newStoreClusterCommand(), newStoreNodeCommand())

	return command
}

// getStoreURL returns the value of --store, which is empty if it is not set.
func getStoreURL(command *cobra.Command) string {
	return command.Flag(storeFlagName).Value.String()
}

// openStore opens the store that --store, or else LEDGER_STORE, names. A missing
// or malformed URL is a usage error.
func openStore(command *cobra.Command) (objectstore.Store, error) {
	storeURL := getStoreURL(command)
	if !command.Flag(storeFlagName).Changed {
		storeURL = os.Getenv(storeVariableName)
	}
	if storeURL == "" {
		return nil, newUsageError("--store is required: s3://bucket/prefix[?endpoint=...] or file:///directory")
	}
	return openStoreURL(command, storeURL)
}

func openStoreURL(command *cobra.Command, storeURL string) (objectstore.Store, error) {
	if strings.HasPrefix(storeURL, azurestore.URLPrefix) {
		store, err := azurestore.OpenStore(storeURL)
		if err != nil {
			return nil, usageError{err}
		}
		return store, nil
	}
	store, err := storeurl.OpenStore(command.Context(), storeURL)
	if errors.Is(err, storeurl.ErrInvalidURL) {
		return nil, usageError{err}
	}
	return store, err
}

// explainAzureAccount adds to err, which concerns the primary at primaryURL, that its account is not part of that URL.
func explainAzureAccount(primaryURL string, err error) error {
	if !strings.HasPrefix(primaryURL, azurestore.URLPrefix) || strings.Contains(primaryURL, "?") {
		return err
	}
	return fmt.Errorf("%w (%q was opened in the account of %s; if the standby is in another account, set that variable to the primary's, "+
		"add ?account=NAME to --store, and set %[3]s_NAME to the standby's)", err, primaryURL, azurestore.ConnectionStringVariable)
}
