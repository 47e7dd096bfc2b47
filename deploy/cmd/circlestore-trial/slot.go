package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"circlestore/deploy/gate"
	"circlestore/deploy/process"
	"circlestore/deploy/topology"
	"circlestore/deploy/trial"
)

// slot is the timetable by which four machines keep step in one trial without a word to each other. Its times are
// seconds after began.
type slot struct {
	began                    time.Time
	roles, load, forget, end float64
}

func slotFor(scenario trial.Scenario) slot {
	const load = 22
	forget := load + scenario.Seconds() + 14 + scenario.Recovery
	return slot{roles: load - 1, load: load, forget: forget, end: forget + 8 + scenario.Audit}
}

func (s slot) at(second float64) time.Time {
	return s.began.Add(time.Duration(second * float64(time.Second)))
}

func (s slot) sleepUntil(ctx context.Context, second float64) error {
	return gate.Sleep(ctx, time.Until(s.at(second)))
}

// takePart goes on after a trial that fails, since the other machines do.
func (o options) takePart(ctx context.Context, scenarios []trial.Scenario) (failure error) {
	// Derived from the present, so that it is on the monotonic clock: one scenario moves the other.
	began := time.Now().Add(time.Until(time.Unix(o.begin, 0)))
	play := o.serve
	if o.machine == 0 {
		play = o.runFleet
	}
	for _, scenario := range scenarios {
		slot := slotFor(scenario)
		slot.began, began = began, began.Add(time.Duration(slot.end*float64(time.Second)))
		scenario.Settings = append(scenario.Settings, o.settings...)
		limited, cancel := context.WithDeadline(ctx, slot.at(slot.end))
		if err := play(limited, scenario, slot); err != nil {
			fmt.Fprintf(os.Stderr, "FAILED %s: %v\n", scenario.Name, err)
			failure = errors.New("not every trial passed")
		}
		cancel()
	}
	return failure
}

// inOrder stops at the first stage that fails.
func inOrder(stages ...func() error) error {
	for _, stage := range stages {
		if err := stage(); err != nil {
			return err
		}
	}
	return nil
}

func (o options) serve(ctx context.Context, scenario trial.Scenario, s slot) error {
	program := filepath.Join(process.Prefix(), "bin", "circlestore-node")
	machine, err := trial.OpenMachine(o.machine, o.dir, o.config, program)
	if err != nil {
		return err
	}
	t := trial.New(scenario, machine.Identity, machine)
	breakNodes := func() error {
		return inOrder(t.Dismantle, machine.Erase,
			func() error { return s.sleepUntil(ctx, 1) },
			func() error { return t.Found(ctx) },
			func() error { return s.sleepUntil(ctx, s.roles) },
			func() error { return t.AssignRoles(ctx) },
			func() error { fmt.Println(scenario.Name, t.Leaders()); return s.sleepUntil(ctx, s.load) },
			func() error { return t.Perform(ctx, s.at(s.load)) })
	}
	if o.resume {
		breakNodes = t.Revive
	}
	err = inOrder(breakNodes,
		func() error { return s.sleepUntil(ctx, s.forget) },
		func() error { return t.Forget(ctx) },
		func() error { fmt.Println(scenario.Name, "relay_peak_mb", t.RelayPeakMB()); return t.JudgeMemory() },
		t.JudgeLogs)
	<-ctx.Done()
	return errors.Join(err, t.Dismantle(), o.keepLogs(scenario))
}

func (o options) keepLogs(scenario trial.Scenario) error {
	logs := filepath.Join(o.dir, "logs")
	return errors.Join(os.CopyFS(filepath.Join(o.out, scenario.Name), os.DirFS(logs)), os.RemoveAll(logs))
}

func (o options) runFleet(ctx context.Context, scenario trial.Scenario, s slot) error {
	lab := trial.Lab{
		Program: filepath.Join(process.Prefix(), "bin", "circlestore-lab"), Workload: o.workload,
		Dir: filepath.Join(o.out, scenario.Name),
	}
	operator, err := topology.LoadIdentity(filepath.Join(o.config, topology.Operator))
	if err = errors.Join(err, os.MkdirAll(lab.Dir, 0o755)); err != nil {
		return err
	}
	t := trial.New(scenario, operator)
	var fleet *trial.Fleet
	var spare slack
	err = inOrder(
		func() error { return s.sleepUntil(ctx, 2) },
		func() error { return t.AwaitHealth(ctx) },
		func() (err error) { fleet, err = t.StartFleet(ctx, lab); return err },
		func() error { return s.requireBefore(s.load, &spare.Ready, "the fleet was not ready") },
		func() error { return s.sleepUntil(ctx, s.roles) },
		func() error { return t.AssignRoles(ctx) },
		func() error { return s.sleepUntil(ctx, s.load) },
		func() error { return t.PerformUnderLoad(ctx, fleet, s.at(s.load)) },
		func() error { return errors.Join(t.AwaitHealth(ctx), t.Forget(ctx)) },
		func() error { return s.requireBefore(s.forget, &spare.Whole, "the cluster was not whole") },
		func() error { return s.sleepUntil(ctx, s.forget+1) })
	if err != nil {
		return err
	}
	result, err := t.Judge(fleet)
	if err == nil {
		err = fleet.DiscardHistory()
	}
	return errors.Join(err, json.NewEncoder(os.Stdout).Encode(struct {
		trial.Result
		slack
	}{result, spare}))
}

// slack is how long before its time the fleet was ready, and the cluster whole again.
type slack struct {
	Ready int64 `json:"ready_early_by_ms"`
	Whole int64 `json:"whole_early_by_ms"`
}

func (s slot) requireBefore(second float64, earlyByMillis *int64, complaint string) error {
	late := time.Since(s.at(second))
	if *earlyByMillis = -late.Milliseconds(); late > 0 {
		return fmt.Errorf("%s until %v after its time", complaint, late.Round(time.Millisecond))
	}
	return nil
}
