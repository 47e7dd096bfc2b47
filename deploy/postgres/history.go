package postgres

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"circlestore/deploy/gate"
	"circlestore/deploy/topology"
)

// Patroni's key `history` lists where each timeline ended. A node on an older timeline than the key knows may not lead.
var historyKey, leaderKey = path.Join(namespace, scope, "history"), path.Join(namespace, scope, "leader")

// announceTimeline enters the next timeline into the key before this node begins it. Patroni does so only afterwards,
// when writes may already have been acknowledged on it. If it never got to, an old primary that was only paused could
// take the lead back, and its standby would be rewound past those writes.
func (n *Node) announceTimeline(ctx context.Context, fork gate.Position) error {
	history, err := n.readHistory(fork.Term, []any{fork.Term, fork.Index, "no recovery target specified"})
	if err != nil {
		return err
	}
	return n.changeAsLeader(ctx, append(putHistory(fork.Term+1, history), clientv3.OpPut(n.promotedKey(), ""))...)
}

func (n *Node) changeAsLeader(ctx context.Context, changes ...clientv3.Op) error {
	isChosen := clientv3.Compare(clientv3.Value(leaderKey), "=", n.self.Name)
	response, err := n.insist(ctx, clientv3.OpTxn([]clientv3.Cmp{isChosen}, changes, nil))
	if err == nil && !response.Txn().Succeeded {
		return errors.New("this node no longer has the leader key")
	}
	return err
}

// AnnounceLoss sets the key at once. Nothing is committed until a second node has a copy.
func (n *Node) AnnounceLoss(ctx context.Context, history gate.History) error {
	isNew := clientv3.Compare(clientv3.Version(history.Key()), "=", 0)
	puts := []clientv3.Op{clientv3.OpPut(gate.LossKey, ""), clientv3.OpPut(history.Key(), "")}
	_, err := n.insist(ctx, clientv3.OpTxn([]clientv3.Cmp{isNew}, puts, nil))
	return err
}

// insist repeats a request until etcd answers it.
func (n *Node) insist(ctx context.Context, request clientv3.Op) (response clientv3.OpResponse, err error) {
	client, err := connectToEtcd(n.identity)
	if err != nil {
		return response, err
	}
	defer client.Close()
	for {
		limited, cancel := context.WithTimeout(ctx, 2*time.Second)
		response, err = client.Do(limited, request)
		cancel()
		if err == nil || gate.Sleep(ctx, catchUpInterval) != nil {
			return response, err
		}
	}
}

// mendHistory keeps the key from blocking an election. If it names a timeline that no disk has, Patroni lets nobody
// stand. If it lags, Patroni prefers a longer log on an older timeline, which AwaitWitness then refuses. So when nobody
// leads, the node with the best log puts its own history there.
func (n *Node) mendHistory(ctx context.Context) {
	for gate.Sleep(ctx, watchInterval) == nil {
		if timeline, isNext := n.isNextPrimary(ctx); isNext {
			if err := n.publishHistory(ctx, timeline); err != nil {
				slog.Warn("could not compare Patroni's history with this node's", "error", err)
			}
		}
	}
}

func (n *Node) isNextPrimary(ctx context.Context) (timeline uint64, isNext bool) {
	peers := n.gates.Reports(ctx, n.identity.Peers(n.self))
	if slices.ContainsFunc(peers, gate.Report.Leads) {
		return 0, false
	}
	own := n.gates.Reports(ctx, []topology.Node{n.self})[0]
	return own.Position.Term, hasBestLog(own, peers)
}

// hasBestLog tells whether a standby holds every write that was acknowledged, or still can be.
func hasBestLog(own gate.Report, peers []gate.Report) bool {
	for i, peer := range peers {
		other := peers[1-i]
		// Two running nodes hold every such write between them, once neither takes WAL from the third.
		isLeftOut := isExact(other) && own.Leader != peer.Name && other.Leader != peer.Name
		isAccountedFor := isExact(peer) || peer.State == gate.Waiting || isLeftOut
		// It takes both logs to show that the other two did not go on after this one's promotion.
		mayHaveGoneOn := peer.Position.IsBlank() && !own.PromotedAt.IsBlank()
		// An operator who says that this node is alone has given up whatever the others had.
		isInDoubt := (!isAccountedFor || mayHaveGoneOn) && !own.Alone
		if isInDoubt || peer.Position.Compare(own.Position) > 0 {
			return false
		}
	}
	return isExact(own) && !own.Leads() && !gate.IsSuperseded(own, peers)
}

func (n *Node) publishHistory(ctx context.Context, timeline uint64) error {
	client, err := connectToEtcd(n.identity)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	found, err := client.Get(ctx, historyKey)
	if err != nil {
		return err
	}
	var revision int64
	var lines [][]any
	for _, kept := range found.Kvs {
		revision, _ = kept.ModRevision, json.Unmarshal(kept.Value, &lines)
	}
	// Each line is the end of one timeline, and begins with its number.
	if len(lines) == 0 && timeline == 1 || len(lines) > 0 && slices.Index(lines[len(lines)-1], any(float64(timeline-1))) == 0 {
		return nil
	}
	// Asked again, since there may have been an election before the key was read.
	if now, isNext := n.isNextPrimary(ctx); !isNext || now != timeline {
		return nil
	}
	history, err := n.readHistory(timeline)
	if err != nil {
		return err
	}
	nobodyLeads := clientv3.Compare(clientv3.Version(leaderKey), "=", 0)
	isUnchanged := clientv3.Compare(clientv3.ModRevision(historyKey), "=", revision)
	response, err := client.Txn(ctx).If(nobodyLeads, isUnchanged).Then(putHistory(timeline, history)...).Commit()
	if err == nil && response.Succeeded {
		slog.Warn("told Patroni which timeline is the latest", "timeline", timeline)
	}
	return err
}

// readHistory gives a timeline's history file in Patroni's form, with any further lines. The first timeline has none.
func (n *Node) readHistory(timeline uint64, further ...[]any) ([]byte, error) {
	content, err := os.ReadFile(filepath.Join(n.disk.EngineDir(), "pg_wal", historyName(timeline)))
	if err != nil && !(timeline == 1 && errors.Is(err, os.ErrNotExist)) {
		return nil, err
	}
	lines := [][]any{}
	for line := range strings.Lines(string(content)) {
		if fields := strings.SplitN(strings.TrimSpace(line), "\t", 3); len(fields) == 3 {
			end, err := parsePosition(fields[0], fields[1])
			if err != nil {
				return nil, err
			}
			lines = append(lines, []any{end.Term, end.Index, fields[2]})
		}
	}
	return json.Marshal(append(lines, further...))
}
