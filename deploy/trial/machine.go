package trial

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"circlestore/deploy/local"
	"circlestore/deploy/relay"
	"circlestore/deploy/topology"
)

// Machine is one of a cluster's three, seen from inside.
type Machine struct {
	*local.Cluster
	place topology.Machine
	// namespace is the path of its network namespace, or empty if that is this process's own.
	namespace string
	// volume is its disk, if that is a file.
	volume *volume
	// nextProgram takes the place of Program at an upgrade.
	nextProgram string
	relayFlags  []string
	relayPeakMB uint64
	skew        time.Duration
}

// A harm is done to some nodes of one machine. Undoing one is a harm too, as far as types go.
type harm func(*Machine, ...topology.Node) error

// OpenMachine keeps the nodes of machine 1, 2 or 3 under root, with the identities that were issued into config.
func OpenMachine(number int, root, config, program string) (*Machine, error) {
	for _, folder := range []string{"data", "logs", "run"} {
		if err := os.MkdirAll(filepath.Join(root, folder), 0o755); err != nil {
			return nil, err
		}
	}
	if err := os.Symlink(config, filepath.Join(root, "config")); err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	cluster, err := local.Open(root, program)
	if err != nil {
		return nil, err
	}
	machine := &Machine{Cluster: cluster, place: cluster.Machines[number-1]}
	cluster.Adjust = machine.commandLine
	return machine, nil
}

func (m *Machine) commandLine(node topology.Node, line []string) []string {
	if node.Kind == topology.Relay {
		// With the usual minute, etcd's tail would outlast the trial, and cover up whatever PostgreSQL lost.
		line = append(line, "--", "--etcd-retention-ms=1000")
		line = slices.Concat(line, relay.DeviceFlags(&topology.Identity{Dir: filepath.Join(m.Root, "config", node.Name)}, node), m.relayFlags)
	}
	if m.namespace != "" {
		line = append([]string{"nsenter", "--net=" + m.namespace}, line...)
	}
	return line
}

func (m *Machine) own(nodes []topology.Node) []topology.Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node topology.Node) bool { return node.Machine != m.place })
}

// Erase removes the data of the machine's nodes, and keeps their logs.
func (m *Machine) Erase() error {
	return errors.Join(os.RemoveAll(filepath.Join(m.Root, "data")), os.Mkdir(filepath.Join(m.Root, "data"), 0o755))
}

var start harm = (*Machine).Start

func stop(m *Machine, nodes ...topology.Node) error {
	m.weigh(nodes...)
	return m.Stop(nodes...)
}

func kill(m *Machine, nodes ...topology.Node) error {
	m.weigh(nodes...)
	return m.Kill(nodes...)
}

func pause(m *Machine, nodes ...topology.Node) error {
	m.Signal(syscall.SIGSTOP, nodes...)
	m.Signal(syscall.SIGSTOP, nodes...) // For a process that was being started.
	return nil
}

func resume(m *Machine, nodes ...topology.Node) error {
	m.Signal(syscall.SIGCONT, nodes...)
	return nil
}

// skewClock moves the machine's time of day. Timetables go by the monotonic clock, which stays.
func skewClock(by time.Duration) harm {
	return func(m *Machine, _ ...topology.Node) error {
		m.skew += by
		now := syscall.NsecToTimeval(time.Now().Add(by).UnixNano())
		return syscall.Settimeofday(&now)
	}
}

func setClockRight(m *Machine, _ ...topology.Node) error {
	if m.skew == 0 {
		return nil
	}
	return skewClock(-m.skew)(m)
}
