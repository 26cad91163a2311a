// Package doctest has the tests that run the commands and programs in the manual.
//
// Each tested page runs as one bash session in a new module that requires Ledger.
// The info string of a fenced block selects its treatment:
//
//	console        "$ " starts a command and "> " continues it. Other lines are
//	               its output, in which "..." stands for any text.
//	LANGUAGE FILE  The block is appended to FILE. Go files must compile.
//	sh not-run     The block installs, deploys or runs for long.
//	text           The block is not code.
package doctest
