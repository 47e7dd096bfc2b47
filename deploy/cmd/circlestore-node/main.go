// Command circlestore-node runs and operates the nodes of a Circlestore cluster.
package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"circlestore/deploy/postgres"
)

func main() {
	slog.SetDefault(slog.New(slog.NewJSONHandler(os.Stderr, nil)))
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	root := &cobra.Command{
		Use:               "circlestore-node",
		Short:             "Run and operate the nodes of a Circlestore cluster",
		SilenceUsage:      true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
	}
	root.AddCommand(runCommand(), localCommand())
	root.AddCommand(operatorCommands()...)
	root.AddCommand(internalCommands()...)
	if filepath.Base(os.Args[0]) == postgres.RewindProgram {
		root = rewindCommand()
	}
	if root.ExecuteContext(ctx) != nil {
		os.Exit(1)
	}
}
