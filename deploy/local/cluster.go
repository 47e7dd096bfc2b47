// Package local runs a whole cluster on this machine, each node a process of its own, all under one folder:
//
//	config/NAME/   the node's identity, which also fixes its ports
//	data/NAME/     its disk
//	logs/NAME.log  its output
//	run/NAME.json  its process
package local

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"circlestore/deploy/gate"
	"circlestore/deploy/process"
	"circlestore/deploy/topology"
)

const stopPatience = 30 * time.Second

// Cluster is a cluster's folder.
type Cluster struct {
	// Identity is the operator's.
	*topology.Identity
	Gates *gate.Client
	Root  string
	// Program is the circlestore-node that runs each node.
	Program string
	// Adjust, if set, may change the command line that starts a node.
	Adjust func(topology.Node, []string) []string
}

// Open reads a cluster's folder.
func Open(root, program string) (*Cluster, error) {
	root, err := filepath.Abs(root)
	if err != nil {
		return nil, err
	}
	identity, err := topology.LoadIdentity(filepath.Join(root, "config", topology.Operator))
	if err != nil {
		return nil, err
	}
	return &Cluster{Identity: identity, Gates: gate.NewClient(identity), Root: root, Program: program}, nil
}

// Exists tells whether Create has finished in a folder.
func Exists(root string) bool {
	_, err := os.Stat(filepath.Join(root, "config", topology.Operator))
	return err == nil
}

// Create prepares a folder for a cluster, which the first Up founds.
func Create(root string, cluster topology.Cluster) error {
	for _, folder := range []string{"config", "data", "logs", "run"} {
		if err := os.MkdirAll(filepath.Join(root, folder), 0o755); err != nil {
			return err
		}
	}
	for _, kind := range []topology.Kind{topology.Etcd, topology.Postgres} {
		if err := os.WriteFile(unfoundedFile(root, kind), nil, 0o600); err != nil {
			return err
		}
	}
	return topology.Issue(filepath.Join(root, "config"), cluster)
}

func unfoundedFile(root string, kind topology.Kind) string {
	return filepath.Join(root, "run", string(kind)+".unfounded")
}

// DataDir is a node's disk.
func (c *Cluster) DataDir(node topology.Node) string { return filepath.Join(c.Root, "data", node.Name) }

// LogFile is a node's output.
func (c *Cluster) LogFile(node topology.Node) string {
	return filepath.Join(c.Root, "logs", node.Name+".log")
}

func (c *Cluster) processFile(node topology.Node) string {
	return filepath.Join(c.Root, "run", node.Name+".json")
}

// Process is the one that a node was last started as.
func (c *Cluster) Process(node topology.Node) (handle process.Handle) {
	content, _ := os.ReadFile(c.processFile(node))
	_ = json.Unmarshal(content, &handle)
	return handle
}

// Start starts those of the nodes that are dead, and does not wait for them.
func (c *Cluster) Start(nodes ...topology.Node) error {
	// Two callers at once would start a node twice, and lose track of one process.
	lock, err := process.Lock(filepath.Join(c.Root, "run"))
	if err != nil {
		return err
	}
	defer lock.Close()
	for _, node := range nodes {
		if !c.Process(node).IsAlive() {
			err = errors.Join(err, c.launch(node))
		}
	}
	return err
}

func (c *Cluster) launch(node topology.Node) error {
	log, err := os.OpenFile(c.LogFile(node), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	line := []string{c.Program, "run", filepath.Join(c.Root, "config", node.Name), c.DataDir(node)}
	if c.Adjust != nil {
		line = c.Adjust(node, line)
	}
	command := exec.Command(line[0], line[1:]...)
	command.Dir, command.Stdout, command.Stderr = "/", log, log
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return err
	}
	handle, _ := process.Find(command.Process.Pid)
	go command.Wait()
	content, err := json.Marshal(handle)
	return errors.Join(err, os.WriteFile(c.processFile(node), content, 0o644))
}

// Signal signals every process of the nodes, as a fault of their machines would, and returns them.
func (c *Cluster) Signal(signal syscall.Signal, nodes ...topology.Node) (signalled []process.Handle) {
	var roots []int
	for _, node := range nodes {
		if root := c.Process(node); root.IsAlive() {
			signalled, roots = append(signalled, root), append(roots, root.PID)
		}
	}
	for _, descendant := range process.Descendants(roots...) {
		signalled = append(signalled, descendant.Handle)
	}
	for _, handle := range signalled {
		handle.Signal(signal)
	}
	return signalled
}

// Kill ends nodes at once, and returns when they are gone.
func (c *Cluster) Kill(nodes ...topology.Node) error {
	// Paused first, so that none starts a process between being listed and being killed.
	c.Signal(syscall.SIGSTOP, nodes...)
	paused := c.Signal(syscall.SIGSTOP, nodes...)
	process.Kill(paused...)
	for _, handle := range paused {
		if !handle.Await(stopPatience) {
			return fmt.Errorf("process %d outlived SIGKILL", handle.PID)
		}
	}
	return nil
}

// Stop shuts nodes down in good order, and kills any that take too long.
func (c *Cluster) Stop(nodes ...topology.Node) error {
	c.Signal(syscall.SIGCONT, nodes...)
	var stopping sync.WaitGroup
	for _, node := range nodes {
		stopping.Go(func() {
			c.Process(node).Signal(syscall.SIGTERM)
			c.Process(node).Await(stopPatience)
		})
	}
	stopping.Wait()
	return c.Kill(nodes...)
}

// Down stops every node, each kind before those it depends on. etcd is killed, which loses nothing:
// shutting down, its leader would wait to hand over to members that are leaving too.
func (c *Cluster) Down() error {
	return errors.Join(c.Stop(c.Nodes(topology.Relay)...), c.Stop(c.Nodes(topology.Postgres)...), c.Kill(c.Nodes(topology.Etcd)...))
}
