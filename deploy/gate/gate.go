package gate

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"circlestore/deploy/topology"
)

const pollInterval = 200 * time.Millisecond

// ErrDamaged marks an error that shows the disk's contents to be wrong.
var ErrDamaged = errors.New("the disk is damaged")

// ErrStuck marks an engine that cannot catch up. Its log still counts, until the other two can replace it.
var ErrStuck = errors.New("the node is not catching up")

// ErrSuperseded marks a node that was promoted in vain: see IsSuperseded.
var ErrSuperseded = errors.New("the other two nodes went on without this one after its promotion")

var errLastLog = errors.New("an operator says that it is alone, and neither other node has a log")

// Engine is etcd or PostgreSQL, as the gate sees it.
type Engine interface {
	// Inspect reads and checks the stopped engine's disk. With ErrSuperseded it gives the position too.
	Inspect(ctx context.Context) (Position, error)
	// Copy fills an empty disk from the leader, if the engine cannot start empty. It says whether to inspect the disk again.
	Copy(ctx context.Context) (bool, error)
	// Run runs the engine until ctx ends or it fails, and calls caughtUp once it is current.
	Run(ctx context.Context, founding bool, caughtUp func()) error
	// Observe gives the running engine's position and leader.
	Observe(ctx context.Context) Replication
	// Vouch, on the leader, commits a write on two disks and readies the engine for a node's return.
	Vouch(ctx context.Context, newcomer Report) error
	// AnnounceLoss sees to it that LossKey is set, once for a history, before the engine commits a relay's write in that.
	AnnounceLoss(ctx context.Context, history History) error
}

// Gate starts one engine safely, and answers the other nodes' gates.
type Gate struct {
	identity *topology.Identity
	self     topology.Node
	disk     *Disk
	engine   Engine
	client   *Client

	mutex      sync.Mutex
	report     Report
	order      Order
	aloneUntil time.Time
	// isAbandoned is set while a waiting node reports an empty disk, because its log is of an abandoned History.
	isAbandoned bool
	// withholdsLog is set while a superseded node reports an empty disk, so that it cannot win an election.
	withholdsLog atomic.Bool

	history atomic.Uint64
	// hasBegunHistory is set once this node, with an empty disk, has had the last one with a log begin a history.
	hasBegunHistory bool
	// isRebuilding is set on that last node, until another serves.
	isRebuilding atomic.Bool
	beginning    sync.Mutex
}

// New puts an engine behind a gate.
func New(identity *topology.Identity, self topology.Node, disk *Disk, engine Engine) *Gate {
	g := &Gate{
		identity: identity, self: self, disk: disk, engine: engine, client: NewClient(identity),
		report: Report{Name: self.Name, State: Inspecting},
	}
	g.history.Store(uint64(disk.History()))
	return g
}

// Run waits at the gate and then runs the engine, until ctx ends or the engine fails.
func (g *Gate) Run(ctx context.Context) error {
	server, err := g.serve()
	if err != nil {
		return err
	}
	defer server.Close()
	for ready := false; !ready; {
		if ready, err = g.prepare(ctx); err != nil {
			return err
		}
	}
	if err := g.disk.noteStart(); err != nil {
		return err
	}
	g.enter(CatchingUp, Position{})
	go g.watchRebuilding(ctx)
	err = g.engine.Run(ctx, g.currentOrder() == Found, sync.OnceFunc(func() {
		g.disk.noteCaughtUp()
		g.enter(Serving, Position{})
	}))
	switch {
	case errors.Is(err, ErrDamaged):
		return errors.Join(err, g.disk.condemn())
	case errors.Is(err, ErrStuck):
		return errors.Join(err, g.disk.noteStuck())
	}
	return err
}

