package postgres

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"circlestore/deploy/gate"
	"circlestore/deploy/topology"
)

// AwaitWitness is Patroni's last step before it promotes a standby, and an error cancels the promotion.
//
// Patroni compares the logs of whichever nodes it can reach, which may be none. Every commit is on two
// of the three disks, so this node has them all once one other node has stopped taking WAL from the
// old primary and is not ahead. That also leaves the old primary, if it lives, nobody to commit with.
func AwaitWitness(ctx context.Context, identity *topology.Identity, self topology.Node) error {
	gates := gate.NewClient(identity)
	for {
		peers := gates.Reports(ctx, identity.Peers(self))
		own := gates.Reports(ctx, []topology.Node{self})[0]
		if witnessed, err := judge(own, peers); witnessed || err != nil {
			slog.Info("asked for a witness", "granted", witnessed, "own", own, "peers", peers)
			return err
		}
		if err := gate.Sleep(ctx, 200*time.Millisecond); err != nil {
			return err
		}
	}
}

func judge(own gate.Report, peers []gate.Report) (witnessed bool, err error) {
	if !isExact(own) {
		return false, nil
	}
	for _, peer := range peers {
		switch {
		case !isExact(peer):
		case peer.Position.Compare(own.Position) > 0:
			err = fmt.Errorf("%s is at %s, ahead of this node at %s", peer.Name, peer.Position, own.Position)
		case peer.Leader == own.Name:
			return true, nil
		}
	}
	return own.Alone && err == nil, err
}

func isExact(report gate.Report) bool {
	return report.State.IsRunning() && !report.Position.IsBlank() && !report.Replaying
}
