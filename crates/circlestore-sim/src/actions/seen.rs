//! What an app sees inside its transaction, which the commit must bear out.

use std::collections::BTreeSet;

use circlestore::{Audience, Result, Transaction};

use crate::{
    catalog::{ModelCatalog, ModelRow, texts},
    violation::{Checked, ensure},
    world::World,
};

/// The keys that the workload chooses itself are below this.
const LEAST_MADE_KEY: i64 = 1000;

#[derive(Default)]
pub struct Seen {
    /// The rows after the latest statement.
    rows: BTreeSet<ModelRow>,
    /// Every form that a row has had, before or after any statement.
    all_forms: BTreeSet<ModelRow>,
    /// Whether one of the latest rows lacks its parent. The commit may then null its reference.
    has_dangling_row: bool,
    /// A statement that deleted a row, and left a child as it was.
    late_action: Option<String>,
    has_seen_an_action: bool,
    reaches: Vec<Reach>,
    /// The table and the key of each row that the library numbered.
    made_keys: Vec<(String, String)>,
}

impl Seen {
    /// Takes the rows from before the transaction.
    pub fn new(rows: BTreeSet<ModelRow>) -> Self {
        Self {
            all_forms: rows.clone(),
            rows,
            ..Self::default()
        }
    }

    /// The rows after the latest statement.
    pub fn rows(&self) -> &BTreeSet<ModelRow> {
        &self.rows
    }

    pub fn all_forms(&self) -> &BTreeSet<ModelRow> {
        &self.all_forms
    }

    /// How many references with a delete action lack their parent.
    pub fn awaiting(transaction: &mut Transaction<'_>, catalog: &ModelCatalog) -> Result<usize> {
        Ok(transaction
            .execute(&catalog.awaiting_actions, &[])?
            .rows
            .len())
    }

    /// Looks at the rows after a statement, given what was [`awaiting`](Self::awaiting) before it.
    pub fn note(
        &mut self,
        transaction: &mut Transaction<'_>,
        catalog: &ModelCatalog,
        (audience, sql): (Audience, &str),
        awaiting: usize,
    ) -> Result<()> {
        let rows = transaction
            .execute(&catalog.all_rows, &[])?
            .rows
            .into_iter();
        let before = std::mem::replace(
            &mut self.rows,
            rows.map(texts).map(ModelRow::from_texts).collect(),
        );
        self.all_forms
            .extend(self.rows.difference(&before).cloned());
        if audience == Audience::Store {
            let changed = || before.difference(&self.rows).cloned();
            self.reaches.push(Reach {
                reached: changed().filter(|it| it.audience != audience).collect(),
                removed: changed()
                    .filter(|it| it.audience == audience && with_key(&self.rows, it).is_none())
                    .collect(),
            });
        }
        let now_awaiting = Self::awaiting(transaction, catalog)?;
        self.has_dangling_row = now_awaiting > 0;
        if sql.starts_with("DELETE") {
            self.has_seen_an_action |= before.len() > self.rows.len() + 1;
            if now_awaiting > awaiting {
                self.late_action = Some(sql.to_owned());
            }
        }
        let is_made = |row: &&ModelRow| {
            row.id.parse().is_ok_and(|id: i64| id >= LEAST_MADE_KEY)
                && before.iter().all(|it| it.key() != row.key())
        };
        let made = self.rows.iter().filter(is_made);
        self.made_keys
            .extend(made.map(|row| (row.table.clone(), row.id.clone())));
        Ok(())
    }

    /// What a statement on the store did to a circle's row is taken back if the store's row is back. So
    /// each value that the transaction saw go must be one from just before such a statement.
    fn may_return_as(&self, row: &ModelRow) -> bool {
        let cells = |row: &ModelRow| {
            serde_json::from_str::<Vec<serde_json::Value>>(&row.values).unwrap_or_default()
        };
        let is_back = |parent: &ModelRow| with_key(&self.rows, parent).is_some();
        let undone = self
            .reaches
            .iter()
            .filter(|it| it.removed.iter().any(is_back));
        let earlier: Vec<_> = undone
            .filter_map(|it| with_key(&it.reached, row))
            .map(cells)
            .collect();
        // A row that returns still loses its reference to another parent that stays deleted.
        let removed = || self.reaches.iter().flat_map(|it| &it.removed);
        let is_gone = |key: &serde_json::Value| {
            let id = key.as_str().map_or(key.to_string(), |it| format!("'{it}'"));
            removed().any(|it| it.id == id && !is_back(it))
        };
        let seen = with_key(&self.rows, row).map(cells).unwrap_or_default();
        cells(row)
            .iter()
            .enumerate()
            .all(|(index, value)| match seen.get(index) {
                Some(seen) if seen == value => true,
                Some(seen) if !seen.is_null() => false,
                _ => (earlier.iter().filter_map(|it| it.get(index)))
                    .any(|was| was == value || (value.is_null() && is_gone(was))),
            })
    }

    /// Call it right after the commit.
    pub fn check(self, world: &mut World, phone: usize, catalog: &ModelCatalog) -> Checked {
        let (device, late) = (world.phones[phone].device(), &self.late_action);
        ensure!(
            late.is_none(),
            Order,
            "d{phone} still shows a child after {late:?}"
        );
        let (committed, user) = (catalog.rows_of(device)?, device.user()?);
        let has_returned =
            |row: &ModelRow| with_key(&committed, row).is_some_and(|it| self.may_return_as(it));
        ensure!(
            self.has_dangling_row || committed.symmetric_difference(&self.rows).all(has_returned),
            Order,
            "d{phone} commits other rows than its transaction saw: {:?}",
            committed.symmetric_difference(&self.rows)
        );
        if self.has_seen_an_action {
            world.diary.count("delete action seen in its transaction");
        }
        // A copy of a device has its number, until it has become a new one.
        for key in self.made_keys {
            let maker = *world.checker.made_keys.entry(key.clone()).or_insert(user);
            ensure!(
                maker == user,
                Outcome,
                "d{phone} makes {key:?}, as another user's device has"
            );
            world.diary.count("integer key made");
        }
        Ok(())
    }
}

/// A statement on the store that has removed or changed circles' rows.
struct Reach {
    /// Those rows, as they were just before.
    reached: Vec<ModelRow>,
    /// The store's rows that it has removed.
    removed: Vec<ModelRow>,
}

fn with_key<'a>(
    rows: impl IntoIterator<Item = &'a ModelRow>,
    like: &ModelRow,
) -> Option<&'a ModelRow> {
    rows.into_iter().find(|it| it.key() == like.key())
}
