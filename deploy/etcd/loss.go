package etcd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	etcderrors "go.etcd.io/etcd/server/v3/etcdserver/errors"

	"circlestore/deploy/gate"
)

// lossFile names a history whose loss has yet to be announced. One member can commit nothing, so that must wait for
// the second, and outlast a restart.
func (m *Member) lossFile() string { return filepath.Join(m.disk.Dir, "unannounced-loss") }

// AnnounceLoss keeps clients out until the key has been committed.
func (m *Member) AnnounceLoss(ctx context.Context, history gate.History) error {
	// Until it has stepped down, a leader credits the empty member with entries, and that would panic.
	if m.Observe(ctx).Leader == m.self.Name {
		return errors.New("this member has yet to notice that the other two are gone")
	}
	if err := renameio.WriteFile(m.lossFile(), fmt.Append(nil, history), 0o600); err != nil {
		return err
	}
	m.hasLossToAnnounce.Store(true)
	return m.disk.Sync()
}

func (m *Member) unannouncedLoss() (history gate.History, found bool) {
	content, err := os.ReadFile(m.lossFile())
	_, _ = fmt.Sscan(string(content), &history)
	return history, err == nil
}

func (m *Member) announceLosses(ctx context.Context) {
	for gate.Sleep(ctx, 100*time.Millisecond) == nil {
		history, found := m.unannouncedLoss()
		if !found || m.Observe(ctx).Leader == "" {
			continue
		}
		err := m.putLossKey(ctx, history)
		if err == nil {
			err = os.Remove(m.lossFile())
		}
		// An etcd that is full takes no write anyway, and only its clients can make room.
		m.hasLossToAnnounce.Store(err != nil && !errors.Is(err, etcderrors.ErrNoSpace))
	}
}

func (m *Member) putLossKey(ctx context.Context, history gate.History) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	put := func(key string) *etcdserverpb.RequestOp {
		request := &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: []byte(key)}}
		return &etcdserverpb.RequestOp{Request: request}
	}
	isNew := &etcdserverpb.Compare{Key: []byte(history.Key()), TargetUnion: &etcdserverpb.Compare_Version{}}
	_, err := m.server.Load().Txn(ctx, &etcdserverpb.TxnRequest{
		Compare: []*etcdserverpb.Compare{isNew},
		Success: []*etcdserverpb.RequestOp{put(gate.LossKey), put(history.Key())},
	})
	return err
}
