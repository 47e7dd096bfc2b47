package faults

import (
	"testing"

	"circlestore/deploy/drill"
	"circlestore/deploy/gate"
	"circlestore/deploy/topology"
)

// assertRebuilt restarts a node on a disk of an earlier history. It must give that up, and lose nobody a write.
func (r *rig) assertRebuilt(node topology.Node, returnDisk func()) {
	key := r.write(100)
	r.must(r.Kill(node))
	returnDisk()
	r.must(r.Start(node))
	r.await("the old disk to be set aside", func() error { return unless(r.logHas(node, "setting this node's data aside")) })
	leader, _, _ := r.awaitHealth()
	r.must(r.Kill(leader))
	r.awaitWrites()
	r.await("a write of the new history to be read", func() error {
		found, _ := r.connect(r.Peers(leader)...).Read(r.Context(), key)
		return unless(len(found) > 0)
	})
}

func TestRebuildingFromOneDiskAnnouncesALossAndAbandonsTheOtherDisks(t *testing.T) {
	onBothEngines(t, func(r *rig) {
		leader, second, survivor := r.awaitHealth()
		r.must(r.Kill(survivor))
		r.awaitWrites()
		r.must(r.Kill(leader, second))
		returnDisk := oldDisk(r, leader)
		emptyDisk(r, leader)()
		emptyDisk(r, second)()
		r.must(r.Start(r.nodes...))
		if r.kind == topology.Postgres {
			r.give(gate.Alone, survivor)
		}
		r.give(gate.Override, second)
		r.awaitHealth()

		etcd, err := drill.Etcd(r.Identity, r.Nodes(topology.Etcd)...)
		r.must(err)
		defer etcd.Close()
		r.await("the loss to be announced", func() error {
			found, _ := etcd.Read(r.Context(), gate.LossKey)
			return unless(len(found) == 1)
		})
		r.assertRebuilt(leader, returnDisk)
	})
}

func TestADiskFromBeforeEtcdWasFoundedAgainIsSetAside(t *testing.T) {
	r := newRig(t, topology.Etcd)
	leader, _, _ := r.awaitHealth()
	r.must(r.Kill(r.nodes...))
	returnDisk := oldDisk(r, leader)
	r.startOnEmptyDisks()
	r.await("the founding", func() error { return r.operate("found", "--etcd") })
	r.awaitHealth()
	r.assertRebuilt(leader, returnDisk)
}
