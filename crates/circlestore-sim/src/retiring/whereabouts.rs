//! Every row that was ever saved and not deleted is live, a conflict, or in exactly one archive, which all its readers can open
//! and nobody else. This goes only by what apps can see.

use std::collections::BTreeSet;

use circlestore::{Audience, FileReference, ItemState, TimeRange, Value};

use super::{ADMIN, Made, PLAYERS, Story, TABLES};
use crate::{
    stage::circles_of,
    violation::{Checked, ensure, violation},
};

/// A row or a change, as one player finds it.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Found {
    audience: String,
    id: usize,
    /// `live`, `retired`, or the name of a conflict.
    place: String,
    is_a_row: bool,
    tag: String,
}

impl Story {
    /// If the rounds `have_ended`, no row that is due may be left.
    pub(super) fn check(&mut self, have_ended: bool) -> Checked {
        let audiences = |player| Checked::Ok(self.stage.device(player).status()?.audiences);
        let audiences = (0..PLAYERS).map(audiences).collect::<Checked<Vec<_>>>()?;
        for (player, own) in audiences.iter().enumerate() {
            for (audience, status) in own {
                ensure!(
                    audiences[ADMIN][audience].digest == status.digest,
                    Agreement,
                    "r{player} has another digest of {audience}"
                );
            }
        }
        let mut views = Vec::new();
        for player in 0..PLAYERS {
            // No other device may be needed to read an archive.
            (0..PLAYERS).for_each(|it| self.stage.set_online(it, it == player));
            views.push(self.view_of(player)?);
            self.check_is_refused(player)?;
        }
        (0..PLAYERS).for_each(|it| self.stage.set_online(it, true));
        let all = &views[ADMIN];
        for (player, view) in views.iter().enumerate() {
            let own = &audiences[player];
            let is_hers = |it: &&Found| {
                own.keys()
                    .any(|audience| audience.to_string() == it.audience)
            };
            ensure!(
                all.iter().filter(is_hers).eq(view),
                Agreement,
                "r{player} finds {view:?}, and r0 {all:?}"
            );
        }
        (0..self.rows.len()).try_for_each(|id| self.check_row(id, all, have_ended))?;

        let count = |sql: &str, path| {
            let found = self.stage.device(ADMIN).query(sql, &[])?.rows;
            found.iter().for_each(|_| self.stage.diary.count(path));
            Checked::Ok(())
        };
        count(
            "SELECT 1 FROM circlestore_archives WHERE author <> checked_by",
            "archives: another user has checked one",
        )?;
        count(
            "SELECT 1 FROM circlestore_deletions WHERE change = 'retired'",
            "archives: a circle's row has gone with the store's",
        )
    }

    fn has_applied(&self, (player, write): Made) -> Checked<bool> {
        Ok(self
            .stage
            .device(player)
            .outbox_item(write)?
            .is_some_and(|it| it.state == ItemState::Applied))
    }

