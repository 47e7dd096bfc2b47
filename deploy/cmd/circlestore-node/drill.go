package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"circlestore/deploy/drill"
	"circlestore/deploy/gate"
	"circlestore/deploy/topology"
)

const recoveryPatience = 5 * time.Minute

func runDrill(ctx context.Context, operator *topology.Identity, args []string) error {
	duration, err := time.ParseDuration(args[0])
	if err != nil {
		return err
	}
	tail, etcdErr := drill.Etcd(operator, operator.Nodes(topology.Etcd)...)
	archive, postgresErr := drill.Postgres(operator)
	if err := errors.Join(etcdErr, postgresErr); err != nil {
		return err
	}
	tailLoad, archiveLoad := drill.Start(ctx, tail), drill.Start(ctx, archive)
	// An interrupt ends the writing early, and what was written is still checked.
	_ = gate.Sleep(ctx, duration)
	tailLoad.Stop()
	archiveLoad.Stop()
	return errors.Join(conclude(topology.Etcd, tailLoad), conclude(topology.Postgres, archiveLoad))
}

func conclude(kind topology.Kind, load *drill.Load) error {
	ctx, cancel := context.WithTimeout(context.Background(), recoveryPatience)
	defer cancel()
	outcome, err := load.Check(ctx)
	for err != nil {
		if gate.Sleep(ctx, time.Second) != nil {
			return fmt.Errorf("%s cannot be read: %w", kind, err)
		}
		outcome, err = load.Check(ctx)
	}
	fmt.Printf("%s: %d saved, %d lost, stalls %v\n", kind, outcome.Saved, outcome.Lost, outcome.Stalls)
	if outcome.Lost > 0 || outcome.Saved == 0 {
		return fmt.Errorf("%s failed the drill", kind)
	}
	return load.Erase(ctx)
}
