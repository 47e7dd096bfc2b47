package local

import (
	"context"

	"circlestore/deploy/gate"
	"circlestore/deploy/relay"
	"circlestore/deploy/topology"
)

// Summary is the line that `up` prints last.
type Summary struct {
	Relays   []NodeSummary `json:"relays"`
	Etcd     []NodeSummary `json:"etcd"`
	Postgres []NodeSummary `json:"postgres"`
	// PostgresURL, and the operator's certificate in CA, Cert and Key, reach the engines directly.
	PostgresURL string `json:"postgres_url"`
	CA          string `json:"ca"`
	Cert        string `json:"cert"`
	Key         string `json:"key"`
}

// NodeSummary describes one node.
type NodeSummary struct {
	URL string `json:"url"`
	// PID is the node's first process, or 0 if it is dead. Killing it ends the whole node.
	PID    int        `json:"pid"`
	Name   string     `json:"name"`
	Data   string     `json:"data"`
	Log    string     `json:"log"`
	State  gate.State `json:"state,omitempty"`
	Leader bool       `json:"leader,omitempty"`
}

// Summarize describes the cluster as it is now.
func (c *Cluster) Summarize(ctx context.Context) (Summary, error) {
	archive, err := c.PostgresURL()
	summary := Summary{PostgresURL: archive, CA: c.CAFile(), Cert: c.CertFile(), Key: c.KeyFile()}
	for _, node := range c.Nodes(topology.Relay) {
		summary.Relays = append(summary.Relays, c.describe(node, relay.URL(node)))
	}
	summary.Etcd = c.describeGated(ctx, topology.Etcd, "https://", topology.EtcdClients)
	summary.Postgres = c.describeGated(ctx, topology.Postgres, "postgresql://", topology.PostgresClients)
	return summary, err
}

func (c *Cluster) describeGated(ctx context.Context, kind topology.Kind, scheme string, port topology.Port) []NodeSummary {
	nodes := c.Nodes(kind)
	summaries := make([]NodeSummary, len(nodes))
	for i, report := range c.Gates.Reports(ctx, nodes) {
		summaries[i] = c.describe(nodes[i], scheme+nodes[i].Address(port))
		summaries[i].State, summaries[i].Leader = report.State, report.Leads()
	}
	return summaries
}

func (c *Cluster) describe(node topology.Node, url string) NodeSummary {
	summary := NodeSummary{URL: url, Name: node.Name, Data: c.DataDir(node), Log: c.LogFile(node)}
	if handle := c.Process(node); handle.IsAlive() {
		summary.PID = handle.PID
	}
	return summary
}
