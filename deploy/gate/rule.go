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

// Position is the end of a log: Raft's term and index, or PostgreSQL's timeline and WAL offset.
// The zero Position is a disk that holds nothing usable.
type Position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Compare orders logs so that the greater holds every acknowledged write of the lesser.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// IsBlank tells whether the disk is empty or damaged.
func (p Position) IsBlank() bool { return p == Position{} }

func (p Position) String() string { return fmt.Sprintf("%d/%d", p.Term, p.Index) }

// State is how far a node has come since its process started.
type State string

const (
	// Unreachable stands in for the report of a node that gave none.
	Unreachable State = "unreachable"
	// Inspecting nodes are reading or replacing their disk, and do not know their position.
	Inspecting State = "inspecting"
	// Waiting nodes are behind the gate. Their position cannot change.
	Waiting State = "waiting"
	// CatchingUp nodes have passed the gate.
	CatchingUp State = "catching-up"
	// Serving nodes have caught up since they passed it.
	Serving State = "serving"
)

// IsRunning tells whether the node takes part in replication.
func (s State) IsRunning() bool { return s == CatchingUp || s == Serving }

// Report is what a node says of itself.
type Report struct {
	Name  string `json:"name"`
	State State  `json:"state"`
	// Position is blank for a running node that cannot give it exactly.
	Position Position `json:"position"`
	// Leader is the node that this one replicates from, or its own name when it leads.
	Leader string `json:"leader,omitempty"`
	// Alone is set when an operator has said that this node holds the only copy left.
	Alone bool `json:"alone,omitempty"`
	// Obstacle tells an operator what the node is waiting for.
	Obstacle string `json:"obstacle,omitempty"`
}

// Leads tells whether the node is etcd's leader or PostgreSQL's primary.
func (r Report) Leads() bool { return r.Leader == r.Name }

// obstacleToColdStart says why a waiting node is not first in line, or nothing if it is.
func obstacleToColdStart(self Report, peers []Report) string {
	running := 0
	for _, peer := range peers {
		switch {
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

// AllServe fails unless the nodes of one kind have all caught up, and follow one of themselves.
func AllServe(reports []Report) error {
	for _, report := range reports {
		if report.State != Serving {
			return fmt.Errorf("%s is %s %s", report.Name, report.State, report.Obstacle)
		}
		if report.Leader == "" || report.Leader != reports[0].Leader {
			return fmt.Errorf("%s and its peers do not follow one leader", report.Name)
		}
	}
	return nil
}
