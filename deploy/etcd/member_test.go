package etcd

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"hash"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"circlestore/deploy/gate"
	"circlestore/deploy/local"
	"circlestore/deploy/topology"
)

// newMembers prepares three members in this process. Each answers the others' questions, and has no gate.
func newMembers(t *testing.T) (members []*Member) {
	root := t.TempDir()
	machines, err := local.ClaimMachines(root)
	must(t, err)
	cluster := topology.New(machines)
	must(t, local.Create(root, cluster))
	for _, node := range cluster.Nodes(topology.Etcd) {
		identity, err := topology.LoadIdentity(filepath.Join(root, "config", node.Name))
		must(t, err)
		member := New(identity, node, &gate.Disk{Dir: filepath.Join(root, "data", node.Name)}, func() { panic("etcd cannot go on") })
		mux := http.NewServeMux()
		for pattern, handler := range member.Questions() {
			mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
				if answer, err := handler(r); err != nil {
					http.Error(w, err.Error(), http.StatusConflict)
				} else {
					_ = json.NewEncoder(w).Encode(answer)
				}
			})
		}
		listener, err := tls.Listen("tcp", node.ListenAddress(topology.EtcdGate), identity.TLS())
		must(t, err)
		server := &http.Server{Handler: mux}
		go server.Serve(listener)
		t.Cleanup(func() { server.Close() })
		members = append(members, member)
	}
	return members
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// slowHash takes its time over the first key.
type slowHash struct {
	hash.Hash
	delay time.Duration
}

func (h *slowHash) Write(bytes []byte) (int, error) {
	time.Sleep(h.delay)
	h.delay = 0
	return h.Hash.Write(bytes)
}

// stuckHash does not get past the first key until it is let go, as on a disk that hangs.
type stuckHash struct {
	hash.Hash
	letGo <-chan struct{}
}

func (h stuckHash) Write(bytes []byte) (int, error) {
	<-h.letGo
	return h.Hash.Write(bytes)
}

const shortHistory = 1500 * time.Millisecond

// trio is two members that answer, and a third that has just been started.
type trio struct {
	t            *testing.T
	ctx          context.Context
	first, third *Member
	written      int
}

// newTrio gives the third member a hash of its own. That hash's context ends with the test.
func newTrio(t *testing.T, newHash func(context.Context) hash.Hash) *trio {
	members := newMembers(t)
	// The time only ends a test that hangs.
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	var running sync.WaitGroup
	t.Cleanup(func() { cancel(); running.Wait() })
	for _, member := range members {
		member.history = shortHistory
	}
	c := &trio{t: t, ctx: ctx, first: members[0], third: members[2]}
	c.third.newHash = func() hash.Hash { return newHash(ctx) }
	start := func(member *Member) { running.Go(func() { _ = member.Run(ctx, true, func() {}) }) }

	start(c.first)
	start(members[1])
	c.await("two members to answer", func() bool { return c.first.answering.Load() && members[1].answering.Load() })
	c.writeUntil("more than a page of keys", func() bool { return c.written > digestPage })
	start(c.third)
	return c
}

func (c *trio) await(what string, isDone func() bool) {
	for !isDone() {
		if gate.Sleep(c.ctx, 10*time.Millisecond) != nil {
			c.t.Fatal("gave up waiting for ", what)
		}
	}
}

func (c *trio) writeUntil(what string, isDone func() bool) {
	c.await(what, func() bool {
		ctx, cancel := context.WithTimeout(c.ctx, commitTimeout)
		defer cancel()
		if _, err := c.first.server.Load().Put(ctx, &etcdserverpb.PutRequest{Key: fmt.Append(nil, c.written)}); err == nil {
			c.written++
		}
		return isDone()
	})
}

// awaitCompaction returns once the present revision has been compacted.
func (c *trio) awaitCompaction() {
	keys := c.first.server.Load().KV()
	present := keys.Rev()
	c.writeUntil("compaction to go on", func() bool { return keys.FirstRev() > present })
}

func TestAMemberThatHashesForLongerThanTheHistoryLastsAnswersWhileTheOthersTakeWrites(t *testing.T) {
	c := newTrio(t, func(context.Context) hash.Hash { return &slowHash{sha256.New(), shortHistory * 3 / 2} })
	c.writeUntil("the slow member to answer", c.third.answering.Load)
	c.awaitCompaction()
}

func TestAMemberWhoseHashHangsDoesNotHoldBackCompaction(t *testing.T) {
	var hasBegun atomic.Bool
	c := newTrio(t, func(ctx context.Context) hash.Hash {
		hasBegun.Store(true)
		return stuckHash{sha256.New(), ctx.Done()}
	})
	c.writeUntil("the third member to hash", hasBegun.Load)
	// One question that goes unanswered lets the leader compact once, so once would show little.
	for range 3 {
		c.awaitCompaction()
	}
}
