package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"circlestore/deploy/etcd"
	"circlestore/deploy/gate"
	"circlestore/deploy/postgres"
	"circlestore/deploy/process"
	"circlestore/deploy/relay"
	"circlestore/deploy/topology"
)

func runCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "run IDENTITY DATA [-- RELAY-FLAG...]",
		Short: "Run the node that an identity folder names, in the foreground",
		Args:  cobra.MinimumNArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			return runNode(command.Context(), args[0], args[1], args[2:])
		},
	}
}

func loadNode(dir string) (*topology.Identity, topology.Node, error) {
	identity, err := topology.LoadIdentity(dir)
	if err != nil {
		return nil, topology.Node{}, err
	}
	self, err := identity.Node(identity.Name)
	return identity, self, err
}

func runNode(ctx context.Context, identityDir, data string, relayFlags []string) error {
	identity, self, err := loadNode(identityDir)
	if err != nil {
		return err
	}
	if data, err = filepath.Abs(data); err != nil {
		return err
	}
	if err := os.MkdirAll(data, 0o700); err != nil {
		return err
	}
	switch {
	case self.Kind == topology.Relay:
		return relay.Exec(identity, self, data, relayFlags)
	case self.Kind == topology.Postgres && os.Geteuid() == 0:
		return process.RestartWithoutRoot(identity.Dir, data)
	}
	return runGated(ctx, identity, self, data)
}

// runGated returns only when asked to stop. After any failure the node starts over, at the gate.
func runGated(ctx context.Context, identity *topology.Identity, self topology.Node, data string) error {
	disk, err := gate.OpenDisk(data)
	if err != nil {
		return err
	}
	var engine gate.Engine
	if self.Kind == topology.Etcd {
		engine = etcd.New(identity, self, disk, func() { panic(process.Restart()) })
	} else {
		engine = postgres.New(identity, self, disk)
	}
	if err := gate.New(identity, self, disk, engine).Run(ctx); ctx.Err() == nil {
		slog.Error("starting over", "error", err)
	}
	if gate.Sleep(ctx, time.Second) != nil {
		return nil
	}
	return process.Restart()
}

// internalCommands are run by a node's own processes.
func internalCommands() []*cobra.Command {
	// Its first argument is the node's identity.
	callback := func(name string, run func(context.Context, *topology.Identity, topology.Node, []string) error) *cobra.Command {
		return &cobra.Command{
			Use: name, Hidden: true, Args: cobra.MinimumNArgs(1),
			RunE: func(command *cobra.Command, args []string) error {
				identity, self, err := loadNode(args[0])
				if err != nil {
					return err
				}
				return run(command.Context(), identity, self, args[1:])
			},
		}
	}
	return []*cobra.Command{
		callback(postgres.WitnessCommand, func(ctx context.Context, id *topology.Identity, self topology.Node, data []string) error {
			if len(data) != 1 {
				return errors.New("the node's data folder is not named: restart the node")
			}
			return postgres.AwaitWitness(ctx, id, self, data[0])
		}),
		callback(postgres.DatabaseCommand, func(ctx context.Context, id *topology.Identity, self topology.Node, _ []string) error {
			return postgres.CreateDatabase(ctx, id, self)
		}),
		{
			Use: process.WardenCommand, Hidden: true, DisableFlagParsing: true, Args: cobra.MinimumNArgs(1),
			RunE: func(_ *cobra.Command, args []string) error {
				code, err := process.Ward(args[0], args[1:])
				if err == nil {
					os.Exit(code)
				}
				return err
			},
		},
	}
}

// rewindCommand is this program under the name of pg_rewind, whose arguments it takes.
func rewindCommand() *cobra.Command {
	return &cobra.Command{
		Use: postgres.RewindProgram, DisableFlagParsing: true, SilenceUsage: true,
		RunE: func(command *cobra.Command, args []string) error {
			identity, self, err := loadNode(os.Getenv(postgres.IdentityVariable))
			if err != nil {
				return err
			}
			return postgres.Rewind(command.Context(), identity, self, args)
		},
	}
}
