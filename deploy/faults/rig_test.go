// Package faults breaks real clusters under load. Every node is a process, started as `./run cluster up` would.
package faults

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"circlestore/deploy/drill"
	"circlestore/deploy/gate"
	"circlestore/deploy/local"
	"circlestore/deploy/topology"
)

// patience only ends a test that hangs. Nothing here is a test of speed.
const patience = 3 * time.Minute

var program string

// TestMain builds the node program into .tools/, where it finds Patroni.
func TestMain(m *testing.M) {
	program, _ = filepath.Abs("../../.tools/bin/circlestore-node")
	build := exec.Command("go", "build", "-buildvcs=false", "-o", program, "../cmd/circlestore-node")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v: %s", err, output))
	}
	// A default that -parallel overrides. The tests mostly wait, but each cluster takes 300 MB of disk.
	_ = flag.Set("test.parallel", strconv.Itoa(min(runtime.NumCPU()*2, 8)))
	m.Run()
}

// rig is a cluster of its own, with writers at work on one of its engines.
type rig struct {
	*testing.T
	*local.Cluster
	kind  topology.Kind
	nodes []topology.Node
	load  *drill.Load
}

func onBothEngines(t *testing.T, test func(*rig)) {
	t.Parallel()
	for _, kind := range []topology.Kind{topology.Postgres, topology.Etcd} {
		t.Run(string(kind), func(t *testing.T) { test(newRig(t, kind)) })
	}
}

func newRig(t *testing.T, kind topology.Kind, adjustments ...func(*topology.Cluster)) *rig {
	r := newUnfoundedRig(t, kind, adjustments...)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	r.must(r.Up(ctx, slices.Compact([]topology.Kind{topology.Etcd, kind})...))
	r.startLoad()
	return r
}

func newUnfoundedRig(t *testing.T, kind topology.Kind, adjustments ...func(*topology.Cluster)) *rig {
	t.Parallel()
	r := &rig{T: t, kind: kind}
	root := t.TempDir()
	machines, err := local.ClaimMachines(root)
	r.must(err)
	description := topology.New(machines)
	for _, adjust := range adjustments {
		adjust(&description)
	}
	r.must(local.Create(root, description))
	cluster, err := local.Open(root, program)
	r.must(err)
	r.Cluster = cluster
	t.Cleanup(r.dismantle)
	r.nodes = r.Nodes(kind)
	return r
}

func (r *rig) startLoad() {
	r.load = drill.Start(r.Context(), r.connect(r.nodes...))
	r.Cleanup(r.load.Stop)
	r.awaitWrites()
}

func (r *rig) connect(nodes ...topology.Node) drill.Store {
	var store drill.Store
	var err error
	if r.kind == topology.Etcd {
		store, err = drill.Etcd(r.Identity, nodes...)
	} else {
		store, err = drill.Postgres(r.Identity)
	}
	r.must(err)
	r.Cleanup(store.Close)
	return store
}

func (r *rig) dismantle() {
	r.must(r.Kill(r.AllNodes()...))
	for _, node := range r.nodes {
		if log, _ := os.ReadFile(r.LogFile(node)); r.Failed() {
			r.Logf("the end of %s's log:\n%s", node.Name, log[max(0, len(log)-16<<10):])
		}
	}
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) await(what string, attempt func() error) {
	r.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		if err := attempt(); err == nil {
			return
		} else if time.Now().After(deadline) {
			r.Fatalf("gave up waiting for %s: %v\n%+v", what, err, r.reports(r.nodes...))
		}
	}
}

func unless(done bool) error {
	if done {
		return nil
	}
	return errors.New("not yet")
}

func (r *rig) reports(nodes ...topology.Node) []gate.Report {
	return r.Gates.Reports(r.Context(), nodes)
}

func (r *rig) awaitState(node topology.Node, state gate.State) {
	r.Helper()
	r.await(node.Name+" to be "+string(state), func() error { return unless(r.reports(node)[0].State == state) })
}

func (r *rig) awaitWrites() {
	r.Helper()
	target := r.load.Saved() + 100
	r.await("writes to be saved", func() error { return unless(r.load.Saved() >= target) })
}

// awaitHealth waits until all three serve, and names the leader and its followers.
func (r *rig) awaitHealth() (leader, first, second topology.Node) {
	r.Helper()
	var reports []gate.Report
	r.await("all to serve", func() error {
		reports = r.reports(r.nodes...)
		return gate.AllServe(reports)
	})
	i := slices.IndexFunc(reports, gate.Report.Leads)
	return r.nodes[i], r.nodes[(i+1)%3], r.nodes[(i+2)%3]
}

func (r *rig) write(size int) (key string) {
	r.Helper()
	r.await("a write to be saved", func() (err error) {
		key, err = r.load.Write(r.Context(), size)
		return err
	})
	return key
}

func (r *rig) give(order gate.Order, nodes ...topology.Node) {
	r.Helper()
	for _, node := range nodes {
		r.await(node.Name+" to take an order", func() error { return r.Gates.Give(r.Context(), node, order) })
	}
}

func (r *rig) outcome() (outcome drill.Outcome) {
	r.Helper()
	r.await("a read", func() (err error) {
		outcome, err = r.load.Check(r.Context())
		return err
	})
	r.Logf("%+v", outcome)
	return outcome
}

// assertNothingLost waits for writes to flow, and then reads back all that were ever acknowledged.
func (r *rig) assertNothingLost() {
	r.Helper()
	r.awaitWrites()
	if outcome := r.outcome(); outcome.Lost > 0 {
		r.Fatalf("%d of %d saved writes are lost", outcome.Lost, outcome.Saved)
	}
}

// assertHeld checks for a while that nodes stay behind their gates.
func (r *rig) assertHeld(nodes ...topology.Node) {
	r.Helper()
	for _, node := range nodes {
		r.awaitState(node, gate.Waiting)
	}
	for range 20 {
		time.Sleep(100 * time.Millisecond)
		for _, report := range r.reports(nodes...) {
			if report.State.IsRunning() {
				r.Fatalf("%s passed its gate", report.Name)
			}
		}
	}
}

func (r *rig) logHas(node topology.Node, text string) bool {
	log, _ := os.ReadFile(r.LogFile(node))
	return strings.Contains(string(log), text)
}