    fn check_row(&self, id: usize, all: &[Found], have_ended: bool) -> Checked {
        let (row, found) = (
            &self.rows[id],
            Vec::from_iter(all.iter().filter(|it| it.id == id)),
        );
        let copies = Vec::from_iter(found.iter().filter(|it| it.is_a_row));
        // Two circles may resume from different devices, and then only one of them has the move.
        let may_be_in_two = row.is_moved
            && self.has_lost_the_relay
            && copies.len() == 2
            && copies[0].audience != copies[1].audience;
        ensure!(
            copies.len() <= 1 || may_be_in_two,
            Order,
            "row {id} is in several places: {found:?}"
        );
        let may_be_deleted = self.deletes.contains_key(&id)
            || row.table == "item" && row.parent.is_some_and(|it| self.deletes.contains_key(&it));
        if may_be_deleted {
            return Ok(());
        }
        ensure!(
            !copies.is_empty() || !self.has_applied(row.insert)?,
            Saved,
            "row {id} of {} is nowhere",
            row.table
        );
        if let Some(edit) = row.edit
            && self.has_applied(edit)?
        {
            let kept = found.iter().find(|it| it.tag == format!("edit {id}."));
            let kept = kept
                .ok_or_else(|| violation!(Saved, "the edit of row {id} is nowhere: {found:?}"))?;
            if !kept.is_a_row && copies.iter().any(|it| it.place == "retired") {
                self.stage
                    .diary
                    .count("archives: a late edit is a conflict");
            }
        }
        let (is_in, has_a_keep) = (
            |place| copies.iter().any(|it| it.place == place),
            !matches!(row.table, "item" | "bill"),
        );
        ensure!(
            !is_in("retired") || row.table == "item" || has_a_keep && row.is_old,
            Agreement,
            "row {id} is retired and was not due"
        );
        ensure!(
            !(have_ended && has_a_keep && row.is_old && is_in("live")),
            Liveness,
            "row {id} of {} is due and stays",
            row.table
        );
        Ok(())
    }

    fn view_of(&mut self, player: usize) -> Checked<Vec<Found>> {
        let device = self.stage.device(player);
        let rows_as = |place: &str| {
            let select = |table| {
                let audience = if matches!(table, "note" | "memo") {
                    "circle"
                } else {
                    "'store'"
                };
                format!("SELECT {audience}, id, '{place}', TRUE, tag FROM {table}")
            };
            TABLES.map(select).join(" UNION ALL ")
        };
        let conflicts = "SELECT audience, content ->> 'id', error, error = 'ParentDeleted', content ->> 'tag' FROM circlestore_conflicts";
        let mut rows = device
            .query(&format!("{} UNION ALL {conflicts}", rows_as("live")), &[])?
            .rows;
        let always = TimeRange::between(None, None).map_err(circlestore::Error::from)?;
        let retired = self.finish(&mut device.start_archive_query(
            &rows_as("retired"),
            &[],
            None,
            always,
        )?)?;
        rows.extend(
            retired
                .map_err(|error| violation!(Saved, "r{player} cannot read an archive: {error}"))?
                .rows,
        );
        let found = |row: Vec<Value>| {
            let text = |index: usize| row[index].as_text().unwrap_or_default().to_owned();
            let Value::Integer(id) = row[1] else {
                return None;
            };
            Some(Found {
                audience: text(0),
                id: id as usize,
                place: text(2),
                is_a_row: row[3] == Value::Integer(1),
                tag: text(4),
            })
        };
        let mut found = Vec::from_iter(rows.into_iter().filter_map(found));
        found.sort();
        Ok(found)
    }

    /// Even with its reference, somebody who has never been in a circle gets nothing of its archive.
    fn check_is_refused(&mut self, player: usize) -> Checked {
        let (device, select) = (
            self.stage.device(player),
            "SELECT file FROM circlestore_archives WHERE audience = ? LIMIT 1",
        );
        let strange = BTreeSet::from_iter(
            self.circles
                .iter()
                .copied()
                .filter(|it| !self.insiders.contains(&(player, *it))),
        );
        ensure!(
            strange.is_disjoint(&circles_of(&device)?),
            Secrecy,
            "r{player} has a strange circle"
        );
        for circle in strange {
            for file in self
                .stage
                .device(ADMIN)
                .query(select, &[Audience::from(circle).to_string().into()])?
                .rows
                .concat()
            {
                let file: FileReference = file
                    .as_text()
                    .unwrap_or_default()
                    .parse()
                    .map_err(circlestore::Error::from)?;
                let mut fetch = device.fetch_file(&file, ..)?;
                self.stage.settle()?;
                ensure!(
                    fetch.missing_bytes().is_err(),
                    Secrecy,
                    "r{player} is not refused an archive of {circle}"
                );
                self.stage
                    .diary
                    .count("archives: an outsider is refused a file");
            }
        }
        Ok(())
    }
}
