// Package etcd runs one member of the etcd cluster that orders the log and holds its tail.
package etcd

import (
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.uber.org/zap"

	"circlestore/deploy/gate"
	"circlestore/deploy/topology"
)

const commitTimeout = 3 * time.Second

// Member is etcd, embedded in this process. It is a gate.Engine.
type Member struct {
	identity *topology.Identity
	self     topology.Node
	disk     *gate.Disk
	dir      string
	logger   *zap.Logger
	gates    *gate.Client
	// history is how long a deleted or overwritten value stays, so that a watch can resume by revision.
	history time.Duration
	newHash func() hash.Hash

	server    atomic.Pointer[etcdserver.EtcdServer]
	answering atomic.Bool
	// hasLossToAnnounce keeps clients out: see AnnounceLoss.
	hasLossToAnnounce atomic.Bool
	// comparing is the revision at which this member is comparing its keys with the others', or 0.
	comparing atomic.Int64
}

// New prepares a member. It calls crash, which must not return, when etcd cannot go on.
func New(identity *topology.Identity, self topology.Node, disk *gate.Disk, crash func()) *Member {
	return &Member{
		identity: identity, self: self, disk: disk, dir: disk.EngineDir(),
		logger: newLogger(crash), gates: gate.NewClient(identity),
		history: 30 * time.Second, newHash: sha256.New,
	}
}

// Copy copies nothing, since Raft fills an empty member. It only keeps that at the gate until another runs,
// because etcd would fail at once, and an operator's override would be forgotten.
func (m *Member) Copy(ctx context.Context) (bool, error) {
	hasLog := func(peer gate.Report) bool { return peer.State.IsRunning() && !peer.Position.IsBlank() }
	if slices.ContainsFunc(m.gates.Reports(ctx, m.identity.Peers(m.self)), hasLog) {
		return false, nil
	}
	return true, gate.Sleep(ctx, time.Second)
}

// Run starts etcd, and lets clients in once its keys are seen to match another member's.
func (m *Member) Run(ctx context.Context, founding bool, caughtUp func()) error {
	if founding {
		if err := m.awaitTurnToFound(ctx); err != nil {
			return err
		}
	}
	if _, found := m.unannouncedLoss(); found {
		m.hasLossToAnnounce.Store(true)
	}
	running, err := embed.StartEtcd(m.config(founding))
	if err != nil {
		return err
	}
	defer running.Close()
	m.server.Store(running.Server)
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go func() { stop(errors.Join(errors.New("etcd stopped"), awaitFailure(running))) }()
	go m.keepSmall(ctx)
	go m.announceLosses(ctx)
	patience := m.history
	if err := m.awaitAgreement(ctx, &patience); err != nil {
		return err
	}
	m.answering.Store(true)
	caughtUp()
	return m.scrub(ctx, &patience)
}

// awaitTurnToFound starts new members one after another. Each first asks the others whether they know it, and would
// wait a second for any that already listens and is asking the same.
func (m *Member) awaitTurnToFound(ctx context.Context) error {
	members := m.identity.Nodes(topology.Etcd)
	earlier := members[:slices.Index(members, m.self)]
	isYetToStart := func(report gate.Report) bool { return report.State != gate.Unreachable && report.Position.IsBlank() }
	for slices.ContainsFunc(m.gates.Reports(ctx, earlier), isYetToStart) {
		if err := gate.Sleep(ctx, 20*time.Millisecond); err != nil {
			return err
		}
	}
	return nil
}

func awaitFailure(running *embed.Etcd) error {
	select {
	case err := <-running.Err():
		return err
	case <-running.Server.StopNotify():
		return nil
	}
}

// Observe gives what this member has applied, and whom it takes for the leader.
func (m *Member) Observe(context.Context) (now gate.Replication) {
	server := m.server.Load()
	if server == nil {
		return now
	}
	now.Position = gate.Position{Term: server.Term(), Index: server.AppliedIndex()}
	if leader := server.Cluster().Member(server.Leader()); leader != nil {
		now.Leader = leader.Name
	}
	return now
}

// commit passes an entry through Raft and returns the revision after it. The entry deletes a key that
// nobody writes, because deletions are accepted even when the quota is used up.
func (m *Member) commit(ctx context.Context) (revision int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	response, err := m.server.Load().DeleteRange(ctx, &etcdserverpb.DeleteRangeRequest{Key: []byte("/gate")})
	return response.GetHeader().GetRevision(), err
}
