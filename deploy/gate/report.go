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

// Replication is an engine's own account. It is empty while a running engine does not answer.
type Replication struct {
	Position Position `json:"position"`
	// Replaying is set while the log may go further than Position.
	Replaying bool `json:"replaying,omitempty"`
	// KnownTerm is the latest timeline whose history PostgreSQL has, whether or not it has entered that.
	KnownTerm uint64 `json:"known_term,omitempty"`
	// Leader is the node that this one replicates from, or its own name when it leads.
	Leader string `json:"leader,omitempty"`
}

// Report is what a node says of itself.
type Report struct {
	Name  string `json:"name"`
	State State  `json:"state"`
	Replication
	// History is that of the node's log. Positions compare only within one.
	History History `json:"history,omitempty"`
	// PromotedAt is where the node's own promotion began its term, until it has committed a write in that term.
	PromotedAt Position `json:"promoted_at,omitzero"`
	// Alone is set when an operator has said that this node holds the only copy left.
	Alone bool `json:"alone,omitempty"`
	// Founding is set from an operator's order to found until the node first serves.
	Founding bool `json:"founding,omitempty"`
	// Obstacle tells an operator what the node is waiting for.
	Obstacle string `json:"obstacle,omitempty"`
}

// Leads tells whether the node is etcd's leader or PostgreSQL's primary.
func (r Report) Leads() bool { return r.Leader == r.Name }

// AllBlank fails unless each of the nodes waits with an empty disk, or has been told to found and has never served.
func AllBlank(reports []Report) error {
	for _, report := range reports {
		if !report.Founding && (report.State != Waiting || !report.Position.IsBlank()) {
			return fmt.Errorf("%s is %s at %s: founding needs every node waiting with an empty disk",
				report.Name, report.State, report.Position)
		}
	}
	return nil
}

// AllServe fails unless the nodes of one kind have all caught up, and follow one of themselves: only
// then may one of them be lost without stopping writes.
func AllServe(reports []Report) error {
	for _, report := range reports {
		if report.State != Serving {
			return fmt.Errorf("%s is %s %s", report.Name, report.State, report.Obstacle)
		}
		if report.Leader == "" || report.Leader != reports[0].Leader {
			return fmt.Errorf("%s and its peers do not follow one leader", report.Name)
		}
		if !report.PromotedAt.IsBlank() {
			return fmt.Errorf("%s has committed nothing since its promotion", report.Name)
		}
		// A deposed primary names the new one long before it has rewound to that one's history.
		if report.Position.Term != reports[0].Position.Term {
			return fmt.Errorf("%s and its peers are not all in the leader's term", report.Name)
		}
	}
	return nil
}
