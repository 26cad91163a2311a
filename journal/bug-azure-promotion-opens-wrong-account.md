# With two Azure accounts, a promotion opened the wrong one

**Found by** a model-run test against two mocks.

**Symptom.** `ledger promote` looked for the primary in the standby's account, failed, and advised `--force`.

**Cause.** One connection string served every `azblob://` URL, so the command could not reach two accounts.

**Fix.** `?account=NAME` selects the variable `AZURE_STORAGE_CONNECTION_STRING_NAME`. If a primary without that parameter is missing or is another database, the error says which variable was used, and what to set.

**Tests.** `TestURLSelectsConnectionStringOfAccount` and `TestMissingAzurePrimaryNamesConnectionString`.

**Rejected.** Adding the account to the location that `replicate` stores. Version 0.5 refuses a URL with a parameter, and could then not promote that standby.

**Cost.** None.
