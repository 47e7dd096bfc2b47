// Package topology says which nodes a cluster has, where each listens, and how they prove who they are.
package topology

import (
	"fmt"
	"net"
	"slices"
	"strconv"
)

// Kind is what a node runs. Each of the three machines has one node of each kind.
type Kind string

const (
	Etcd     Kind = "etcd"
	Postgres Kind = "postgres"
	Relay    Kind = "relay"
)

// Port is an offset from a machine's first port.
type Port int

const (
	RelayDevices Port = iota
	RelayPeers
	EtcdClients
	EtcdHTTP
	EtcdPeers
	EtcdGate
	PostgresClients
	PostgresInspection
	PatroniAPI
	PostgresGate
	// PortCount is how many consecutive ports a machine needs.
	PortCount
)

// Machine is a host name or address, and the first of its PortCount ports.
type Machine struct {
	Host      string `json:"host"`
	FirstPort int    `json:"first_port"`
}

// Cluster is the contents of cluster.json, the same on every machine.
type Cluster struct {
	Machines [3]Machine `json:"machines"`
	// FurtherRelays are machines that run a relay and nothing else.
	FurtherRelays []Machine `json:"further_relays,omitempty"`
	// ElectionMillis is how long etcd's followers wait for a silent leader, at least; at most twice that.
	ElectionMillis uint `json:"election_ms"`
	// EtcdQuotaBytes is the size of etcd's file at which it refuses writes until the tail is trimmed.
	EtcdQuotaBytes int64 `json:"etcd_quota_bytes"`
}

// New describes a cluster on these machines, with the default settings.
func New(machines [3]Machine) Cluster {
	return Cluster{Machines: machines, ElectionMillis: 300, EtcdQuotaBytes: 8 << 30}
}

// Node is one process of the cluster.
type Node struct {
	Name string
	Kind Kind
	Machine
}

// Nodes lists the nodes of the given kinds, in the order of their machines.
func (c Cluster) Nodes(kinds ...Kind) []Node {
	var nodes []Node
	for _, kind := range kinds {
		machines := c.Machines[:]
		if kind == Relay {
			machines = slices.Concat(machines, c.FurtherRelays)
		}
		for i, machine := range machines {
			nodes = append(nodes, Node{fmt.Sprintf("%s-%d", kind, i+1), kind, machine})
		}
	}
	return nodes
}

// AllNodes lists every node, each kind after those it depends on.
func (c Cluster) AllNodes() []Node { return c.Nodes(Etcd, Postgres, Relay) }

// Node finds a node by name.
func (c Cluster) Node(name string) (Node, error) {
	for _, node := range c.AllNodes() {
		if node.Name == name {
			return node, nil
		}
	}
	return Node{}, fmt.Errorf("no node is named %q: names are etcd-N, postgres-N and relay-N, with N from 1", name)
}

// Named finds several nodes by name.
func (c Cluster) Named(names []string) ([]Node, error) {
	nodes := make([]Node, len(names))
	for i, name := range names {
		var err error
		if nodes[i], err = c.Node(name); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}

// Peers lists the other two nodes of this node's kind.
func (c Cluster) Peers(self Node) []Node {
	var peers []Node
	for _, node := range c.Nodes(self.Kind) {
		if node != self {
			peers = append(peers, node)
		}
	}
	return peers
}

// Addresses lists host:port for each node of a kind, after a prefix such as a URL's scheme.
func (c Cluster) Addresses(prefix string, kind Kind, port Port) []string {
	var addresses []string
	for _, node := range c.Nodes(kind) {
		addresses = append(addresses, prefix+node.Address(port))
	}
	return addresses
}

// Names lists the names of the nodes of a kind.
func (c Cluster) Names(kind Kind) []string {
	var names []string
	for _, node := range c.Nodes(kind) {
		names = append(names, node.Name)
	}
	return names
}

// PortNumber resolves an offset.
func (m Machine) PortNumber(port Port) string { return strconv.Itoa(m.FirstPort + int(port)) }

// Address is the host:port that others dial.
func (m Machine) Address(port Port) string { return net.JoinHostPort(m.Host, m.PortNumber(port)) }

// IsLoopback tells whether only this machine can reach the node.
func (m Machine) IsLoopback() bool { return net.ParseIP(m.Host).IsLoopback() }

// ListenHost is every interface, since the host may be a name or a translated address; or loopback alone.
func (m Machine) ListenHost() string {
	if m.IsLoopback() {
		return m.Host
	}
	return "0.0.0.0"
}

// ListenAddress is the ip:port that the node binds.
func (m Machine) ListenAddress(port Port) string {
	return net.JoinHostPort(m.ListenHost(), m.PortNumber(port))
}
