package etcd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"time"

	"go.etcd.io/etcd/server/v3/storage/mvcc"

	"circlestore/deploy/gate"
)

const (
	scrubInterval = 20 * time.Second
	digestPage    = 64
)

// Questions lets the other members ask for the digest of this one's keys, and for the revision that it is comparing.
func (m *Member) Questions() map[string]gate.Handler {
	return map[string]gate.Handler{
		"GET /digest/{revision}": func(r *http.Request) (any, error) {
			revision, err := strconv.ParseInt(r.PathValue("revision"), 10, 64)
			if err != nil {
				return nil, err
			}
			return m.digest(r.Context(), revision)
		},
		"GET /comparing": func(*http.Request) (any, error) { return m.comparing.Load(), nil },
	}
}

// awaitAgreement returns once this member has applied a fresh entry and another has the same keys.
func (m *Member) awaitAgreement(ctx context.Context, patience *time.Duration) error {
	for {
		if revision, err := m.commit(ctx); err == nil {
			if agreed, err := m.compare(ctx, revision, patience); agreed || err != nil {
				return err
			}
		}
		if err := gate.Sleep(ctx, 200*time.Millisecond); err != nil {
			return err
		}
	}
}

// scrub keeps comparing, so that a bit that flips while the member runs is found too. etcd's own
// periodic check would answer that by stopping all writes on every member.
func (m *Member) scrub(ctx context.Context, patience *time.Duration) error {
	for {
		if err := gate.Sleep(ctx, scrubInterval); err != nil {
			return err
		}
		if _, err := m.compare(ctx, m.server.Load().KV().Rev(), patience); err != nil {
			m.answering.Store(false)
			return err
		}
	}
}

// compare tells whether another member has the same keys at a revision. It fails only when the other
// two agree with each other and not with this one. It doubles patience if that runs out, since with many keys on a
// slow machine no fixed time may be enough.
func (m *Member) compare(ctx context.Context, revision int64, patience *time.Duration) (agreed bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, *patience)
	defer cancel()
	m.comparing.Store(revision)
	defer m.comparing.Store(0)
	// A read of a disk that hangs does not return when the time is up, and compaction must not wait for it.
	stop := context.AfterFunc(ctx, func() { m.comparing.Store(0) })
	defer stop()
	var peers []func() string
	for _, peer := range m.identity.Peers(m.self) {
		peers = append(peers, func() (digest string) {
			_ = m.gates.Ask(ctx, peer, fmt.Sprintf("/digest/%d", revision), &digest)
			return digest
		})
	}
	agreed, err = compareDigests(revision, func() (string, error) { return m.digest(ctx, revision) }, peers)
	if !agreed && ctx.Err() != nil {
		*patience *= 2
	}
	return agreed, err
}

// compareDigests has all the members hash at once, since compaction waits for them. A peer that fails gives "".
func compareDigests(revision int64, hashOwn func() (string, error), peers []func() string) (agreed bool, err error) {
	answers := make(chan string, len(peers))
	for _, ask := range peers {
		go func() { answers <- ask() }()
	}
	own, err := hashOwn()
	if err != nil {
		return false, nil
	}
	var dissent []string
	for range peers {
		if digest := <-answers; digest == own {
			return true, nil
		} else if digest != "" {
			dissent = append(dissent, digest)
		}
	}
	if len(dissent) == 2 && dissent[0] == dissent[1] {
		return false, fmt.Errorf("%w: its keys at revision %d differ from the other two's", gate.ErrDamaged, revision)
	}
	if len(dissent) > 0 {
		slog.Error("members hold different keys, and no two agree", "revision", revision)
	}
	return false, nil
}

// digest hashes the keys that are live at a revision. Unlike etcd's own hash, it does not depend on
// how far each member has compacted, and it reads in pages, which hold up no write.
func (m *Member) digest(ctx context.Context, revision int64) (string, error) {
	server := m.server.Load()
	if server == nil {
		return "", errors.New("this member is not running")
	}
	hash := m.newHash()
	for from := []byte{0}; ; {
		page, err := server.KV().Range(ctx, from, []byte{}, mvcc.RangeOptions{Rev: revision, Limit: digestPage})
		if errors.Is(err, mvcc.ErrFutureRev) && gate.Sleep(ctx, 20*time.Millisecond) == nil {
			continue
		} else if err != nil {
			return "", err
		}
		for _, kv := range page.KVs {
			fmt.Fprintf(hash, "%q %d %d %d %d %d:", kv.Key, kv.CreateRevision, kv.ModRevision, kv.Version, kv.Lease, len(kv.Value))
			hash.Write(kv.Value)
			from = append(append(from[:0:0], kv.Key...), 0)
		}
		if len(page.KVs) < digestPage {
			return fmt.Sprintf("%x", hash.Sum(nil)), nil
		}
	}
}
