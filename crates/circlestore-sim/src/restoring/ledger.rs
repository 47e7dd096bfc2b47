//! What was written, and what a device shows of it through SQL.
//!
//! Each write inserts a note with its own number in each of its audiences. So its fate there can be read off: the
//! note is a row, a conflict, a voided row, or nowhere.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
};

use circlestore::{
    Audience, AudienceState, Device, DeviceId, ItemState, OutboxItem, Position, UserId, Value,
    WriteId,
};

use crate::violation::{Checked, ensure};

pub const SCHEMA: &str = "
    CREATE TABLE note (audience TEXT NOT NULL REFERENCES circlestore_audiences, id INTEGER NOT NULL,
        PRIMARY KEY (audience, id));
    CREATE TABLE claim (audience TEXT NOT NULL REFERENCES circlestore_audiences, id INTEGER NOT NULL, note INTEGER,
        PRIMARY KEY (audience, id));
    CREATE TABLE parent (id TEXT PRIMARY KEY);
    CREATE TABLE child (audience TEXT NOT NULL REFERENCES circlestore_circles, id INTEGER NOT NULL,
        parent TEXT NOT NULL REFERENCES parent ON DELETE CASCADE, PRIMARY KEY (audience, id));";

pub struct Written {
    pub id: WriteId,
    pub player: usize,
    pub audiences: Vec<Audience>,
    /// The column that a migration has added, if its notes have their number there.
    pub column: Option<String>,
    /// Where its author stood when she was last seen to have its verdict.
    pub decided_by: Cell<Option<Position>>,
}

/// A write's number, and one of its audiences.
pub type Note = (usize, Audience);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Applied,
    Lost,
}

/// What one device shows.
#[derive(Default)]
pub struct View {
    pub ready: BTreeSet<Audience>,
    /// Without its own writes that are undecided.
    pub verdicts: BTreeMap<Note, Verdict>,
    pub listed: BTreeSet<Note>,
    pub roles: BTreeMap<(Audience, UserId), String>,
}

impl View {
    pub fn of(name: usize, device: &Device, writes: &[Written]) -> Checked<Self> {
        let audiences = device.status()?.audiences.into_iter();
        let ready = audiences.filter(|(_, it)| it.state == AudienceState::Ready);
        let mut view = Self {
            ready: ready.map(|(audience, _)| audience).collect(),
            listed: notes_in(device, "circlestore_voided_rows")?
                .into_iter()
                .collect(),
            ..Self::default()
        };
        if !view.ready.contains(&Audience::Store) {
            view.ready.clear();
            return Ok(view);
        }
        for row in device
            .query("SELECT audience, user, role FROM circlestore_members", &[])?
            .rows
        {
            view.roles
                .insert((parsed(&row[0]), parsed(&row[1])), parsed(&row[2]));
        }
        let applied = notes(device, "SELECT id, audience FROM note")?;
        let lost = notes_in(device, "circlestore_conflicts")?;
        let shown = (applied.into_iter().map(|it| (it, Verdict::Applied)))
            .chain(lost.into_iter().map(|it| (it, Verdict::Lost)));
        let position = Some(device.status()?.position);
        let sql = "SELECT 1 FROM circlestore_restart WHERE reason = 'admin'";
        let is_stopped = !device.query(sql, &[])?.rows.is_empty();
        for (note, verdict) in shown {
            let write = &writes[note.0];
            // An item that has ended without a verdict is no longer shown on top of the confirmed rows.
            let item = device.outbox_item(write.id)?;
            let open = item.filter(|it| it.error.as_deref() != Some(OutboxItem::NO_VERDICT));
            match open.map(|it| it.state) {
                // A stop changes what the outbox shows, and none of the rows.
                Some(ItemState::Pending) if is_stopped && write.decided_by.get() == position => {}
                Some(ItemState::Pending | ItemState::Saved) => {
                    write.decided_by.set(None);
                    continue;
                }
                Some(_) => write.decided_by.set(position),
                None => {}
            }
            let earlier = view.verdicts.insert(note, verdict);
            ensure!(
                earlier.is_none(),
                Order,
                "r{name} has note {note:?} twice: {earlier:?} and {verdict:?}"
            );
        }
        Ok(view)
    }

    pub fn has(&self, note: &Note) -> bool {
        self.verdicts.contains_key(note) || self.listed.contains(note)
    }

