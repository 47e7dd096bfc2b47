// Package gate holds a replica back at its start until starting cannot lose an acknowledged write.
//
// etcd and PostgreSQL both acknowledge a write once two of their three disks hold it, and both trust
// a restarted node to still hold what it acknowledged. A node cannot tell that its own disk is old, so
// it starts only when one of two things is shown:
//
//   - It is vouched for: the other two have just committed a write without it. Then each of them holds
//     every acknowledged write, and whatever this disk forgot cannot decide an election.
//   - It is first in line: at most one other node runs, all three have reported, and its log is the
//     best of those still waiting. Then the first two that run include the best log of the three, and
//     the third can only enter by being vouched for.
//
// Either way, any two running nodes hold every acknowledged write between them, provided that only one
// disk at a time is old, empty or damaged. Electing one of them is left to Raft and to Patroni.
package gate

import (
	"cmp"
	"fmt"
)

// obstacleToColdStart says why a waiting node is not first in line, or nothing if it is.
func obstacleToColdStart(self Report, peers []Report) string {
	running := 0
	for _, peer := range peers {
		switch {
		case peer.State.IsRunning() && peer.Position.IsBlank() && !self.PromotedAt.IsBlank():
			return fmt.Sprintf("%s has yet to say whether it went on without this node", peer.Name)
		case peer.State.IsRunning():
			running++
		case peer.State != Waiting:
			return fmt.Sprintf("%s is %s, and may hold writes that this disk lacks", peer.Name, peer.State)
		case !self.Position.IsBlank() && goesBefore(peer, self):
			return fmt.Sprintf("%s has as good a log or a better one, and starts first", peer.Name)
		}
	}
	switch {
	case running > 1:
		return "the other two nodes have not yet committed a write without this one"
	case self.Position.IsBlank():
		return "this disk is empty or damaged, so the other two must run first; a new cluster needs `found`"
	}
	return ""
}

func goesBefore(a, b Report) bool {
	return cmp.Or(a.Position.Compare(b.Position), cmp.Compare(b.Name, a.Name)) > 0
}
