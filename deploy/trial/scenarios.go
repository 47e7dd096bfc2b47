package trial

import (
	"maps"
	"slices"
	"time"

	"circlestore/deploy/topology"
)

// Scenarios is the whole matrix.
func Scenarios() []Scenario {
	return slices.Concat(longFaults(), singleFaults(), badDisks(), severalFaults(), failingHardware(), controls())
}

// Undisturbed is a load with no fault, or with faults that come from outside.
func Undisturbed(seconds float64) Scenario {
	return Scenario{Name: "undisturbed", Steps: []step{at(seconds-4, everything)}, Audit: 30}
}

// singleFaults are each way to lose one process or one machine.
func singleFaults() (scenarios []Scenario) {
	victims := []struct {
		name string
		role role
		// until is late enough for a successor to have taken over.
		until float64
	}{
		{"primary", primary, 17}, {"sequencer", sequencer, 8}, {"other-relay", otherRelay, 8}, {"etcd-leader", etcdLeader, 8},
		{"sequencers-machine", machineOf(sequencer), 8}, {"etcd-leaders-machine", machineOf(etcdLeader), 8},
	}
	faults := []struct {
		name     string
		needs    Needs
		do, undo harm
	}{
		{"killed", 0, kill, start}, {"paused", 0, pause, resume},
		{"cut-off", Network, cutOff, reconnect}, {"deaf", Network, deafen, reconnect}, {"mute", Network, mute, reconnect},
	}
	for _, victim := range victims {
		for _, fault := range faults {
			scenarios = append(scenarios, Scenario{Name: victim.name + "-" + fault.name, Needs: fault.needs, Steps: []step{
				at(2, victim.role, fault.do), at(victim.until, victim.role, fault.undo),
			}})
		}
	}
	return scenarios
}

func badDisks() (scenarios []Scenario) {
	ruins := map[string]harm{"empty": empty, "old": rollBack}
	for _, age := range slices.Sorted(maps.Keys(ruins)) {
		for _, kind := range []topology.Kind{topology.Etcd, topology.Postgres} {
			scenarios = append(scenarios, stranded(string(kind)+"-"+age+"-disk-lag-and-leader-lost", kind, ruins[age]))
		}
		for _, kind := range []topology.Kind{topology.Etcd, topology.Postgres, topology.Relay} {
			scenarios = append(scenarios, Scenario{Name: string(kind) + "-leader-" + age + "-disk", Steps: []step{
				at(0, leader(kind), pause, snapshot, resume), at(5, leader(kind), kill, ruins[age]), at(7, leader(kind), start),
			}})
		}
	}
	return scenarios
}

// stranded leaves saved writes on a dead leader's disk alone: one follower never had them, and one has forgotten them.
func stranded(name string, kind topology.Kind, ruin harm) Scenario {
	forgetful, lagging := follower(kind, 1), follower(kind, 2)
	steps := []step{
		at(0, forgetful, pause, snapshot, resume),
		at(3, lagging, cutOff),
		at(8, together(leader(kind), forgetful), kill),
		at(9, forgetful, ruin, start),
		at(9, lagging, reconnect),
	}
	if kind == topology.Etcd {
		steps = append(steps, note(9, quorumLost), note(14, quorumReturns))
	}
	return Scenario{Name: name, Needs: Network, Steps: append(steps, at(15, leader(kind), start)), Recovery: 15}
}

