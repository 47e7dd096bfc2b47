// Package trial breaks a whole cluster while a fleet of devices uses it, and has the fleet's history checked
// against the promises. docs/internals/reliability.md has the results.
//
// A scenario is a timetable. On separate machines each goes through all of it by its own clock, and harms only
// its own nodes. On one machine a single process plays every part.
package trial

import (
	"context"
	"errors"
	"fmt"
	"time"

	"circlestore/deploy/gate"
	"circlestore/deploy/topology"
)

// Trial is one participant's part in one scenario.
type Trial struct {
	Scenario
	operator *topology.Identity
	gates    *gate.Client
	// machines holds those of the three that this participant may harm.
	machines []*Machine
	cast     cast
	// marks says when the steps that set one were reached.
	marks map[mark]time.Time
}

// New prepares a trial. The participant that runs the fleet may have no machine.
func New(scenario Scenario, operator *topology.Identity, machines ...*Machine) *Trial {
	for _, machine := range machines {
		machine.relayFlags = scenario.RelayFlags
	}
	return &Trial{
		Scenario: scenario, operator: operator, gates: gate.NewClient(operator),
		machines: machines, marks: map[mark]time.Time{},
	}
}

// Found starts a new cluster on machines with empty disks, and waits until all nine nodes serve.
func (t *Trial) Found(ctx context.Context) error {
	engines := t.operator.Nodes(topology.Etcd, topology.Postgres)
	if err := t.each(engines, start); err != nil {
		return err
	}
	if t.machineOf(engines[0]) != nil {
		if err := await(ctx, func() error { return t.gates.Found(ctx, engines) }); err != nil {
			return err
		}
	}
	if err := await(ctx, func() error { return t.enginesServe(ctx) }); err != nil {
		return err
	}
	return errors.Join(t.each(t.operator.Nodes(topology.Relay), start), t.AwaitHealth(ctx))
}

// Revive starts this participant's dead nodes on the disks that they have.
func (t *Trial) Revive() error { return t.each(t.operator.AllNodes(), start) }

// AssignRoles finds out which node is what. The roles keep their names whatever happens afterwards.
func (t *Trial) AssignRoles(ctx context.Context) error {
	return await(ctx, func() (err error) {
		t.cast, err = t.findCast(ctx)
		return err
	})
}

// Perform goes through the timetable. A step that is late delays the next, so that no fault is cut short.
func (t *Trial) Perform(ctx context.Context, began time.Time) error {
	previous := 0.0
	for _, step := range t.Steps {
		if err := sleepUntilStep(ctx, began, step.at, previous); err != nil {
			return err
		}
		if err := step.do(ctx, t); err != nil {
			return fmt.Errorf("the step at %v s: %w", step.at, err)
		}
		previous = step.at
	}
	return nil
}

func sleepUntilStep(ctx context.Context, began time.Time, at, previous float64) error {
	return gate.Sleep(ctx, max(time.Until(began.Add(seconds(at))), seconds(at-previous)*3/4))
}

// Forget leaves PostgreSQL with the only copy of the log, so that no loss there can hide behind etcd's tail or a
// relay's memory when the log is read back.
func (t *Trial) Forget(ctx context.Context) error {
	if err := t.awaitEmptyTail(ctx); err != nil {
		return err
	}
	return t.each(t.operator.Nodes(topology.Relay), kill, empty, start)
}

// Dismantle ends this participant's nodes, and undoes what outlasts them.
func (t *Trial) Dismantle() error {
	return t.each(t.operator.AllNodes(), kill, reconnect, setClockRight)
}

// each does one harm after another to those of the nodes that are this participant's.
func (t *Trial) each(nodes []topology.Node, harms ...harm) (err error) {
	for _, harm := range harms {
		for _, machine := range t.machines {
			if own := machine.own(nodes); len(own) > 0 {
				err = errors.Join(err, harm(machine, own...))
			}
		}
	}
	return err
}

func (t *Trial) machineOf(node topology.Node) *Machine {
	for _, machine := range t.machines {
		if machine.place == node.Machine {
			return machine
		}
	}
	return nil
}

func await(ctx context.Context, attempt func() error) error {
	var obstacle error
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		if obstacle == nil || ctx.Err() == nil { // An attempt that was cut short hides the real obstacle.
			obstacle = err
		}
		if gate.Sleep(ctx, 200*time.Millisecond) != nil {
			return fmt.Errorf("gave up waiting: %w", obstacle)
		}
	}
}

func seconds(count float64) time.Duration { return time.Duration(count * float64(time.Second)) }