    /// Whether it shows the user as one who decides the audience's members.
    pub fn is_run_by(&self, audience: Audience, user: UserId) -> bool {
        let role = self.roles.get(&(audience, user));
        role.is_some_and(|it| it == "admin" || it == "manager")
    }

    pub fn members(&self, audience: Audience) -> Vec<UserId> {
        let places = self.roles.keys().filter(|it| it.0 == audience);
        places.map(|it| it.1).collect()
    }
}

/// Checks that no value has landed in another migration's column, and that no child has outlived its parent.
pub fn check_rows(name: usize, device: &Device, writes: &[Written]) -> Checked {
    let notes = device.query("SELECT * FROM note", &[])?;
    for row in &notes.rows {
        let number = integer(&row[1]);
        for (column, value) in notes.columns.iter().zip(row).skip(2) {
            let is_its_own = writes[number].column.as_ref() == Some(column);
            let wanted = if is_its_own { &row[1] } else { &Value::Null };
            ensure!(
                value == wanted,
                Agreement,
                "r{name} has {value:?} in {column} of note {number}"
            );
        }
        let column = writes[number].column.as_ref();
        ensure!(
            column.is_none_or(|it| notes.columns.contains(it)),
            Agreement,
            "r{name} has note {number} without its migration"
        );
    }
    let orphans = "SELECT * FROM child WHERE parent NOT IN (SELECT id FROM parent)";
    let orphans = device.query(orphans, &[])?.rows;
    ensure!(
        orphans.is_empty(),
        Agreement,
        "r{name} has children with no parent: {orphans:?}"
    );
    let damaged = device.damaged_audiences()?;
    ensure!(
        damaged.is_empty(),
        Agreement,
        "the rows of r{name} do not match their digests in {damaged:?}"
    );
    Ok(())
}

/// The audiences that a device is in doubt about, each with its newcomers.
pub fn doubts(device: &Device) -> Checked<BTreeMap<Audience, Vec<UserId>>> {
    let mut doubts = BTreeMap::<_, Vec<_>>::new();
    let sql = "SELECT audience, user FROM circlestore_restart WHERE reason = 'doubt'";
    for row in device.query(sql, &[])?.rows {
        let newcomer = (row[1] != Value::Null).then(|| parsed::<UserId>(&row[1]));
        doubts.entry(parsed(&row[0])).or_default().extend(newcomer);
    }
    Ok(doubts)
}

/// The audiences that the relay holds until someone confirms their members.
pub fn unconfirmed(device: &Device) -> Checked<Vec<Audience>> {
    let sql = "SELECT DISTINCT audience FROM circlestore_restart WHERE reason = 'confirmation'";
    Ok(device
        .query(sql, &[])?
        .rows
        .iter()
        .map(|it| parsed(&it[0]))
        .collect())
}

/// The devices that one names with this reason for which something waits, each with its audience.
pub fn named_for(device: &Device, reason: &str) -> Checked<Vec<(Audience, DeviceId)>> {
    let sql =
        "SELECT audience, device FROM circlestore_restart WHERE reason = ? AND device NOT NULL";
    let rows = device.query(sql, &[reason.into()])?.rows;
    Ok(rows
        .iter()
        .map(|it| (parsed(&it[0]), parsed(&it[1])))
        .collect())
}

/// The notes that a device has as rows or as conflicts, whatever its outbox says of them.
pub fn notes_held(device: &Device) -> Checked<Vec<Note>> {
    let applied = notes(device, "SELECT id, audience FROM note")?;
    Ok([applied, notes_in(device, "circlestore_conflicts")?].concat())
}

fn notes_in(device: &Device, table: &str) -> Checked<Vec<Note>> {
    notes(
        device,
        &format!("SELECT content ->> 'id', audience FROM {table} WHERE table_name = 'note'"),
    )
}

fn notes(device: &Device, sql: &str) -> Checked<Vec<Note>> {
    let rows = device.query(sql, &[])?.rows;
    Ok(rows
        .iter()
        .map(|it| (integer(&it[0]), parsed(&it[1])))
        .collect())
}

fn integer(value: &Value) -> usize {
    match value {
        Value::Integer(it) => *it as usize,
        other => panic!("{other:?} is no note's number"),
    }
}

fn parsed<T: std::str::FromStr>(value: &Value) -> T {
    let parsed = value.as_text().and_then(|it| it.parse().ok());
    parsed.unwrap_or_else(|| panic!("a system table has {value:?}"))
}
