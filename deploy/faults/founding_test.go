package faults

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"circlestore/deploy/drill"
	"circlestore/deploy/gate"
	"circlestore/deploy/topology"
)

// found is the operator's command.
func (r *rig) found() error { return r.operate("found") }

func (r *rig) operate(words ...string) error {
	if output, err := exec.Command(program, append(words, r.Identity.Dir)...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}

// addStore leaves in etcd what a relay would.
func (r *rig) addStore() {
	etcd, err := drill.Etcd(r.Identity, r.Nodes(topology.Etcd)...)
	r.must(err)
	defer etcd.Close()
	r.await("a store", func() error { return etcd.Write(r.Context(), "/circlestore/head/one", nil) })
}

func (r *rig) startOnEmptyDisks() {
	r.must(r.Kill(r.nodes...))
	for _, node := range r.nodes {
		emptyDisk(r, node)()
	}
	r.must(r.Start(r.nodes...))
	for _, node := range r.nodes {
		r.awaitState(node, gate.Waiting)
	}
}

func TestFoundingCanBeRepeatedAfterPostgresFailedToStart(t *testing.T) {
	r := newUnfoundedRig(t, topology.Postgres)
	password := func(node topology.Node) string {
		return filepath.Join(r.Root, "config", node.Name, "postgres-password")
	}
	for _, node := range r.nodes {
		r.must(os.Rename(password(node), password(node)+".mislaid"))
	}
	r.must(r.Start(r.Nodes(topology.Etcd, topology.Postgres)...))
	r.await("the first founding", r.found)
	for _, node := range r.nodes {
		r.await(node.Name+" to fail", func() error { return unless(r.logHas(node, "Failed to bootstrap cluster")) })
	}
	r.addStore()
	for _, node := range r.nodes {
		r.must(os.Rename(password(node)+".mislaid", password(node)))
		r.awaitState(node, gate.Waiting)
	}
	r.await("the second founding", r.found)
	r.awaitHealth()
	r.startLoad()
	r.assertNothingLost()
}

func TestPostgresIsFoundedAnewOnlyWhileItCannotHaveHeldAStore(t *testing.T) {
	r := newRig(t, topology.Postgres)
	r.startOnEmptyDisks()
	r.await("a founding with no store", r.found)
	r.awaitHealth()

	r.addStore()
	r.startOnEmptyDisks()
	r.await("a refusal for the sake of history", func() error {
		err := r.found()
		if err == nil {
			r.Fatal("an empty archive was founded under a store")
		}
		return unless(strings.Contains(err.Error(), "PostgreSQL has run before"))
	})
}

func TestAFoundingThatReachedOneNodeCanBeCompleted(t *testing.T) {
	r := newUnfoundedRig(t, topology.Etcd)
	r.must(r.Start(r.nodes...))
	r.give(gate.Found, r.nodes[0])
	r.awaitState(r.nodes[0], gate.CatchingUp)
	r.await("the founding", func() error { return r.Gates.Found(r.Context(), r.nodes) })
	r.awaitHealth()
}

func TestEtcdCanBeFoundedAgainBesidePostgresAfterAllItsDisksAreLost(t *testing.T) {
	r := newRig(t, topology.Postgres)
	r.awaitHealth()
	if r.operate("found", "--etcd") == nil {
		r.Fatal("an etcd that serves was founded again")
	}
	members := r.Nodes(topology.Etcd)
	r.must(r.Kill(members...))
	for _, member := range members {
		emptyDisk(r, member)()
	}
	r.must(r.Start(members...))
	r.await("the founding", func() error { return r.operate("found", "--etcd") })
	r.await("etcd to serve", func() error { return gate.AllServe(r.reports(members...)) })
	// Patroni's keys went with etcd. A restart makes it write them anew, from PostgreSQL's disks.
	r.must(r.Stop(r.nodes...))
	r.must(r.Start(r.nodes...))
	r.await("all to serve", func() error { return r.operate("status") })
	r.awaitWrites()
	primary, _, _ := r.awaitHealth()
	r.must(r.Kill(primary))
	r.assertNothingLost()
}
