package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"circlestore/deploy/local"
	"circlestore/deploy/topology"
)

func localCommand() *cobra.Command {
	command := &cobra.Command{Use: "cluster", Short: "Run all nine nodes on this machine, under one folder"}
	command.AddCommand(upCommand(),
		onCluster("down DIR", "Stop every node", func(_ context.Context, c *local.Cluster) error { return c.Down() }),
		onCluster("status DIR", "Print the line that up prints, and change nothing", printSummary),
		onNodes("start", "Start nodes, without waiting for them", (*local.Cluster).Start),
		onNodes("stop", "Shut nodes down in good order", (*local.Cluster).Stop),
		onNodes("kill", "Kill all processes of nodes", (*local.Cluster).Kill),
		onNodes("pause", "Freeze all processes of nodes", signalling(syscall.SIGSTOP)),
		onNodes("resume", "Wake paused nodes", signalling(syscall.SIGCONT)),
	)
	return command
}

func upCommand() *cobra.Command {
	var noRelays bool
	var timeout time.Duration
	command := onCluster("up DIR", "Start the nodes that are not running, and wait until all serve",
		func(ctx context.Context, cluster *local.Cluster) error {
			kinds := []topology.Kind{topology.Etcd, topology.Postgres}
			if !noRelays {
				kinds = append(kinds, topology.Relay)
			}
			fmt.Fprintf(os.Stderr, "Starting the cluster. Its logs are in %s/logs.\n", cluster.Root)
			limited, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			if err := cluster.Up(limited, kinds...); err != nil {
				return err
			}
			return printSummary(ctx, cluster)
		})
	command.PreRunE = func(_ *cobra.Command, args []string) error {
		if local.Exists(args[0]) {
			return nil
		}
		machines, err := local.ClaimMachines(args[0])
		if err != nil {
			return err
		}
		return local.Create(args[0], topology.New(machines))
	}
	command.Flags().BoolVar(&noRelays, "no-relays", false, "start only etcd and PostgreSQL")
	command.Flags().DurationVar(&timeout, "timeout", 5*time.Minute, "how long to wait")
	return command
}

func printSummary(ctx context.Context, cluster *local.Cluster) error {
	summary, err := cluster.Summarize(ctx)
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(summary)
}

func openCluster(dir string) (*local.Cluster, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	return local.Open(dir, program)
}

func onCluster(use, short string, run func(context.Context, *local.Cluster) error) *cobra.Command {
	return &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(1), RunE: func(command *cobra.Command, args []string) error {
		cluster, err := openCluster(args[0])
		if err != nil {
			return err
		}
		return run(command.Context(), cluster)
	}}
}

type nodeAction func(*local.Cluster, ...topology.Node) error

func onNodes(verb, short string, act nodeAction) *cobra.Command {
	return &cobra.Command{Use: verb + " DIR NODE...", Short: short, Args: cobra.MinimumNArgs(2), RunE: func(_ *cobra.Command, args []string) error {
		cluster, err := openCluster(args[0])
		if err != nil {
			return err
		}
		nodes, err := cluster.Named(args[1:])
		if err != nil {
			return err
		}
		return act(cluster, nodes...)
	}}
}

func signalling(signal syscall.Signal) nodeAction {
	return func(cluster *local.Cluster, nodes ...topology.Node) error {
		cluster.Signal(signal, nodes...)
		return nil
	}
}
