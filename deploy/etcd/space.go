package etcd

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
)

// tidyRounds is how many times a member tidies within the length of its history.
const tidyRounds = 15

// keepSmall reclaims the space of the keys that the relays delete, for as long as the member runs.
func (m *Member) keepSmall(ctx context.Context) {
	server := m.server.Load()
	var revisions []int64
	for {
		// The members are asked during the pause, so that one that is down does not lengthen the history.
		pause, cancel := context.WithTimeout(ctx, m.history/tidyRounds)
		compared, leads := int64(0), server.Leader() == server.MemberID()
		if leads {
			compared = m.oldestCompared(pause)
		}
		<-pause.Done()
		cancel()
		if ctx.Err() != nil {
			return
		}
		var err error
		revisions = append(revisions, server.KV().Rev())
		if len(revisions) > tidyRounds {
			if leads {
				err = m.compact(ctx, min(revisions[0], compared))
			}
			revisions = revisions[1:]
		}
		if err = errors.Join(err, m.liftSpaceAlarms(ctx)); err != nil {
			slog.Warn("could not reclaim space", "error", err)
		}
	}
}

// oldestCompared is the oldest revision that a member is still hashing. To compact past it would make that member start
// again, for ever if hashing takes longer than the history lasts.
func (m *Member) oldestCompared(ctx context.Context) int64 {
	peers := m.identity.Peers(m.self)
	compared := make([]int64, len(peers))
	var asking sync.WaitGroup
	for i, peer := range peers {
		asking.Go(func() { _ = m.gates.Ask(ctx, peer, "/comparing", &compared[i]) })
	}
	asking.Wait()
	oldest := int64(math.MaxInt64)
	for _, revision := range append(compared, m.comparing.Load()) {
		if revision > 0 {
			oldest = min(oldest, revision)
		}
	}
	return oldest
}

func (m *Member) compact(ctx context.Context, revision int64) error {
	server := m.server.Load()
	if revision <= server.KV().FirstRev() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	_, err := server.Compact(ctx, &etcdserverpb.CompactionRequest{Revision: revision})
	if errors.Is(err, mvcc.ErrCompacted) {
		return nil
	}
	return err
}

// liftSpaceAlarms lets writes in again once enough has been deleted. Left alone, etcd refuses them for
// ever after its file has once reached the quota.
func (m *Member) liftSpaceAlarms(ctx context.Context) error {
	server := m.server.Load()
	for _, alarm := range server.Alarms() {
		if alarm.Alarm != etcdserverpb.AlarmType_NOSPACE {
			continue
		}
		if roomy, err := m.shrink(ctx); !roomy {
			return err
		}
		slog.Info("there is room for writes again")
		ctx, cancel := context.WithTimeout(ctx, commitTimeout)
		_, err := server.Alarm(ctx, &etcdserverpb.AlarmRequest{
			Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm,
		})
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

// shrink gives up all history and rewrites the file, if that brings it well under the quota.
func (m *Member) shrink(ctx context.Context) (roomy bool, err error) {
	server, enough := m.server.Load(), m.identity.EtcdQuotaBytes/4*3
	if server.Backend().Size() < enough {
		return true, nil
	}
	if err := m.compact(ctx, server.KV().Rev()); err != nil {
		return false, err
	}
	// Freed pages are counted only by the commit after the one that freed them.
	server.KV().Commit()
	if server.Backend().SizeInUse() >= enough {
		return false, nil
	}
	err = server.Defragment()
	return err == nil, err
}
