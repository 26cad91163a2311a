package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/jsonl"
)

func listTableWriteCommands() []*cobra.Command {
	return []*cobra.Command{
		newRecordCommand(operationPut, &cobra.Command{
			Use:   "put NAME KEY... VALUE",
			Short: "Set the whole value of a record, and maintain its declared indexes",
			Example: `  ledger table put orgs/members acme ada '{"Email":"ada@acme.test"}'
  ledger table put orgs/members acme ada --value-file ada.json --if-timestamp 1798709400000000`,
		}),
		newRecordCommand(operationInsert, &cobra.Command{
			Use:     "insert NAME KEY... VALUE",
			Short:   "Store a record; fail if its key has one",
			Example: `  ledger table insert orgs/members acme ada '{"Email":"ada@acme.test"}'`,
		}),
		newRecordCommand(operationDelete, &cobra.Command{
			Use:     "delete NAME KEY...",
			Short:   "Delete a record with its index entries; its history stays",
			Example: "  ledger table delete orgs/members acme ada",
		}),
		newRecordCommand(operationAppend, &cobra.Command{
			Use:     "append NAME STREAM... VALUE",
			Short:   "Add an event to a stream of a log",
			Example: `  ledger table append orgs/audit acme '{"Action":"renamed"}'`,
		}),
		newRecordCommand(operationAdd, &cobra.Command{
			Use:     "add NAME KEY... DELTA",
			Short:   "Add to a counter",
			Example: "  ledger table add orgs/seats acme -1 --min 0",
		}),
		newCommitFileCommand(readTransaction[tableOperationLine], &cobra.Command{
			Use:   "commit [FILE]",
			Short: "Commit the writes of tables, logs and counters in a JSON Lines file as one transaction",
			Long: `Commit the operations in FILE, or on standard input, as one transaction. Each line is one of:

  {"op":"insert","table":"t","key":["acme",1],"value":{"Role":"owner"}}
  {"op":"put","table":"t","key":["acme",1],"value":{},"if_timestamp":1798709400000000}
  {"op":"delete","table":"t","key":["acme",1],"if_timestamp":1798709400000000}
  {"op":"append","table":"log","key":["acme"],"value":{"Action":"created"}}
  {"op":"add","table":"counter","key":["acme"],"delta":-5,"min":0,"max":100}

if_timestamp, min and max are optional. Keys and values are as "ledger table get --json" prints
them: a value that is not JSON goes to value_text or value_base64.`,
			Example: "  ledger table commit operations.jsonl --idempotency-key deploy-42",
		}),
	}
}

// newRecordCommand completes a command whose operands are a collection's name, the elements of a key and, except in a deletion, a value.
func newRecordCommand(kind operationKind, command *cobra.Command) *cobra.Command {
	write, target, flags := newOperation(kind), &recordTarget{}, command.Flags()
	var valuePath string
	var isRaw bool
	if kind == operationPut || kind == operationDelete {
		flags.Func("if-timestamp", "fail unless the record has this `TIMESTAMP`, which \"get --json\" prints", target.parseTimestamp)
	}
	if kind == operationAdd {
		addBoundFlags(command, &write)
	} else if kind != operationDelete {
		addValueFileFlag(command, &valuePath)
		flags.BoolVar(&isRaw, "raw", false, "store the value as it is, for a codec other than JSON")
	}
	command.Args = func(command *cobra.Command, operands []string) error {
		names := []string{"NAME", "VALUE"}
		if kind == operationDelete || valuePath != "" {
			names = names[:1]
		}
		return requireOperands(names...)(command, operands[:min(len(operands), len(names))])
	}
	return newWriteCommand(command, func(command *cobra.Command, operands []string) (_ []operation, err error) {
		if valuePath != "" {
			write.value, err = readValueFile(command, valuePath)
		} else if kind != operationDelete {
			operands, write.value = operands[:len(operands)-1], operands[len(operands)-1]
		}
		switch {
		case err != nil || kind == operationDelete || isRaw || len(write.value) > ledger.MaxValueSize:
		case kind == operationAdd:
			write.delta, err = parseDelta(write.value)
			write.value = ""
		default:
			write.value, err = compactJSON(write.value)
		}
		if err != nil {
			return nil, err
		}
		target.name, target.arguments = operands[0], operands[1:]
		write.key, write.target = target.name, target
		return validateOperands(write)
	})
}

func compactJSON(text string) (string, error) {
	if !jsonl.IsValidUnicode([]byte(text)) {
		return "", newUsageError("the value %.40q is not valid UTF-8, or has an unpaired surrogate; save it as UTF-8, or pass --raw for a codec other than JSON", text)
	}
	var compacted bytes.Buffer
	if err := json.Compact(&compacted, bytes.TrimPrefix([]byte(text), []byte("\uFEFF"))); err != nil {
		return "", usageError{fmt.Errorf("the value %.40q is not JSON (%w); a JSON string needs double quotes, and another codec needs --raw", text, err)}
	}
	return compacted.String(), nil
}

func parseDelta(text string) (int64, error) {
	delta, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, newUsageError("DELTA is %q, expected a decimal 64-bit integer", text)
	}
	return delta, nil
}
