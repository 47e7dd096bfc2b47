package gate

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// A Raft term belongs to its leader from the election on, because the voters write it down. PostgreSQL's standbys
// learn of a new timeline only after it has begun. If its primary is lost in between, the other two go on without it,
// on the old timeline or on another with the same number. A later term then proves nothing. So a node notes where it is
// before it is promoted, and keeps that note until it has committed a write.

func (d *Disk) promotionFile() string { return filepath.Join(d.Dir, "unconfirmed-promotion") }

// NotePromotion must come before a promotion. An earlier one that is still unconfirmed stays noted.
func (d *Disk) NotePromotion(at Position) error {
	if !d.PromotedAt(at).IsBlank() {
		return nil
	}
	content, err := json.Marshal(at)
	if err != nil {
		return err
	}
	return errors.Join(renameio.WriteFile(d.promotionFile(), content, 0o600), d.Sync())
}

// PromotedAt is where an unconfirmed promotion led to the term that the node is in now. It is blank if none did.
func (d *Disk) PromotedAt(now Position) (at Position) {
	content, _ := os.ReadFile(d.promotionFile())
	if json.Unmarshal(content, &at) != nil || at.Term >= now.Term {
		return Position{}
	}
	return at
}

// HasPromotionNote tells whether a promotion is unconfirmed, or about to happen.
func (d *Disk) HasPromotionNote() bool {
	_, err := os.Stat(d.promotionFile())
	return err == nil
}

// ForgetPromotion deletes the note.
func (d *Disk) ForgetPromotion() error {
	if !d.HasPromotionNote() {
		return nil
	}
	return errors.Join(os.Remove(d.promotionFile()), d.Sync())
}

// Sync makes the names of the folder's files durable.
func (d *Disk) Sync() error {
	dir, err := os.Open(d.Dir)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// IsSuperseded tells whether the other two may have gone on without a node whose promotion is unconfirmed, so that it
// must give up its log. That loses nothing: neither of them is empty, and every commit is on one of their disks too.
func IsSuperseded(self Report, peers []Report) bool {
	if self.PromotedAt.IsBlank() || peers[0].Position.IsBlank() || peers[1].Position.IsBlank() {
		return false
	}
	for i, peer := range peers {
		isInSameTerm, third := peer.Position.Term == self.Position.Term, peers[1-i]
		switch {
		case isInSameTerm && !peer.PromotedAt.IsBlank():
			// Two timelines have one number. The one that forked later has all that was committed before either.
			return cmp.Or(peer.PromotedAt.Compare(self.PromotedAt), cmp.Compare(self.Name, peer.Name)) > 0
		case isInSameTerm && third.Position.Term < self.Position.Term:
			// Only from this node can it have that timeline.
			return false
		}
	}
	// A commit without this node takes both of the others past the fork.
	return peers[0].Position.Compare(self.PromotedAt) > 0 && peers[1].Position.Compare(self.PromotedAt) > 0
}
