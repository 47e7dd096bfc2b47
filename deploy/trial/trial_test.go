package trial

import (
	"context"
	"encoding/json"
	"flag"
	"os/signal"
	"path/filepath"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"circlestore/deploy/gate"
	"circlestore/deploy/topology"
)

// patience only ends a trial that hangs. Nothing here is a test of speed.
const patience = 8 * time.Minute

// `./run test faults` builds the three programs.
var nodeProgram, _ = filepath.Abs("../../.tools/bin/circlestore-node")

// interrupted ends at Ctrl-C. Each trial then fails and cleans up, since its nodes would outlive this process.
var interrupted, _ = signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)

func TestMain(m *testing.M) {
	noOwnNetwork = enterOwnNetwork()
	// A default that -parallel overrides. A trial keeps about two cores busy, and takes 500 MB of disk.
	_ = flag.Set("test.parallel", strconv.Itoa(min(max(runtime.NumCPU()/3, 1), 10)))
	m.Run()
}

func TestEveryPromiseIsKept(t *testing.T) {
	for _, scenario := range Scenarios() {
		t.Run(scenario.Name, func(t *testing.T) {
			t.Parallel()
			try(t, scenario)
		})
	}
}

// On a busy machine a step can take longer than the whole load was meant to last.
func TestAFaultThatComesLateStillMeetsTheLoad(t *testing.T) {
	t.Parallel()
	dawdle := step{0, func(ctx context.Context, _ *Trial) error { return gate.Sleep(ctx, 15*time.Second) }}
	try(t, Scenario{Name: "late", Steps: []step{
		dawdle, at(1, all(topology.Etcd), pause), note(2, quorumLost), note(4, quorumReturns), at(5, all(topology.Etcd), resume),
	}})
}

func try(t *testing.T, scenario Scenario) {
	must(t, interrupted.Err())
	ctx, cancel := context.WithTimeout(interrupted, patience)
	defer cancel()
	root := newRoot(t)
	machines := newMachines(t, root, scenario.Needs)
	trial := New(scenario, machines[0].Identity, machines...)
	t.Cleanup(func() { must(t, trial.Dismantle()) })
	must(t, trial.Found(ctx))
	program := filepath.Join(filepath.Dir(nodeProgram), "circlestore-lab")
	fleet, err := trial.StartFleet(ctx, Lab{program, "../../workloads/faults.toml", root})
	must(t, err)

	must(t, trial.AssignRoles(ctx))
	must(t, trial.PerformUnderLoad(ctx, fleet, time.Now()))
	must(t, trial.AwaitHealth(ctx))
	must(t, trial.Forget(ctx))

	result, err := trial.Judge(fleet)
	figures, _ := json.Marshal(result)
	t.Logf("%s", figures)
	must(t, err)
	must(t, trial.JudgeMemory())
	must(t, trial.JudgeLogs())
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
