package faults

import (
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"circlestore/deploy/gate"
	"circlestore/deploy/process"
	"circlestore/deploy/topology"
)

func TestWritesGoOnWhenTheLeaderIsKilled(t *testing.T) {
	onBothEngines(t, func(r *rig) {
		leader, _, _ := r.awaitHealth()
		below := process.Descendants(r.Process(leader).PID)
		r.Process(leader).Signal(syscall.SIGKILL)
		for _, descendant := range below {
			if !descendant.Await(patience) {
				r.Fatalf("%s outlived its node", descendant.Program)
			}
		}
		r.assertNothingLost()
	})
}

func TestAKilledPostgresNodeLeavesNoSharedMemory(t *testing.T) {
	r := newRig(t, topology.Postgres)
	_, first, second := r.awaitHealth()
	segments := process.Segments(r.Signal(syscall.SIGCONT, first, second)...)
	if len(segments) != 2 {
		r.Fatalf("two servers have the segments %v", segments)
	}
	r.must(r.Kill(first))
	r.Process(second).Signal(syscall.SIGKILL) // Its warden ends the rest.
	for _, id := range segments {
		r.await("a segment to be removed", func() error {
			_, err := unix.SysvShmCtl(id, unix.IPC_STAT, new(unix.SysvShmDesc))
			return unless(err != nil)
		})
	}
}

func TestALeaderThatWasPausedAcknowledgesNothingWrong(t *testing.T) {
	onBothEngines(t, func(r *rig) {
		leader, _, _ := r.awaitHealth()
		r.Signal(syscall.SIGSTOP, leader)
		r.awaitWrites()
		r.Signal(syscall.SIGCONT, leader)
		r.awaitHealth()
		r.assertNothingLost()
	})
}

func TestTheNextLeaderCanBeLostAsSoonAsAllServeAgain(t *testing.T) {
	onBothEngines(t, func(r *rig) {
		for range 3 {
			leader, _, _ := r.awaitHealth()
			r.Signal(syscall.SIGSTOP, leader)
			r.awaitWrites()
			r.Signal(syscall.SIGCONT, leader)
		}
		r.assertNothingLost()
	})
}

func TestKillingAllNodesAtOnceLosesNothing(t *testing.T) {
	onBothEngines(t, func(r *rig) {
		all := append(r.Nodes(topology.Etcd), r.nodes...)
		for range 2 {
			r.must(r.Kill(all...))
			r.must(r.Start(all...))
			r.awaitHealth()
			r.awaitWrites()
		}
		r.assertNothingLost()
	})
}

func TestASecondCrashDuringRecoveryLosesNothing(t *testing.T) {
	onBothEngines(t, func(r *rig) {
		leader, follower, _ := r.awaitHealth()
		r.must(r.Kill(follower))
		r.awaitWrites()
		r.must(r.Start(follower))
		r.await("the follower to pass its gate", func() error { return unless(r.reports(follower)[0].State.IsRunning()) })
		r.must(r.Kill(leader, follower))
		r.must(r.Start(leader, follower))
		r.awaitHealth()
		r.assertNothingLost()
	})
}

func TestAColdStartWithOneNodeDeadNeedsAnOverride(t *testing.T) {
	onBothEngines(t, func(r *rig) {
		_, first, second := r.awaitHealth()
		r.must(r.Kill(r.nodes...))
		r.must(r.Start(first, second))
		r.assertHeld(first, second)
		r.give(gate.Override, first, second)
		r.assertNothingLost()
	})
}

func TestARollingRestartLosesNothing(t *testing.T) {
	onBothEngines(t, func(r *rig) {
		for _, node := range r.nodes {
			r.must(r.Stop(node))
			r.must(r.Start(node))
			r.awaitHealth()
		}
		r.assertNothingLost()
	})
}
