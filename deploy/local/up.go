package local

import (
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"circlestore/deploy/gate"
	"circlestore/deploy/relay"
	"circlestore/deploy/topology"
)

// A node that dies this often during one Up is not going to stay up.
const mostStarts = 5

// Up starts those nodes of the given kinds that are dead, and waits until all serve. The relays
// start last, once there is something for them to use.
func (c *Cluster) Up(ctx context.Context, kinds ...topology.Kind) error {
	storage := slices.DeleteFunc(slices.Clone(kinds), func(kind topology.Kind) bool { return kind == topology.Relay })
	if err := c.bringUp(ctx, storage); err != nil {
		return err
	}
	return c.bringUp(ctx, kinds)
}

func (c *Cluster) bringUp(ctx context.Context, kinds []topology.Kind) error {
	starts := map[topology.Node]int{}
	for {
		for _, node := range c.Nodes(kinds...) {
			if c.Process(node).IsAlive() {
				continue
			}
			if starts[node]++; starts[node] > mostStarts {
				return fmt.Errorf("%s keeps exiting: see %s", node.Name, c.LogFile(node))
			}
			if err := c.Start(node); err != nil {
				return err
			}
		}
		obstacle := c.obstacle(ctx, kinds)
		if obstacle == nil {
			return nil
		}
		if gate.Sleep(ctx, 200*time.Millisecond) != nil {
			return fmt.Errorf("%w: see %s/logs", obstacle, c.Root)
		}
	}
}

// obstacle names the first node that does not serve yet. It founds a new cluster on the way.
func (c *Cluster) obstacle(ctx context.Context, kinds []topology.Kind) error {
	// Reports that ctx cut short would hide the real obstacle.
	ctx = context.WithoutCancel(ctx)
	for _, kind := range kinds {
		nodes := c.Nodes(kind)
		if kind == topology.Relay {
			if i := slices.IndexFunc(nodes, func(node topology.Node) bool { return !relay.IsReady(ctx, node) }); i >= 0 {
				return fmt.Errorf("%s is not ready", nodes[i].Name)
			}
			continue
		}
		if _, err := os.Stat(unfoundedFile(c.Root, kind)); err == nil {
			_ = c.Gates.Found(ctx, nodes) // Refused until all three wait, and again once they run.
		}
		if err := gate.AllServe(c.Gates.Reports(ctx, nodes)); err != nil {
			return err
		}
		if err := os.RemoveAll(unfoundedFile(c.Root, kind)); err != nil {
			return err
		}
	}
	return nil
}
