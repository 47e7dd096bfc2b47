package trial

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"circlestore/deploy/local"
	"circlestore/deploy/topology"
)

// noOwnNetwork says why this process has no network namespace of its own, or is nil if it has one.
var noOwnNetwork error

// enterOwnNetwork starts this program again in new network and mount namespaces, where it may. The trials add and
// delete interfaces all the time, and other programs would notice: a browser gives up the pages that it is loading.
func enterOwnNetwork() error {
	const entered = "CIRCLESTORE_TRIALS_HAVE_OWN_NETWORK"
	if os.Getenv(entered) != "" {
		// The names of the machines' namespaces are then this process's own too.
		return errors.Join(run("ip", "link", "set", "lo", "up"),
			os.MkdirAll("/run/netns", 0o755), syscall.Mount("tmpfs", "/run/netns", "tmpfs", 0, ""))
	}
	line := []string{"unshare", "--net", "--mount"}
	unshare, err := exec.LookPath(line[0])
	if err = errors.Join(err, run(line[0], append(line[1:], "true")...)); err != nil {
		return err
	}
	return syscall.Exec(unshare, append(line, os.Args...), append(os.Environ(), entered+"=1"))
}

func TestTheTrialsAddNoInterfaceToTheHostsNetwork(t *testing.T) {
	_, namespaces, err := newNetwork(t)
	if err != nil {
		t.Skipf("making a network needs root: %v", err)
	}
	interfaces, err := os.ReadFile(fmt.Sprintf("/proc/%d/net/dev", os.Getppid()))
	must(t, err)
	if name := filepath.Base(namespaces[0]); strings.Contains(string(interfaces), name+":") {
		t.Fatalf("the program that started the trials can see %s", name)
	}
}

// newMachines makes three machines on this host. Each has a network namespace where the host allows that, and a
// volume if the scenario needs one.
func newMachines(t *testing.T, root string, needs Needs) (machines []*Machine) {
	if needs&Clock != 0 {
		t.Skip("machines on one host share its time of day")
	}
	places, namespaces, err := newNetwork(t)
	if err != nil && needs&Network != 0 {
		t.Skipf("cutting a network needs root: %v", err)
	} else if err != nil {
		namespaces = [3]string{}
		places, err = local.ClaimMachines(root)
		must(t, err)
	}
	config := filepath.Join(root, "config")
	must(t, topology.Issue(config, topology.New(places)))
	var earlier string
	if needs&Upgrade != 0 {
		earlier = earlierProgram(t, root)
	}
	for i, namespace := range namespaces {
		machine, err := OpenMachine(i+1, filepath.Join(root, fmt.Sprint("machine-", i+1)), config, nodeProgram)
		must(t, err)
		machine.namespace = namespace
		machine.Program, machine.nextProgram = cmp.Or(earlier, nodeProgram), nodeProgram
		if needs&(SmallDisk|Volume) != 0 {
			if machine.volume, err = newVolume(filepath.Join(machine.Root, "data")); err != nil {
				t.Skipf("mounting a disk needs root: %v", err)
			}
			t.Cleanup(func() { must(t, machine.volume.unmount()) })
		}
		machines = append(machines, machine)
	}
	return machines
}

// earlierProgram is the circlestore-node of the bundle that $UPGRADE_FROM names, or else of a copy of this build.
func earlierProgram(t *testing.T, root string) string {
	bundle := os.Getenv("UPGRADE_FROM")
	if bundle == "" {
		bundle = filepath.Join(root, "earlier")
		bin := filepath.Dir(nodeProgram)
		must(t, os.MkdirAll(filepath.Join(bundle, "bin"), 0o755))
		must(t, run("cp", "-L", nodeProgram, filepath.Join(bin, "circlestore"), filepath.Join(bundle, "bin")))
		must(t, os.Symlink(filepath.Join(bin, "../patroni"), filepath.Join(bundle, "patroni")))
	}
	return filepath.Join(bundle, "bin", "circlestore-node")
}

// newNetwork joins three namespaces and this process by a bridge, in the addresses that are set aside for tests.
func newNetwork(t *testing.T) (places [3]topology.Machine, namespaces [3]string, err error) {
	if noOwnNetwork != nil {
		return places, namespaces, noOwnNetwork
	}
	bridge, subnet, err := claimBridge()
	if err != nil {
		return places, namespaces, err
	}
	t.Cleanup(func() { _ = run("ip", "link", "delete", bridge) })
	err = errors.Join(run("ip", "address", "add", subnet+"254/24", "dev", bridge), run("ip", "link", "set", bridge, "up"))
	for i := range places {
		name, host := fmt.Sprint(bridge, "-", i+1), fmt.Sprint(subnet, i+1)
		places[i], namespaces[i] = topology.Machine{Host: host, FirstPort: 7400}, "/run/netns/"+name
		t.Cleanup(func() { _, _ = run("ip", "link", "delete", name), run("ip", "netns", "delete", name) })
		err = errors.Join(err,
			run("ip", "netns", "add", name),
			run("ip", "link", "add", name, "master", bridge, "up", "type", "veth", "peer", "eth0", "netns", name),
			run("ip", "-n", name, "address", "add", host+"/24", "dev", "eth0"),
			run("ip", "-n", name, "link", "set", "eth0", "up"),
			run("ip", "-n", name, "link", "set", "lo", "up"))
	}
	return places, namespaces, err
}

// A bridge's name holds its subnet, so that making it claims both.
func claimBridge() (bridge, subnet string, err error) {
	for _, number := range rand.Perm(256)[:16] {
		bridge, subnet = fmt.Sprint("trial", number), fmt.Sprintf("198.18.%d.", number)
		if err = run("ip", "link", "add", bridge, "type", "bridge"); err == nil {
			break
		}
	}
	return bridge, subnet, err
}

// newRoot is a folder that the user postgres can reach. A trial that fails leaves its logs and history there.
func newRoot(t *testing.T) string {
	root, err := os.MkdirTemp("", "circlestore-trial-")
	must(t, errors.Join(err, os.Chmod(root, 0o755)))
	t.Cleanup(func() {
		doomed := []string{root}
		if t.Failed() {
			t.Logf("the logs and the history are in %s", root)
			doomed, _ = filepath.Glob(filepath.Join(root, "machine-*", "data*"))
		}
		for _, path := range doomed {
			must(t, os.RemoveAll(path))
		}
	})
	return root
}
