package etcd

import (
	"context"
	"encoding/json"
	"errors"
	"expvar"
	"log/slog"
	"slices"

	"circlestore/deploy/gate"
	"circlestore/deploy/topology"
)

// Vouch commits an entry without the newcomer, and makes sure that the leader does not credit it with
// entries that its disk lacks.
func (m *Member) Vouch(ctx context.Context, newcomer gate.Report) error {
	node, err := m.identity.Node(newcomer.Name)
	if err != nil {
		return err
	}
	if _, err := m.commit(ctx); err != nil {
		return err
	}
	status, err := readRaftStatus()
	if err != nil {
		return err
	}
	server := m.server.Load()
	address := "https://" + node.Address(topology.EtcdPeers)
	var successor uint64
	forgotten := false
	for _, member := range server.Cluster().Members() {
		progress, leading := status.Progress[member.ID.String()]
		switch {
		case !leading:
			return errors.New("this member no longer leads")
		case slices.Contains(member.PeerURLs, address):
			acknowledged := gate.Position{Term: status.Term, Index: progress.Match}
			forgotten = progress.Match > 0 && newcomer.Position.Compare(acknowledged) < 0
		case member.ID != server.MemberID():
			successor = uint64(member.ID)
		}
	}
	if !forgotten {
		return nil
	}
	// A Raft leader never sends again what a follower has acknowledged. A new leader starts afresh.
	slog.Warn("handing over the lead, because a member has lost entries", "member", newcomer.Name)
	return errors.Join(errors.New("ask the next leader"), server.MoveLeader(ctx, server.Lead(), successor))
}

type raftStatus struct {
	Term     uint64
	Progress map[string]struct{ Match uint64 }
}

// readRaftStatus uses the one place where etcd shows what each follower has acknowledged.
func readRaftStatus() (status raftStatus, err error) {
	err = json.Unmarshal([]byte(expvar.Get("raft.status").String()), &status)
	return status, err
}
