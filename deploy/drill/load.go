// Package drill writes to etcd or PostgreSQL while they fail, and checks afterwards that every write
// that was acknowledged can be read back. It knows nothing of the gate.
package drill

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha3"
	"fmt"
	"sync"
	"time"
)

const (
	writers    = 4
	writePause = 5 * time.Millisecond
	valueBytes = 200
)

// Store is one engine, as its clients see it.
type Store interface {
	// Write returns nil only if the engine acknowledged the write.
	Write(ctx context.Context, key string, value []byte) error
	// Read gives every key that starts with a prefix.
	Read(ctx context.Context, prefix string) (map[string][]byte, error)
	// Delete removes every key that starts with a prefix.
	Delete(ctx context.Context, prefix string) error
	Close()
}

// Load is a few writers, and the record of what they were told.
type Load struct {
	store  Store
	prefix string

	mutex   sync.Mutex
	tried   int
	saved   map[string]int // The size of each acknowledged value.
	last    time.Time
	stalls  []time.Duration
	stop    context.CancelFunc
	writing sync.WaitGroup
}

// Start begins writing, until Stop.
func Start(ctx context.Context, store Store) *Load {
	load := &Load{store: store, prefix: "/drill/" + rand.Text()[:8] + "/", saved: map[string]int{}}
	ctx, load.stop = context.WithCancel(ctx)
	for range writers {
		load.writing.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(writePause) {
				_, _ = load.Write(ctx, valueBytes)
			}
		})
	}
	return load
}

// Value is what is written under a key. It does not compress, and so can be found in an engine's files.
func Value(key string, size int) []byte { return sha3.SumSHAKE128([]byte(key), size) }

// Write tries one write, under a key that is never used again.
func (l *Load) Write(ctx context.Context, size int) (key string, err error) {
	l.mutex.Lock()
	l.tried++
	key = fmt.Sprintf("%s%09d", l.prefix, l.tried)
	l.mutex.Unlock()
	if err := l.store.Write(ctx, key, Value(key, size)); err != nil {
		return "", err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if stall := time.Since(l.last); len(l.saved) > 0 && stall > 250*time.Millisecond {
		l.stalls = append(l.stalls, stall.Round(10*time.Millisecond))
	}
	l.saved[key], l.last = size, time.Now()
	return key, nil
}

// Saved counts the writes acknowledged so far.
func (l *Load) Saved() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.saved)
}

// Stop ends the writers.
func (l *Load) Stop() {
	l.stop()
	l.writing.Wait()
}

// Outcome is the record, held against what the engine has.
type Outcome struct {
	Saved int
	// Lost writes were acknowledged, and are now missing or different.
	Lost int
	// Stalls are the times of over a quarter of a second in which no write was acknowledged.
	Stalls []time.Duration
}

// Check stops the writers and reads everything back.
func (l *Load) Check(ctx context.Context) (Outcome, error) {
	l.Stop()
	stored, err := l.store.Read(ctx, l.prefix)
	if err != nil {
		return Outcome{}, err
	}
	outcome := Outcome{Saved: len(l.saved), Stalls: l.stalls}
	for key, size := range l.saved {
		if !bytes.Equal(stored[key], Value(key, size)) {
			outcome.Lost++
		}
	}
	return outcome, nil
}

// Erase deletes what was written.
func (l *Load) Erase(ctx context.Context) error { return l.store.Delete(ctx, l.prefix) }
