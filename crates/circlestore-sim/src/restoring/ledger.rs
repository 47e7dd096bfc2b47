//! What was written and what must survive, and the checks against that.
//!
//! Each write adds one to a digit of its own in a sum, in each audience that it touches. So a digit of 0 is a
//! write that is missing, and one of 2 a write that has been applied twice.

use std::collections::{BTreeMap, BTreeSet};

use circlestore::{Audience, Device, DeviceId, UserId, Value, WriteId};
use circlestore_protocol::{Change, CircleChange, Entry, StoreChange};
use circlestore_relay::engine::Batch;

use crate::violation::{Checked, ensure};

pub const SCHEMA: &str = "
    CREATE TABLE counter (
        audience TEXT NOT NULL REFERENCES circlestore_audiences,
        id INTEGER NOT NULL,
        total INTEGER NOT NULL /* merge: sum */,
        PRIMARY KEY (audience, id));
    CREATE TABLE latest (id TEXT PRIMARY KEY, write INTEGER);
    CREATE TABLE note ( /* write: author(author) */
        audience TEXT NOT NULL REFERENCES circlestore_audiences,
        id INTEGER NOT NULL,
        author TEXT NOT NULL REFERENCES circlestore_users,
        PRIMARY KEY (audience, id));";
/// Each has two bits.
const DIGITS_A_ROW: usize = 30;
const ROWS: usize = 8;

pub struct LedgerWrite {
    pub id: WriteId,
    pub player: usize,
    pub user: UserId,
    pub audiences: Vec<Audience>,
    /// Whether it inserts a note too. One that does not could be applied twice without losing.
    pub has_note: bool,
}

/// Someone who was put out, and the devices that had seen that before a restore.
pub struct Removal {
    pub user: UserId,
    pub from: Audience,
    pub witnesses: BTreeSet<DeviceId>,
}

#[derive(Default)]
pub struct Ledger {
    pub writes: Vec<LedgerWrite>,
    /// The writes that an audience must have in the end, by their indexes.
    pub due: BTreeSet<(usize, Audience)>,
    pub removals: Vec<Removal>,
}

pub fn first_rows(audience: Audience) -> String {
    let rows: Vec<_> = (0..ROWS)
        .map(|id| format!("('{audience}', {id}, 0)"))
        .collect();
    format!("INSERT INTO counter VALUES {};", rows.join(", "))
}

impl Ledger {
    /// The statements of the next write, unless the sums have no digit left.
    pub fn next_write(
        &self,
        user: UserId,
        audiences: &[Audience],
        has_note: bool,
    ) -> Option<String> {
        let index = self.writes.len();
        let (row, unit) = (index / DIGITS_A_ROW, 1_i64 << (2 * (index % DIGITS_A_ROW)));
        let mut sql = String::new();
        for audience in audiences {
            sql += &format!(
                "UPDATE counter SET total = total + {unit} WHERE audience = '{audience}' AND id = {row};"
            );
            if has_note {
                sql += &format!(
                    "INSERT INTO note (audience, id, author) VALUES ('{audience}', {index}, '{user}');"
                );
            }
        }
        (row < ROWS).then_some(sql)
    }

    /// How often each write has been applied to an audience, as a device shows it.
    pub fn counts(&self, device: &Device, audience: Audience) -> Checked<Vec<i64>> {
        let sql = "SELECT total FROM counter WHERE audience = ? ORDER BY id";
        let totals = device
            .query(sql, &[audience.to_string().into()])?
            .rows
            .concat();
        let digit = |index: usize| match totals.get(index / DIGITS_A_ROW) {
            Some(Value::Integer(total)) => (total >> (2 * (index % DIGITS_A_ROW))) & 3,
            _ => 0,
        };
        Ok((0..self.writes.len()).map(digit).collect())
    }

    /// Checks the rows of a device that is current.
    pub fn check_rows(&self, name: usize, device: &Device, audience: Audience) -> Checked {
        let sql = "SELECT id, author FROM note WHERE audience = ?";
        let notes = device.query(sql, &[audience.to_string().into()])?.rows;
        let in_store = self.counts(device, Audience::Store)?;
        for (index, (count, write)) in self
            .counts(device, audience)?
            .into_iter()
            .zip(&self.writes)
            .enumerate()
        {
            let (id, by) = (write.id, write.player);
            ensure!(
                count <= 1,
                Order,
                "after a restore, r{name} has write {id} of r{by} {count} times in {audience}"
            );
            ensure!(
                count == 1 || !self.due.contains(&(index, audience)),
                Saved,
                "after a restore, r{name} lacks write {id} of r{by} in {audience}"
            );
            let note = vec![Value::Integer(index as i64), write.user.to_string().into()];
            ensure!(
                notes.contains(&note) == (count == 1 && write.has_note),
                Order,
                "after a restore, r{name} has a part of write {id} in {audience}, or has it under another name"
            );
            // The store's part can outlive a circle's, if no device that is left had that one.
            ensure!(
                count == 0
                    || in_store[index] == 1
                    || !write.audiences.contains(&Audience::Store)
                    || !self.due.contains(&(index, Audience::Store)),
                Order,
                "after a restore, r{name} has write {id} in {audience} and not in the store"
            );
        }
        Ok(())
    }

    /// Checks that no device which had seen a removal has sealed anything, in the log after `restored_at`,
    /// before that removal was in it again.
    pub fn check_removals(
        &self,
        log: &Batch,
        restored_at: usize,
        devices_of: &BTreeMap<UserId, DeviceId>,
    ) -> Checked {
        for Removal {
            user,
            from,
            witnesses,
        } in &self.removals
        {
            let puts_out = |entry: &Entry| match entry.roster().map(|it| (it.audience, &it.change))
            {
                Some((_, Change::Store(StoreChange::Revoke { users, devices }))) => {
                    users.contains(user) || devices.contains(&devices_of[user])
                }
                Some((audience, Change::Circle(CircleChange::Remove { users, .. }))) => {
                    audience == *from && users.contains(user)
                }
                _ => false,
            };
            let lets_in = |entry: &Entry| match entry.roster().map(|it| (it.audience, &it.change)) {
                Some((_, Change::Store(StoreChange::Join { keys, .. }))) => {
                    *from == Audience::Store && keys.id() == devices_of[user]
                }
                Some((audience, Change::Circle(CircleChange::Add { users, .. }))) => {
                    audience == *from && users.contains(user)
                }
                _ => false,
            };
            let mut is_in = false;
            for (index, entry) in log.iter().map(|it| &it.record.entry).enumerate() {
                is_in = (is_in || lets_in(entry)) && !puts_out(entry);
                let is_readable = entry
                    .write()
                    .is_some_and(|it| it.part(*from).is_some() || *from == Audience::Store);
                ensure!(
                    !(is_in
                        && is_readable
                        && index >= restored_at
                        && witnesses.contains(&entry.author)),
                    Secrecy,
                    "after a restore, {} seals a write at {} for {user}, whom it saw leave {from}",
                    entry.author,
                    index + 1
                );
            }
        }
        Ok(())
    }
}

/// Whether a device lists a user as a member of an audience.
pub fn lists(device: &Device, audience: Audience, user: UserId) -> Checked<bool> {
    let sql = "SELECT 1 FROM circlestore_members WHERE audience = ? AND user = ?";
    Ok(!device
        .query(sql, &[audience.to_string().into(), user.to_string().into()])?
        .rows
        .is_empty())
}
