package trial

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"circlestore/deploy/gate"
	"circlestore/deploy/topology"
)

// cast has the three nodes of each kind, beginning with the sequencer, the leader or the primary.
type cast map[topology.Kind][]topology.Node

// A role picks the nodes that a step harms.
type role func(cast) []topology.Node

var (
	sequencer  = leader(topology.Relay)
	otherRelay = follower(topology.Relay, 1)
	etcdLeader = leader(topology.Etcd)
	primary    = leader(topology.Postgres)
	everything = together(all(topology.Etcd), all(topology.Postgres), all(topology.Relay))
)

func leader(kind topology.Kind) role { return follower(kind, 0) }

func follower(kind topology.Kind, number int) role {
	return func(c cast) []topology.Node { return c[kind][number : number+1] }
}

func all(kind topology.Kind) role { return func(c cast) []topology.Node { return c[kind] } }

func together(roles ...role) role {
	return func(c cast) (nodes []topology.Node) {
		for _, role := range roles {
			nodes = append(nodes, role(c)...)
		}
		return nodes
	}
}

// machineOf is a node and the two that share its machine.
func machineOf(one role) role {
	return func(c cast) []topology.Node {
		return slices.DeleteFunc(everything(c), func(node topology.Node) bool { return node.Machine != one(c)[0].Machine })
	}
}

func (t *Trial) findCast(ctx context.Context) (cast, error) {
	found := cast{}
	for _, kind := range []topology.Kind{topology.Etcd, topology.Postgres, topology.Relay} {
		nodes := t.operator.Nodes(kind)
		first := t.findLeader(ctx, nodes)
		if first < 0 {
			return nil, errors.New("no " + string(kind) + " node leads")
		}
		found[kind] = slices.Concat(nodes[first:], nodes[:first])
	}
	return found, nil
}

func (t *Trial) findLeader(ctx context.Context, nodes []topology.Node) int {
	if nodes[0].Kind != topology.Relay {
		return slices.IndexFunc(t.gates.Reports(ctx, nodes), gate.Report.Leads)
	}
	return slices.IndexFunc(nodes, func(node topology.Node) bool {
		return t.expectGauge(ctx, node, "sequencing_stores", 1) == nil
	})
}

// Leaders names the nodes that led when the roles were assigned.
func (t *Trial) Leaders() string {
	return fmt.Sprintf("%s %s %s", sequencer(t.cast)[0].Name, etcdLeader(t.cast)[0].Name, primary(t.cast)[0].Name)
}