func severalFaults() []Scenario {
	first, second, third := machineOf(etcdLeader), machineOf(follower(topology.Etcd, 1)), machineOf(follower(topology.Etcd, 2))
	return []Scenario{
		{Name: "second-machine-killed-during-recovery", Steps: []step{
			at(2, first, kill), at(5, first, start), at(5.5, second, kill), at(8, second, start),
		}, Recovery: 15},
		{Name: "etcd-leader-paused-during-a-takeover", Steps: []step{
			at(2, sequencer, kill), at(2.7, etcdLeader, pause), at(4, sequencer, start), at(8, etcdLeader, resume),
		}},
		{Name: "second-relay-killed-during-a-takeover", Steps: []step{
			at(2, sequencer, kill), at(2.8, otherRelay, kill), at(7, all(topology.Relay), start),
		}},
		// Relays begin to move devices to the one that has come back after ten seconds.
		{Name: "relay-killed-while-devices-are-moved-to-it", Steps: []step{
			at(1, otherRelay, stop, start), at(17, otherRelay, kill), at(19, otherRelay, start),
		}},
		{Name: "no-quorum", Needs: Network, Steps: []step{
			at(2, together(first, second), cutOff), note(3, quorumLost), note(9, quorumReturns), at(10, everything, reconnect),
		}, Recovery: 15},
		{Name: "all-killed", Steps: []step{
			at(3, everything, pause, kill), note(4, quorumLost), note(6, quorumReturns), at(7, everything, start),
		}, Recovery: 15},
		{Name: "rolling-restart", Steps: []step{
			at(2, first, stop, start), at(12, second, stop, start), at(22, third, stop, start),
		}},
		{Name: "rolling-upgrade-and-renewal", Needs: Upgrade, Steps: []step{
			at(2, first, stop, upgrade, renew, start), awaitWhole(10),
			at(10, second, stop, upgrade, renew, start), awaitWhole(18),
			at(18, third, stop, upgrade, renew, start), awaitWhole(26), expectRenewed(26),
		}},
	}
}

func failingHardware() []Scenario {
	machine := machineOf(etcdLeader)
	return []Scenario{
		{Name: "power-lost-on-one", Needs: Network | Volume, Steps: []step{
			at(4, machine, pause, cutOff, cutPower, kill), at(8, machine, powerOn, reconnect, start),
		}},
		{Name: "power-lost-on-all", Needs: Network | Volume, Steps: []step{
			at(6, everything, pause, cutOff, cutPower, kill), at(7, everything, powerOn, reconnect, start),
		}},
		{Name: "bits-flipped-under-etcd-leader", Steps: []step{
			at(5, etcdLeader, flipBits("member/snap")),
			// Relays that start afresh read from the damaged file. A member that it has crashed is started again.
			at(5, otherRelay, kill, start), at(10, etcdLeader, kill, start),
		}, Recovery: 30},
		{Name: "bits-flipped-under-primary", Steps: []step{
			at(6, primary, stop, flipBits("base"), start),
		}, Recovery: 15},
		{Name: "disk-full", Needs: SmallDisk, Steps: []step{at(2, etcdLeader, fill), at(10, etcdLeader, makeRoom)}, Recovery: 15},
		{Name: "disk-slow", Needs: Volume, Steps: []step{at(2, machine, slowDisk(8*time.Second)), at(10, machine)}},
		{Name: "clocks-skewed", Needs: Clock, Steps: []step{
			at(1, sequencer, skewClock(48*time.Hour)), at(1, otherRelay, skewClock(-48*time.Hour)),
			at(5, machineOf(sequencer), kill), at(8, machineOf(sequencer), start), at(14, everything, setClockRight),
		}},
	}
}

func longFaults() []Scenario {
	archive := all(topology.Postgres)
	return []Scenario{
		// etcd keeps what was deleted for up to a minute, and that counts towards the bound.
		{Name: "archive-down-until-the-bound", RelayFlags: []string{"--etcd-limit-bytes=5000000"}, Steps: []step{
			at(1, archive, kill), note(1.5, archiveLost), awaitBound(20), note(21, boundReached), note(24, archiveReturns),
			at(25, archive, start),
		}, Recovery: 60},
		{Name: "overload", Settings: []string{
			"load.rate = [[0, 400], [2, 60_000], [3, 400]]", "load.full_share = 0.005",
		}, Steps: []step{at(3, sequencer, kill), at(5, sequencer, start)}, Recovery: 40, Audit: 10},
	}
}

// controls are lost writes on purpose.
func controls() []Scenario {
	forgetful, lagging, relays := follower(topology.Etcd, 1), follower(topology.Etcd, 2), all(topology.Relay)
	return []Scenario{{
		Name: "control-gate-overridden-on-an-old-disk", Needs: Network, IsControl: true,
		Settings: []string{"load.settle_seconds = 5"},
		Steps: []step{
			// With no archive, the writes that etcd forgets are nowhere.
			at(0, all(topology.Postgres), pause), at(0, forgetful, pause, snapshot, resume), at(2, lagging, cutOff),
			at(6, together(etcdLeader, forgetful, relays), kill), at(7, forgetful, rollBack, start), at(7, lagging, reconnect),
			override(7, forgetful), at(10, all(topology.Postgres), resume), at(10, relays, start), at(14, etcdLeader, empty, start),
		},
	}}
}
