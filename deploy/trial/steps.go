package trial

import (
	"context"
	"errors"
	"time"

	"circlestore/deploy/gate"
	"circlestore/deploy/topology"
)

// Scenario is what goes wrong in a trial, and when.
type Scenario struct {
	Name  string
	Needs Needs
	Steps []step
	// Recovery and Audit are how many seconds longer than usual it may take the cluster to be whole again, and the
	// fleet to check its history. Only separate machines need to know.
	Recovery, Audit float64
	// RelayFlags go to each relay, and Settings to the fleet's workload.
	RelayFlags, Settings []string
	// IsControl marks a scenario that the cluster does not claim to survive. It shows that a loss is noticed.
	IsControl bool
}

// Needs are what a scenario must be free to harm, beside processes and their files.
type Needs uint8

const (
	// Network is a firewall of each machine's own.
	Network Needs = 1 << iota
	// SmallDisk is a file system that may be filled.
	SmallDisk
	// Volume is a file system that may be frozen and shut down.
	Volume
	// Clock is a time of day of each machine's own.
	Clock
	// Upgrade is a second bundle, and the cluster's authority at hand.
	Upgrade
)

// Seconds is how long the load lasts: some way past the last repair.
func (s Scenario) Seconds() float64 { return s.lastStep() + 4 }

func (s Scenario) lastStep() float64 { return s.Steps[len(s.Steps)-1].at }

type step struct {
	at float64
	do func(context.Context, *Trial) error
}

// at does harms to a role's nodes, so many seconds into the load.
func at(second float64, who role, harms ...harm) step {
	return step{second, func(_ context.Context, t *Trial) error { return t.each(who(t.cast), harms...) }}
}

// A mark is a moment that the history is judged by.
type mark int

const (
	// No write made after quorumLost may be saved before quorumReturns, and apps must go on committing.
	quorumLost mark = iota
	quorumReturns
	// Writes made after archiveLost must be saved before archiveReturns, until the bound stops them.
	archiveLost
	boundReached
	archiveReturns
)

func note(second float64, mark mark) step {
	return step{second, func(_ context.Context, t *Trial) error {
		t.marks[mark] = time.Now()
		return nil
	}}
}

// awaitBound waits until every relay says that etcd is too full for more writes.
func awaitBound(second float64) step {
	return step{second, func(ctx context.Context, t *Trial) error {
		return await(ctx, func() (err error) {
			for _, node := range t.cast[topology.Relay] {
				err = errors.Join(err, t.expectGauge(ctx, node, "writes_wait", 1))
			}
			return err
		})
	}}
}

// override lets a node past its gate, as a rash operator would.
func override(second float64, who role) step {
	return step{second, func(ctx context.Context, t *Trial) error {
		node := who(t.cast)[0]
		if t.machineOf(node) == nil {
			return nil
		}
		return await(ctx, func() error { return t.gates.Give(ctx, node, gate.Override) })
	}}
}
