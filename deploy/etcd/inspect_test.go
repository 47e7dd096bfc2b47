package etcd

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/bbolt"
)

func TestAFlippedBitThatPutsAKeyOutOfOrderIsDamage(t *testing.T) {
	file := filepath.Join(t.TempDir(), "db")
	db, err := bbolt.Open(file, 0o600, nil)
	if err != nil {
		t.Fatal(err)
	}
	err = db.Update(func(tx *bbolt.Tx) error {
		bucket, err := tx.CreateBucket([]byte("key"))
		for i := range 1000 {
			err = errors.Join(err, bucket.Put(fmt.Appendf(nil, "revision %04d", i), nil))
		}
		return err
	})
	if err = errors.Join(err, db.Close(), walkKeys(file)); err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(file)
	flipped := bytes.Replace(content, []byte("revision 0500"), []byte("revision 1500"), 1)
	if err = errors.Join(err, os.WriteFile(file, flipped, 0o600)); err != nil {
		t.Fatal(err)
	}
	if walkKeys(file) == nil {
		t.Fatal("the file passed")
	}
}
