package etcd

import (
	"errors"
	"testing"
	"time"
)

func TestPeersHashTheirKeysWhileThisMemberHashesItsOwn(t *testing.T) {
	asked := make(chan struct{})
	hashOwn := func() (string, error) {
		select {
		case <-asked:
			return "same", nil
		case <-time.After(time.Minute):
			return "", errors.New("no peer was asked")
		}
	}
	peers := []func() string{func() string { close(asked); return "same" }, func() string { return "" }}
	if agreed, err := compareDigests(1, hashOwn, peers); !agreed {
		t.Fatalf("the members did not agree: %v", err)
	}
}
