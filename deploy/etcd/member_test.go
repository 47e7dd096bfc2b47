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

func TestAMemberThatHashesForLongerThanTheHistoryLastsAnswersWhileTheOthersTakeWrites(t *testing.T) {
	const history = 1500 * time.Millisecond
	members := newMembers(t)
	for _, member := range members {
		member.history = history
	}
	first, slow := members[0], members[2]
	slow.newHash = func() hash.Hash { return &slowHash{sha256.New(), history * 3 / 2} }

	// The time only ends a test that hangs.
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	await := func(what string, isDone func() bool) {
		for !isDone() {
			if gate.Sleep(ctx, 10*time.Millisecond) != nil {
				t.Fatal("gave up waiting for ", what)
			}
		}
	}
	start := func(member *Member) { running.Go(func() { _ = member.Run(ctx, true, func() {}) }) }
	written := 0
	write := func() {
		limited, cancel := context.WithTimeout(ctx, commitTimeout)
		defer cancel()
		if _, err := first.server.Load().Put(limited, &etcdserverpb.PutRequest{Key: fmt.Append(nil, written)}); err == nil {
			written++
		}
	}

	start(first)
	start(members[1])
	await("two members to answer", func() bool { return first.answering.Load() && members[1].answering.Load() })
	await("more than a page of keys", func() bool { write(); return written > digestPage })
	start(slow)
	await("the slow member to answer", func() bool { write(); return slow.answering.Load() })
	agreedAt := first.server.Load().KV().Rev()
	await("compaction to go on", func() bool { write(); return first.server.Load().KV().FirstRev() >= agreedAt })
}
