//! Each device numbers its entries, so a relay can neither play one twice nor turn two around unnoticed.
//!
//! Every audience has its own [numbers](circlestore_protocol::Numbers), which its checkpoints carry. They stop a repeat,
//! by whatever route the audience came. Live writes are also held in order across audiences.
//!
//! A write that is signed again may get a higher number, and a relay can bring that about. Such a copy is known by its
//! id, whose [series](circlestore_protocol::WriteId::series) has already come that far.

use circlestore_protocol::{Audience, Denial, Kind, Position, VerifiedEntry, Write};

use super::{batch::Batch, body::Body};
use crate::{Result, Tampering};

impl Batch<'_> {
    /// Takes a write into an audience, unless that has had it, or a later one of its author's. Returns what to fold.
    ///
    /// A member can use an id twice with no relay's help, so a second copy accuses nobody: it only loses.
    pub fn count_write(
        &self,
        audience: Audience,
        position: Position,
        entry: &VerifiedEntry,
        body: Body,
    ) -> Result<Body> {
        let (rows, author) = (&self.database.rows, self.knowledge.rosters.enrolment(entry.author));
        in_order(rows.count_write(audience, author, entry.stamp.number, position)?, position)?;
        let Some(write) = entry.write().filter(|write| write.has_changes()) else { return Ok(body) };
        let is_new = rows.count_id(audience, author, entry.stamp.id, position)?;
        // A circle's part loses with the store's, and must not lose without it.
        let follows_store = write.in_store && audience != Audience::Store;
        Ok(if is_new || follows_store { body } else { Body::Malformed })
    }

    /// Checks that a live write is later than its author's last in the store, and than the last that was in circles alone.
    pub fn check_order(&self, position: Position, entry: &VerifiedEntry, write: &Write) -> Result<()> {
        let (database, row) = (&*self.database, (entry.author.0, entry.stamp.number.cast_signed()));
        let is_later = if write.in_store {
            let sql = "SELECT 1 FROM circlestore__authors WHERE device = ? AND number >= ?";
            database.select(sql, row, |_| Ok(()))?.is_empty()
        } else {
            let sql = "INSERT INTO circlestore__authors VALUES (?1, ?2) ON CONFLICT DO UPDATE SET number = ?2 WHERE number < ?2";
            let author = self.knowledge.rosters.enrolment(entry.author);
            database.rows.last_number(Audience::Store, author)? < entry.stamp.number
                && database.run(sql, row)? > 0
        };
        in_order(is_later, position)
    }

    /// Only the author of a write that is in the log twice knows that this is the relay's doing.
    pub fn check_own_is_new(&self, position: Position, entry: &VerifiedEntry, write: &Write) -> Result<()> {
        let (database, id) = (&*self.database, entry.stamp.id);
        let is_own = entry.author == self.identity.id() && write.kind == Kind::Changes;
        if !is_own || position <= database.progress.read_before || database.outbox.index_of(id).is_some() {
            return Ok(());
        }
        let sql = "SELECT 1 FROM circlestore__finished WHERE id = ?";
        in_order(database.select(sql, [id.to_string()], |_| Ok(()))?.is_empty(), position)
    }
}

fn in_order(is_later: bool, position: Position) -> Result<()> {
    if is_later { Ok(()) } else { Err(Tampering::Entry(position, Denial::OutOfOrder).into()) }
}
