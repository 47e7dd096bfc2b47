package etcd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"

	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"circlestore/deploy/gate"
)

// Inspect finds the end of the Raft log, whose records have checksums, and walks the key file, whose
// pages have none: a wrong value that still parses is found later, by comparing digests.
func (m *Member) Inspect(context.Context) (position gate.Position, err error) {
	if !wal.Exist(datadir.ToWALDir(m.dir)) {
		if _, err := os.Stat(datadir.ToBackendFileName(m.dir)); err == nil {
			return gate.Position{}, fmt.Errorf("%w: it has keys but no log", gate.ErrDamaged)
		}
		return gate.Position{}, nil
	}
	// Both readers panic on some damage, and the key file is read through a memory map.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			position, err = gate.Position{}, fmt.Errorf("%w: %v", gate.ErrDamaged, cause)
		}
	}()
	position, err = endOfLog(datadir.ToWALDir(m.dir))
	if err = errors.Join(err, walkKeys(datadir.ToBackendFileName(m.dir))); err != nil {
		return gate.Position{}, fmt.Errorf("%w: %w", gate.ErrDamaged, err)
	}
	return position, nil
}

func endOfLog(dir string) (gate.Position, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil {
		return gate.Position{}, err
	}
	if len(snapshots) == 0 {
		return gate.Position{}, wal.ErrSnapshotNotFound
	}
	snapshot := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), dir, snapshot)
	if err != nil {
		return gate.Position{}, err
	}
	defer log.Close()
	_, _, entries, err := log.ReadAll()
	end := gate.Position{Term: snapshot.GetTerm(), Index: snapshot.GetIndex()}
	if len(entries) > 0 {
		// A snapshot from the leader can supersede entries of an earlier term that lie beyond it.
		if last := entries[len(entries)-1]; last.GetTerm() >= end.Term {
			end = gate.Position{Term: last.GetTerm(), Index: last.GetIndex()}
		}
	}
	return end, err
}

func walkKeys(file string) error {
	db, err := bbolt.Open(file, 0o600, &bbolt.Options{ReadOnly: true})
	if err != nil {
		return err
	}
	defer db.Close()
	return db.View(func(tx *bbolt.Tx) error { return tx.ForEach(walkBucket) })
}

// etcd panics, where nothing can recover, on opening a file whose keys are out of order or out of the tree's reach.
func walkBucket(name []byte, bucket *bbolt.Bucket) error {
	var previous []byte
	return bucket.ForEach(func(key, value []byte) error {
		if bytes.Compare(previous, key) >= 0 || bucket.Get(key) == nil {
			return fmt.Errorf("the key %x is out of place in %s", key, name)
		}
		if previous = key; string(name) != "key" {
			return nil
		}
		return proto.Unmarshal(value, &mvccpb.KeyValue{})
	})
}
