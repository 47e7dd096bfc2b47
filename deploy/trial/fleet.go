package trial

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"circlestore/deploy/relay"
	"circlestore/deploy/topology"
)

// overtimeSeconds is how long the load can outlast its timetable, which is as long as any trial may take.
const overtimeSeconds = 480

// Lab says how to run a fleet.
type Lab struct {
	// Program is circlestore-lab.
	Program, Workload string
	// Dir takes the devices' databases, the history, the report and the log.
	Dir string
}

// Fleet is a run of the lab, which waits for a cue to begin the load, to end it, and to read the log back.
type Fleet struct {
	Lab
	command *exec.Cmd
	cues    io.Writer
	output  *bufio.Reader
	// zero is when the lab's clock began.
	zero time.Time
}

// StartFleet returns once the store is built and every device is connected.
func (t *Trial) StartFleet(ctx context.Context, lab Lab) (*Fleet, error) {
	log, err := os.Create(filepath.Join(lab.Dir, "fleet.log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.CommandContext(ctx, lab.Program, t.labArguments(lab)...)
	command.Stderr = log
	cues, inErr := command.StdinPipe()
	output, outErr := command.StdoutPipe()
	if err := errors.Join(inErr, outErr, command.Start()); err != nil {
		return nil, err
	}
	fleet := &Fleet{Lab: lab, command: command, cues: cues, output: bufio.NewReader(output)}
	return fleet, fleet.awaitPause()
}

func (t *Trial) labArguments(lab Lab) []string {
	var urls []string
	for _, node := range t.operator.Nodes(topology.Relay) {
		urls = append(urls, relay.URL(node))
	}
	arguments := []string{
		"run", lab.Workload, "--paced", "--scratch", lab.Dir, "--out", lab.Dir, "--history", filepath.Join(lab.Dir, historyFile),
		"--relay", strings.Join(urls, ","), "--ca", t.operator.CAFile(), "--token-file", t.operator.TokenFile(),
		"--set", fmt.Sprint("load.seconds = ", t.Seconds()), "--overtime", fmt.Sprint(overtimeSeconds),
	}
	for _, setting := range t.Settings {
		arguments = append(arguments, "--set", setting)
	}
	return arguments
}

// PerformUnderLoad goes through the timetable while the fleet writes, and returns once the fleet has settled. However
// late the steps are, the load goes on past the last of them.
func (t *Trial) PerformUnderLoad(ctx context.Context, fleet *Fleet, began time.Time) error {
	if err := fleet.cue(); err != nil {
		return err
	}
	if err := t.Perform(ctx, began); err != nil {
		return err
	}
	if err := errors.Join(sleepUntilStep(ctx, began, t.Seconds(), t.lastStep()), fleet.cue()); err != nil {
		return err
	}
	return fleet.awaitPause()
}

// awaitPause waits until the fleet has nothing to do but wait for a cue.
func (f *Fleet) awaitPause() error {
	var micros int64
	if _, err := fmt.Fscanln(f.output, &micros); err != nil {
		return fmt.Errorf("the fleet gave up: %w", f.command.Wait())
	}
	// Reading the line takes time, so the earliest estimate is the best.
	if zero := time.Now().Add(-time.Duration(micros) * time.Microsecond); f.zero.IsZero() || zero.Before(f.zero) {
		f.zero = zero
	}
	return nil
}

// cue lets the fleet go on.
func (f *Fleet) cue() error {
	_, err := io.WriteString(f.cues, "\n")
	return err
}

// finish lets the fleet read the log back and check its history. A broken promise is in the report, and no error.
func (f *Fleet) finish() error {
	err := f.cue()
	_, _ = io.Copy(io.Discard, f.output)
	if exit := f.command.Wait(); exit != nil {
		if _, missing := os.Stat(filepath.Join(f.Dir, reportFile)); missing != nil {
			return fmt.Errorf("the fleet gave up: %w", exit)
		}
	}
	return err
}

// DiscardHistory frees the space that the history takes, and keeps the report.
func (f *Fleet) DiscardHistory() error { return os.Remove(filepath.Join(f.Dir, historyFile)) }
