package postgres

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"circlestore/deploy/gate"
	"circlestore/deploy/topology"
)

// hastenFailover frees the leader key of a primary that neither standby can reach, where Patroni
// would wait 20 s for it to expire. Being wrong costs a failover and no write: safety rests on the
// witness, not on that key.
func (n *Node) hastenFailover(ctx context.Context) {
	peers := n.identity.Peers(n.self)
	for gate.Sleep(ctx, watchInterval) == nil {
		seen, _ := n.observePatiently(ctx)
		for i, primary := range peers {
			if seen.follows(primary) && n.bothMiss(ctx, primary, peers[1-i]) && n.isStillAt(ctx, seen.position) {
				n.freeLeaderKey(ctx, primary)
			}
		}
	}
}

func (n *Node) bothMiss(ctx context.Context, primary, standby topology.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	var missed bool
	return n.misses(ctx, primary) && n.gates.Ask(ctx, standby, "/misses/"+primary.Name, &missed) == nil && missed
}

func (n *Node) misses(ctx context.Context, node topology.Node) bool {
	return !n.gates.Reports(ctx, []topology.Node{node})[0].State.IsRunning()
}

// isStillAt is false while WAL keeps arriving, as it does when only the primary's gate hangs.
func (n *Node) isStillAt(ctx context.Context, position gate.Position) bool {
	seen, err := n.observePatiently(ctx)
	return err == nil && seen.position == position
}

// Questions lets the other standby ask whether this one misses the primary too.
func (n *Node) Questions() map[string]gate.Handler {
	return map[string]gate.Handler{"GET /misses/{node}": func(r *http.Request) (any, error) {
		node, err := n.identity.Node(r.PathValue("node"))
		return err == nil && n.misses(r.Context(), node), err
	}}
}

// freeLeaderKey deletes Patroni's leader key if this holder has it. If that fails, the key still expires.
func (n *Node) freeLeaderKey(ctx context.Context, holder topology.Node) {
	client, err := connectToEtcd(n.identity)
	if err != nil {
		return
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	held := clientv3.Compare(clientv3.Value(leaderKey), "=", holder.Name)
	// Without the client's own call options it fails at once when no member listens, as at a founding.
	impatient := clientv3.NewKVFromKVClient(etcdserverpb.NewKVClient(client.ActiveConnection()), nil)
	if response, err := impatient.Txn(ctx).If(held).Then(clientv3.OpDelete(leaderKey)).Commit(); err == nil && response.Succeeded {
		slog.Warn("freed the leader key of a lost primary", "node", holder.Name)
	}
}

func connectToEtcd(identity *topology.Identity) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{
		Endpoints: identity.Addresses("https://", topology.Etcd, topology.EtcdClients),
		TLS:       identity.RenewingTLS(), Logger: zap.NewNop(),
	})
}
