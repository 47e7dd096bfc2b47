package gate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"
)

// History numbers what an operator begins by founding a cluster, or by rebuilding it from one disk. Terms and
// timelines are used again after that, so the positions of two histories cannot be compared.
//
// The number is the time of that order, since empty disks remember no earlier one. A disk with no number has 0.
type History uint64

// LossKey is in etcd while the logs may lack saved writes. Relays serve no store until `restore --from-archive` deletes it.
const LossKey = "/circlestore/lost"

// Key is in etcd once LossKey has been set for this history. It keeps a slow node from setting that again.
func (h History) Key() string { return fmt.Sprintf("/circlestore/history/%d", h) }

func (h History) next() History { return max(h+1, History(time.Now().UnixMicro())) }

func (d *Disk) historyFile() string { return filepath.Join(d.Dir, "history") }

// History is that of the disk's log. The file has the number twice, so that a flipped bit cannot make it a later one.
func (d *Disk) History() History {
	var first, second History
	content, _ := os.ReadFile(d.historyFile())
	if _, err := fmt.Sscan(string(content), &first, &second); err != nil || first != second {
		return 0
	}
	return first
}

func (g *Gate) enterHistory(history History) error {
	if err := renameio.WriteFile(g.disk.historyFile(), fmt.Appendln(nil, history, history), 0o600); err != nil {
		return err
	}
	g.history.Store(uint64(history))
	return g.disk.Sync()
}

// isAbandoned tells whether a node's log is of a history that the cluster has left.
func isAbandoned(own History, peers []Report) bool {
	hasLaterLog := func(peer Report) bool {
		return peer.History > own && (peer.State.IsRunning() || !peer.Position.IsBlank())
	}
	runsAnother := func(peer Report) bool { return peer.History != own && peer.State.IsRunning() }
	return slices.ContainsFunc(peers, hasLaterLog) || runsAnother(peers[0]) && runsAnother(peers[1])
}

// compareHistories has a log of an abandoned history count as none, whether it is this node's or a peer's.
func (g *Gate) compareHistories(peers []Report) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	own := History(g.history.Load())
	g.isAbandoned = !g.report.Position.IsBlank() && isAbandoned(own, peers)
	for i := range peers {
		if peers[i].History < own {
			peers[i].Position, peers[i].PromotedAt = Position{}, Position{}
		}
	}
}

// joinHistory gives an empty disk the number of the nodes that will fill it. If only one of them has a log, an
// operator has given up whatever the other two disks held, and that begins a new history.
func (g *Gate) joinHistory(ctx context.Context) error {
	nodes := g.identity.Peers(g.self)
	peers := g.client.Reports(ctx, nodes)
	source := slices.IndexFunc(peers, func(peer Report) bool { return peer.State.IsRunning() })
	if source < 0 {
		return errors.New("no other node runs")
	}
	history, third := peers[source].History, peers[1-source]
	if third.State.IsRunning() {
		history = max(history, third.History)
	} else if g.currentOrder() == Override && third.Position.IsBlank() && !g.hasBegunHistory {
		begun, err := g.client.beginHistory(ctx, nodes[source])
		if err != nil {
			return err
		}
		if err := g.engine.AnnounceLoss(ctx, begun); err != nil {
			return err
		}
		history, g.hasBegunHistory = begun, true
	}
	return g.enterHistory(history)
}

func (g *Gate) answerBeginHistory(r *http.Request) (any, error) {
	g.beginning.Lock()
	defer g.beginning.Unlock()
	// Both empty nodes may have been given the order, and must get the same number.
	if !g.isRebuilding.Load() {
		history := History(g.history.Load()).next()
		if err := g.engine.AnnounceLoss(r.Context(), history); err != nil {
			return nil, err
		}
		if err := g.enterHistory(history); err != nil {
			return nil, err
		}
		g.isRebuilding.Store(true)
		slog.Warn("the cluster is rebuilt from this disk alone; run `circlestore restore --from-archive` once all nodes serve")
	}
	return g.history.Load(), nil
}

// watchRebuilding notices when a second node runs again, so that a later loss begins another history.
func (g *Gate) watchRebuilding(ctx context.Context) {
	serves := func(peer Report) bool { return peer.State == Serving }
	for Sleep(ctx, pollInterval) == nil {
		if g.isRebuilding.Load() && slices.ContainsFunc(g.client.Reports(ctx, g.identity.Peers(g.self)), serves) {
			g.isRebuilding.Store(false)
		}
	}
}
