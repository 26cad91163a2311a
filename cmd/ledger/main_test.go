package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

// TestMain puts the test binary on PATH as the command ledger.
func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"ledger": main, "write-tables": writeTables, "write-plans": writePlans})
}

func TestDataCommandsOnFileStore(t *testing.T) {
	runDataScripts(t, nil, func(workDirectory string) string { return "file://" + filepath.Join(workDirectory, "store") })
}

// runDataScripts runs each script with LEDGER_STORE set to a store that has no database.
func runDataScripts(t *testing.T, environment []string, getStoreURL func(workDirectory string) string) {
	testscript.Run(t, testscript.Params{
		Dir: filepath.Join("testdata", "data"), RequireExplicitExec: true,
		Setup: func(env *testscript.Env) error {
			env.Vars = append(env.Vars, environment...)
			env.Setenv(storeVariableName, getStoreURL(env.WorkDir))
			env.Setenv("GORACE", "atexit_sleep_ms=0")
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){"expect-status": expectExitStatus, "write-bytes": writeBytesFile, "set-match": setMatchVariable},
	})
}

// expectExitStatus implements "expect-status STATUS PROGRAM ARGUMENT...".
func expectExitStatus(script *testscript.TestScript, _ bool, arguments []string) {
	err := script.Exec(arguments[1], arguments[2:]...)
	if exit, isExit := errors.AsType[*exec.ExitError](err); !isExit || strconv.Itoa(exit.ExitCode()) != arguments[0] {
		script.Fatalf("err=%v, expected exit status %s", err, arguments[0])
	}
}

// setMatchVariable implements "set-match VARIABLE PATTERN", which stores the first group of PATTERN in the last stdout.
func setMatchVariable(script *testscript.TestScript, _ bool, arguments []string) {
	match := regexp.MustCompile(arguments[1]).FindStringSubmatch(script.ReadFile("stdout"))
	if match == nil {
		script.Fatalf("stdout has no match of %q", arguments[1])
	}
	script.Setenv(arguments[0], match[1])
}

// writeBytesFile implements "write-bytes FILE LITERAL", where LITERAL is a Go string literal.
func writeBytesFile(script *testscript.TestScript, _ bool, arguments []string) {
	content, err := strconv.Unquote(arguments[1])
	script.Check(err)
	script.Check(os.WriteFile(script.MkAbs(arguments[0]), []byte(content), 0o600))
}
