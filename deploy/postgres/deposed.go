package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"circlestore/deploy/gate"
	"circlestore/deploy/topology"
)

// A Patroni that wakes from a pause may still think that it leads. If the leader key is free just then, it takes the key
// without looking at `history`, and then erases that. Its standby must not be rewound to it, and it must step down.

// timelineKey is the number of the timeline that `history` leads to, where Patroni does not change it.
var timelineKey = path.Join(namespace, scope, "timeline")

const (
	// RewindProgram is the name under which Patroni runs this program, through a link, in place of pg_rewind.
	RewindProgram = "pg_rewind"
	// IdentityVariable tells that program its node's identity folder.
	IdentityVariable = "CIRCLESTORE_NODE_IDENTITY"
)

func putHistory(timeline uint64, history []byte) []clientv3.Op {
	return []clientv3.Op{clientv3.OpPut(historyKey, string(history)), clientv3.OpPut(timelineKey, fmt.Sprint(timeline))}
}

// stepDownIfDeposed takes the leader key from this node whenever it is the primary of a timeline that has ended.
func (n *Node) stepDownIfDeposed(ctx context.Context) {
	client, err := connectToEtcd(n.identity)
	if err != nil {
		return
	}
	defer client.Close()
	for gate.Sleep(ctx, watchInterval) == nil {
		if seen, err := n.observePatiently(ctx); err == nil && seen.primary {
			n.stepDownBefore(ctx, client, seen.position.Term)
		}
	}
}

func (n *Node) stepDownBefore(ctx context.Context, client *clientv3.Client, own uint64) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	found, err := client.Get(ctx, timelineKey)
	if err != nil || found.Count == 0 {
		return
	}
	if latest, _ := strconv.ParseUint(string(found.Kvs[0].Value), 10, 64); latest <= own {
		return
	}
	// If the key were deleted, Patroni would take it again. It steps down when it sees another holder.
	lease, err := client.Grant(ctx, 5)
	if err != nil {
		return
	}
	holds := clientv3.Compare(clientv3.Value(leaderKey), "=", n.self.Name)
	response, err := client.Txn(ctx).If(holds).Then(clientv3.OpPut(leaderKey, "nobody", clientv3.WithLease(lease.ID))).Commit()
	if err == nil && response.Succeeded {
		slog.Warn("gave up the leader key, since another node has begun a later timeline")
	}
}

func (n *Node) linkRewindProgram(program string) error {
	link := n.configFile(RewindProgram)
	return errors.Join(os.RemoveAll(link), os.Symlink(program, link))
}

// Rewind becomes pg_rewind, unless that would take this node back to an earlier timeline. What it would undo might
// have been acknowledged. If it was not, the gate has the node copied anew.
func Rewind(ctx context.Context, identity *topology.Identity, self topology.Node, args []string) error {
	var data string
	var source observation
	for i := 1; i < len(args); i++ {
		switch args[i-1] {
		case "-D":
			data = args[i]
		case "--source-server":
			source.source = args[i]
		}
	}
	for _, peer := range identity.Peers(self) {
		if source.follows(peer) {
			if own, theirs := latestTimeline(data), awaitTimeline(ctx, identity, peer); theirs < own {
				return fmt.Errorf("%s is on timeline %d, and this node knows of %d", peer.Name, theirs, own)
			}
		}
	}
	program := locate(RewindProgram)
	return syscall.Exec(program, append([]string{program}, args...), os.Environ())
}

func latestTimeline(data string) (latest uint64) {
	files, _ := os.ReadDir(filepath.Join(data, "pg_wal"))
	for _, file := range files {
		if name, isHistory := strings.CutSuffix(file.Name(), ".history"); isHistory {
			timeline, _ := strconv.ParseUint(name, 16, 64)
			latest = max(latest, timeline)
		}
	}
	return latest
}

// awaitTimeline gives 0 if the node does not say in time.
func awaitTimeline(ctx context.Context, identity *topology.Identity, node topology.Node) uint64 {
	ctx, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	for gates := gate.NewClient(identity); ; {
		if term := gates.Reports(ctx, []topology.Node{node})[0].Position.Term; term > 0 || gate.Sleep(ctx, catchUpInterval) != nil {
			return term
		}
	}
}
