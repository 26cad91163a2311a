package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger/examples/fleetapi/service"
)

const ledgerCommandPackage = "github.com/nuvola-fleet/ledger/cmd/ledger"

type devOptions struct {
	instanceCount, firstPort int
	storeURL, ledgerPath     string
	usesPeers                bool
}

func newDevCommand() *cobra.Command {
	var options devOptions
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a store and several instances on this machine, until interrupted",
		Long: `Run a store and several instances on this machine, each as its own process, until interrupted.
The output is the shell variables that clients need. The store is "ledger store cluster" with the
latency and faults of its standard profile, and its data is deleted at the end.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runDevCluster(command, options) },
	}
	command.Flags().IntVar(&options.instanceCount, "instances", 3, "number of instances")
	command.Flags().IntVar(&options.firstPort, "port", 8081, "port of the first instance; 0 selects free ports")
	command.Flags().StringVar(&options.storeURL, "store", "", "use the store at `URL` instead of starting one")
	command.Flags().StringVar(&options.ledgerPath, "ledger", "", "`PATH` of the ledger command (default: build it with go)")
	command.Flags().BoolVar(&options.usesPeers, "peers", false, "run the instances in peer mode")
	return command
}

func runDevCluster(command *cobra.Command, options devOptions) error {
	if options.instanceCount < 1 {
		return fmt.Errorf("--instances is %d, expected at least 1", options.instanceCount)
	}
	ctx, secret := command.Context(), rand.Text()+rand.Text()
	authenticator, err := service.NewAuthenticator(secret)
	if err != nil {
		return err
	}
	token, err := authenticator.IssueToken(service.RoleOperator, "", "dev")
	if err != nil {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "fleetapi-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	processes := &processGroup{environment: append(os.Environ(), secretVariableName+"="+secret)}
	defer processes.stopProcesses()

	if options.storeURL == "" {
		if options.storeURL, err = startStore(ctx, processes, options.ledgerPath, directory); err != nil {
			return err
		}
	}
	var urls, assignments []string
	for index := range options.instanceCount {
		port := 0
		if options.firstPort != 0 {
			port = options.firstPort + index
		}
		arguments := []string{"serve", "--store", options.storeURL, "--listen", fmt.Sprintf("127.0.0.1:%d", port)}
		if options.usesPeers {
			arguments = append(arguments, "--peer-listen", "127.0.0.1:0")
		}
		url, err := processes.startProcess(ctx, executable, arguments...)
		if err != nil {
			return err
		}
		urls, assignments = append(urls, url), append(assignments, fmt.Sprintf("API%d=%s", index+1, url))
	}
	fmt.Fprintf(command.OutOrStdout(), "export %s %s=%s %s=%s\n",
		strings.Join(assignments, " "), urlsVariableName, strings.Join(urls, ","), tokenVariableName, token)
	command.PrintErrln("Ready. Paste the line above into another shell. Ctrl-C stops everything.")
	<-ctx.Done()
	return nil
}

func startStore(ctx context.Context, processes *processGroup, ledgerPath, directory string) (storeURL string, err error) {
	if ledgerPath == "" {
		ledgerPath = filepath.Join(directory, "ledger")
		if output, err := exec.CommandContext(ctx, "go", "build", "-o", ledgerPath, ledgerCommandPackage).CombinedOutput(); err != nil {
			return "", fmt.Errorf("build the ledger command (run this in the repository, or give --ledger): %w\n%s", err, output)
		}
	}
	processes.environment = append(processes.environment, "AWS_ACCESS_KEY_ID=fleetapi", "AWS_SECRET_ACCESS_KEY="+rand.Text(), "AWS_SESSION_TOKEN=")
	return processes.startProcess(ctx, ledgerPath, "store", "cluster", "--dir", filepath.Join(directory, "store"))
}

// processGroup is child processes that each print one line when they are ready.
type processGroup struct {
	environment []string
	children    []*exec.Cmd
}

// startProcess returns the first line of the process's output.
func (g *processGroup) startProcess(ctx context.Context, path string, arguments ...string) (string, error) {
	child := exec.Command(path, arguments...)
	child.Env, child.Stderr = g.environment, os.Stderr
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C reaches only the parent, which stops the children in order.
	stdout, err := child.StdoutPipe()
	if err != nil {
		return "", err
	}
	if err := child.Start(); err != nil {
		return "", err
	}
	g.children = append(g.children, child)
	defer context.AfterFunc(ctx, func() { stdout.Close() })()
	line, err := bufio.NewReader(stdout).ReadString('\n')
	if err != nil {
		return "", fmt.Errorf("%s %s did not become ready: %w", filepath.Base(path), arguments[0], err)
	}
	return strings.TrimSpace(line), nil
}

// stopProcesses stops the instances before the store, so that they can finish their background work.
func (g *processGroup) stopProcesses() {
	for _, child := range slices.Backward(g.children) {
		// A child that has failed or exited already has printed its own error.
		_ = child.Process.Signal(syscall.SIGTERM)
		_ = child.Wait()
	}
}
