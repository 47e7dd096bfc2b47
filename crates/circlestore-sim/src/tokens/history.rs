//! The confirmed rows after each write, from the change feed of a device that reads every audience.

use std::collections::{BTreeMap, BTreeSet};

use circlestore::{Audience, Device, FeedBatch, FeedCursor, FeedKind, FeedQuery, Value, WriteId};

use super::{
    intent::Intent,
    rows::{Row, Rows, Token},
    tables::{COLUMNS, Table},
};
use crate::{
    catalog::select,
    diary::Diary,
    violation::{Checked, ensure, violation},
};

/// What the conflicts have had of one write.
#[derive(Debug, Default)]
pub struct Kept {
    pub position: u64,
    pub errors: BTreeSet<String>,
    pub contents: BTreeSet<String>,
}

impl Kept {
    pub fn has(&self, text: &str) -> bool {
        let quoted = format!("\"{text}\"");
        self.contents.iter().any(|it| it.contains(&quoted))
    }
}

#[derive(Default)]
pub struct History {
    /// The rows after each position that changed any.
    states: BTreeMap<u64, Rows>,
    /// The rows of the last batch.
    rows: Vec<Row>,
    cursor: Option<FeedCursor>,
    /// How far the feed has come.
    pub position: u64,
    /// The feed has skipped writes before this position, since the relay had trimmed them.
    pub known_from: u64,
    /// Where each write that changed rows did so.
    pub applied: BTreeMap<WriteId, u64>,
    pub kept: BTreeMap<WriteId, Kept>,
}

impl History {
    pub fn at(&self, position: u64) -> &Rows {
        static NONE: Rows = Rows(BTreeMap::new());
        let latest = self.states.range(..=position).next_back();
        latest.map_or(&NONE, |it| it.1)
    }

    /// The rows at a position, and after each later change.
    pub fn since(&self, position: u64) -> impl Iterator<Item = &Rows> {
        let later = self.states.range(position + 1..).map(|it| it.1);
        [self.at(position)].into_iter().chain(later)
    }

    /// Reads on, and holds each write's effect against its intent. A migration's is under `None`.
    pub fn follow(
        &mut self,
        (device, diary): (&Device, &Diary),
        tables: &[Table],
        intents: &BTreeMap<Option<WriteId>, Intent>,
    ) -> Checked {
        let (mut has_more, mut set_aside) = (true, Vec::new());
        while has_more {
            let query = FeedQuery {
                after: self.cursor,
                limit: None,
            };
            let page = device.feed("tokens", query)?;
            for batch in page.batches {
                let (kind, position) = (batch.kind, batch.position.0);
                self.take(batch, tables);
                let write = match kind {
                    FeedKind::Write { id, .. } => Some(id),
                    FeedKind::Schema => None,
                    _ => {
                        self.known_from = position;
                        self.states.insert(position, Rows::of(self.rows.clone())?);
                        continue;
                    }
                };
                let name = write.map_or_else(|| "a migration".into(), |it| it.to_string());
                let name = format!("{name} at {position}");
                let (before, after) = (self.at(position), Rows::of(self.rows.clone())?);
                diary.note(|| format!("{name} leaves {}", summary(&after)));
                let intent = intents.get(&write);
                let intent = intent.ok_or_else(|| violation!(Agreement, "nobody made {name}"))?;
                after.check_stamps(tables, &name)?;
                intent.check_effect(tables, &name, before, &after)?;
                if let Some(id) = write {
                    let unseen = taken_from_circles(intent, tables, before, &after);
                    set_aside.extend(unseen.into_iter().map(|token| (id, token)));
                    self.applied.insert(id, position);
                }
                self.states.insert(position, after);
            }
            has_more = page.more;
            if !page.loading.is_empty() {
                return self.note_conflicts(device);
            }
        }
        self.position = device.status()?.position.0;
        self.note_conflicts(device)?;
        for (id, token) in set_aside {
            diary.count("tokens: circle's row set aside");
            ensure!(
                self.kept.get(&id).is_some_and(|it| it.has(&token)),
                Saved,
                "{id} takes {token} from a circle, and no conflict has it"
            );
        }
        Ok(())
    }

    fn take(&mut self, batch: FeedBatch, tables: &[Table]) {
        if let FeedKind::Replace { audience, .. } | FeedKind::Hidden(audience) = batch.kind {
            self.rows.retain(|it| it.place.audience != audience);
        }
        for change in batch.changes {
            let Some(table) = tables.iter().position(|it| it.name == change.table.name) else {
                continue;
            };
            let row_of = |values: Vec<Value>| {
                let cell = |name| {
                    let place = change.table.columns.iter().position(|it| it.name == name);
                    place.map(|it| values[it].clone()).unwrap_or_default()
                };
                Row::new(tables, table, change.audience, &COLUMNS.map(cell))
            };
            if let Some(before) = change.before.map(row_of) {
                self.rows.retain(|it| *it != before);
            }
            self.rows.extend(change.after.map(row_of));
        }
        self.cursor = Some(batch.cursor);
    }

    fn note_conflicts(&mut self, device: &Device) -> Checked {
        let sql = "SELECT write, position, error, content FROM circlestore_conflicts";
        for [write, position, error, content] in select(device, sql, &[])? {
            if let Ok(write) = write.parse() {
                let kept = self.kept.entry(write).or_default();
                kept.position = position.parse().unwrap_or_default();
                kept.errors.insert(error);
                kept.contents.insert(content);
            }
        }
        Ok(())
    }
}

/// The circles' rows that have gone for no other reason than a delete in the store.
fn taken_from_circles(
    intent: &Intent,
    tables: &[Table],
    before: &Rows,
    after: &Rows,
) -> Vec<Token> {
    let in_circles = |token: &Token| {
        (before.0.get(token)).is_some_and(|it| it.place.audience != Audience::Store)
    };
    let named = intent.deletes.iter().filter(|it| in_circles(it)).cloned();
    let named = before.with_descendants(tables, named.collect());
    let taken = |it: &&Token| in_circles(it) && !after.has(it) && !named.contains(*it);
    before.0.keys().filter(taken).cloned().collect()
}

pub fn summary(rows: &Rows) -> String {
    let describe = |row: &Row| {
        let parent = row.parent().map_or_else(String::new, |it| format!("^{it}"));
        format!("{}={}{parent}", row.token, row.place.spelling)
    };
    Vec::from_iter(rows.0.values().map(describe)).join(" ")
}
