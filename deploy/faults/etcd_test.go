package faults

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"circlestore/deploy/gate"
	"circlestore/deploy/topology"
)

func TestEtcdTakesAValueOfSixteenMebibytes(t *testing.T) {
	r := newRig(t, topology.Etcd)
	r.write(16 << 20)
	r.assertNothingLost()
}

func TestEtcdTakesWritesAgainOnceAFullTailIsTrimmed(t *testing.T) {
	r := newRig(t, topology.Etcd, func(cluster *topology.Cluster) { cluster.EtcdQuotaBytes = 16 << 20 })
	store, filled := r.connect(r.nodes...), 0
	r.await("the quota to be used up", func() error {
		filled++
		err := store.Write(r.Context(), "/padding/"+string(rune('a'+filled)), make([]byte, 1<<20))
		return unless(errors.Is(err, rpctypes.ErrNoSpace))
	})
	r.await("the trim", func() error { return store.Delete(r.Context(), "/padding/") })
	r.write(4 << 20)
	r.assertNothingLost()
}

func TestABitFlippedUnderARunningEtcdMemberGetsItRebuilt(t *testing.T) {
	r := newRig(t, topology.Etcd)
	key := r.write(64)
	r.awaitWrites()
	leader, _, _ := r.awaitHealth()
	r.await("the value to reach the key file", func() error {
		return unless(r.flipBit(filepath.Join(r.DataDir(leader), "engine/member/snap"), key) > 0)
	})
	r.awaitRebuilt(leader)
	r.assertNothingLost()
}

// The survivor of the loss of two disks may still be reading its own when the operator gives her order.
func TestAnEmptyEtcdMemberKeepsAnOverrideUntilTheSurvivorRuns(t *testing.T) {
	r := newRig(t, topology.Etcd)
	survivor, first, second := r.awaitHealth()
	r.must(r.Kill(r.nodes...))
	emptyDisk(r, first)()
	emptyDisk(r, second)()
	r.must(os.Remove(r.LogFile(first)))
	r.must(r.Start(first, second))
	r.give(gate.Override, first)
	r.await("the member to look for the others in vain", func() error {
		log, _ := os.ReadFile(r.LogFile(first))
		return unless(bytes.Count(log, []byte(gate.Inspecting)) > 1)
	})
	r.must(r.Start(survivor))
	r.awaitHealth()
	r.assertNothingLost()
}