// prepare inspects the disk and waits for admission. It is not ready if it then had to change the disk.
func (g *Gate) prepare(ctx context.Context) (ready bool, err error) {
	position, err := g.inspect(ctx)
	if errors.Is(err, ErrSuperseded) {
		slog.Error("this node will be rebuilt from the other two, unless its log is the last", "error", err)
		g.enter(Waiting, Position{})
		g.withholdsLog.Store(true)
		_, err = g.awaitAdmission(ctx)
		g.withholdsLog.Store(false)
		if err == nil {
			g.enter(Inspecting, Position{})
			return false, g.disk.setAside()
		} else if errors.Is(err, errLastLog) {
			slog.Warn("this node's log counts again", "reason", err)
			err = nil
		}
	}
	damaged := errors.Is(err, ErrDamaged)
	if damaged {
		slog.Error("this node will be rebuilt from the other two", "error", err)
	} else if err != nil {
		return false, err
	}
	isUnconfirmed := !g.disk.PromotedAt(position).IsBlank()
	if !isUnconfirmed {
		if err := g.disk.ForgetPromotion(); err != nil {
			return false, err
		}
	}
	g.enter(Waiting, position)
	vouched, err := g.awaitAdmission(ctx)
	switch {
	case errors.Is(err, ErrSuperseded):
		slog.Warn("this node's log no longer counts", "error", err)
		return false, g.disk.condemn()
	case err != nil:
		return false, err
	case damaged || vouched && (isUnconfirmed || g.isAbandoned || g.disk.keepsFailing()):
		g.enter(Inspecting, Position{})
		return false, g.disk.setAside()
	case position.IsBlank() && g.currentOrder() != Found:
		if err := g.joinHistory(ctx); err != nil {
			g.blame(err.Error())
			return false, Sleep(ctx, time.Second)
		}
		copied, err := g.engine.Copy(ctx)
		return !copied, err
	}
	return true, nil
}

func (g *Gate) inspect(ctx context.Context) (Position, error) {
	g.enter(Inspecting, Position{})
	for !g.disk.makeRoom() {
		g.blame("the disk is full")
		if err := Sleep(ctx, time.Second); err != nil {
			return Position{}, err
		}
	}
	if g.disk.isCondemned() {
		return Position{}, ErrDamaged
	}
	return g.engine.Inspect(ctx)
}

func (g *Gate) awaitAdmission(ctx context.Context) (vouched bool, err error) {
	var earlier []Report
	for g.currentOrder() == "" {
		peers := g.client.Reports(ctx, g.identity.Peers(g.self))
		g.compareHistories(peers)
		self := g.Report(ctx)
		if IsSuperseded(self, peers) {
			return false, ErrSuperseded
		}
		if g.withholdsLog.Load() && self.Alone && waitsWithNoLog(peers[0]) && waitsWithNoLog(peers[1]) {
			return false, errLastLog
		}
		if g.isVouchedFor(ctx, self, peers) {
			slog.Info("admitted: the other two committed a write without this node")
			return true, nil
		}
		// The two reports are not read at one instant, but two equal readings held at one between them.
		obstacle := obstacleToColdStart(self, peers)
		if g.isAbandoned {
			obstacle = "this disk is from before the cluster was founded or rebuilt, so the other two must run first"
		}
		if obstacle == "" && slices.EqualFunc(earlier, peers, standsStill) {
			slog.Info("admitted: this node has the best log of those waiting")
			return false, nil
		}
		earlier = peers
		g.blame(obstacle)
		if err := Sleep(ctx, pollInterval); err != nil {
			return false, err
		}
	}
	slog.Warn("admitted by an operator", "order", g.currentOrder())
	return false, nil
}

func waitsWithNoLog(node Report) bool { return node.State == Waiting && node.Position.IsBlank() }

func standsStill(before, after Report) bool {
	return before.State == after.State && (after.State != Waiting || before.Position == after.Position)
}

func (g *Gate) isVouchedFor(ctx context.Context, self Report, peers []Report) bool {
	if slices.ContainsFunc(peers, func(peer Report) bool { return !peer.State.IsRunning() }) {
		return false
	}
	for i, node := range g.identity.Peers(g.self) {
		if peers[i].Leads() && g.client.vouch(ctx, node, self) == nil {
			return true
		}
	}
	return false
}

// Report is what this node tells the others.
func (g *Gate) Report(ctx context.Context) Report {
	g.mutex.Lock()
	report := g.report
	report.Alone = time.Now().Before(g.aloneUntil)
	report.Founding = g.order == Found && report.State != Serving
	report.History = History(g.history.Load())
	if g.isAbandoned {
		report.Position = Position{}
	}
	g.mutex.Unlock()
	if report.State.IsRunning() {
		report.Replication = g.engine.Observe(ctx)
	}
	report.PromotedAt = g.disk.PromotedAt(report.Position)
	return report
}

func (g *Gate) enter(state State, position Position) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.report = Report{Name: g.self.Name, State: state, Replication: Replication{Position: position}}
	g.isAbandoned = false
	slog.Info("gate", "state", state, "position", position.String())
}

func (g *Gate) blame(obstacle string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if obstacle != "" && obstacle != g.report.Obstacle {
		slog.Info("held at the gate", "obstacle", obstacle)
	}
	g.report.Obstacle = obstacle
}

func (g *Gate) currentOrder() Order {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.order
}

// Sleep waits, and fails if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(duration):
		return nil
	}
}
