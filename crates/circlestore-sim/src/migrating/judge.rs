//! Goes through the log, and checks the verdict that each write's author was given.
//!
//! It does not predict every verdict. It applies to the [model](super::model) the writes that were called
//! applied, wants a cause for each that lost, and knows the few that must lose.

use std::collections::BTreeSet;

use circlestore::{ItemState, OutboxItem, WriteId};

use super::{
    model::{Action, Change, Key, Model},
    shape::{Migration, Rule, Shape},
};
use crate::{
    diary::Diary,
    violation::{Checked, ensure},
};

/// A write or a migration that a device has queued.
pub struct Item {
    pub id: WriteId,
    pub player: usize,
    /// How far its device had read.
    pub read: u64,
    /// The shape that it was written for.
    pub shape: Shape,
    pub content: Content,
}

pub enum Content {
    Write(Vec<Change>),
    Migration(Migration),
}

/// A row that an applied write has changed.
struct Touch {
    position: u64,
    player: usize,
    key: Key,
    action: Action,
}

impl Touch {
    fn is_unseen_by(&self, item: &Item) -> bool {
        self.position > item.read && self.player != item.player
    }
}

pub struct Judge {
    pub model: Model,
    pub shape: Shape,
    diary: Diary,
    migrations: Vec<Migration>,
    touches: Vec<Touch>,
    /// The position and the player of each write that has lost.
    losses: BTreeSet<(u64, usize)>,
}

impl Judge {
    pub fn new(shape: Shape, diary: Diary) -> Self {
        let (model, migrations, touches, losses) = Default::default();
        Self {
            model,
            shape,
            diary,
            migrations,
            touches,
            losses,
        }
    }

    pub fn follow(&mut self, position: u64, item: &Item, outcome: &OutboxItem) -> Checked {
        let (id, error) = (item.id, outcome.error.as_deref().unwrap_or_default());
        self.diary
            .note(|| format!("{id} at {position} is {:?} {error}", outcome.state));
        ensure!(
            matches!(outcome.state, ItemState::Applied | ItemState::Lost),
            Outcome,
            "among migrations, {id} ends as {:?} {error}",
            outcome.state
        );
        let is_applied = outcome.state == ItemState::Applied;
        match &item.content {
            Content::Write(changes) if is_applied => self.apply(position, item, changes),
            Content::Write(changes) => self.lose(position, item, changes, error),
            Content::Migration(migration) => {
                let fits = item.shape == self.shape;
                ensure!(
                    if fits {
                        is_applied
                    } else {
                        error == "SchemaChanged"
                    },
                    Outcome,
                    "the migration {id} for shape {} meets shape {}, and is {:?} {error}",
                    item.shape.number,
                    self.shape.number,
                    outcome.state
                );
                if fits {
                    self.diary
                        .note(|| format!("it changes {}, to {:?}", migration.kind, migration.to));
                    self.diary.count(format!("migrating: {}", migration.kind));
                    self.shape = migration.to;
                    self.migrations.push(migration.clone());
                } else {
                    self.diary.count("migrating: a migration loses to another");
                }
                Ok(())
            }
        }
    }

    /// Whether the change sets a `first` column that another has set since its author read it.
    fn was_claimed_first(&self, item: &Item, change: &Change) -> bool {
        let sets_it = |it: &&Touch| {
            it.key == change.key && matches!(it.action, Action::ChangeAmount | Action::Insert(_))
        };
        matches!(change.action, Action::ChangeAmount)
            && item.shape.amount(change.key.table()).rule == Rule::First
            && (self.touches.iter().rfind(sets_it)).is_some_and(|it| it.is_unseen_by(item))
    }

    /// Whether the row with this key came to it unseen by the item's author. One write that deletes and inserts a key updates it.
    fn has_passed(&self, item: &Item, key: Key) -> bool {
        let own = Vec::from_iter(self.touches.iter().filter(|it| it.key == key));
        let mut writes = own.chunk_by(|one, other| one.position == other.position);
        let arrival = writes.rfind(|it| matches!(it[0].action, Action::Insert(_)));
        self.model.has(key) && arrival.is_some_and(|it| it[0].is_unseen_by(item))
    }

    fn apply(&mut self, position: u64, item: &Item, changes: &[Change]) -> Checked {
        let named = changes
            .iter()
            .flat_map(|it| it.parent().map(Key::Client).into_iter().chain([it.key]));
        let passed = BTreeSet::from_iter(named.filter(|it| self.has_passed(item, *it)));
        for change in changes {
            let (key, id) = (change.key, item.id);
            let first = changes.iter().find(|it| it.key == key).map(|it| it.action);
            if passed.contains(&key) && !matches!(first, Some(Action::Insert(_))) {
                self.diary
                    .count("migrating: a change misses a row that has taken its key");
                continue;
            }
            let is_orphaned = (change.parent()).is_some_and(|it| {
                passed.contains(&Key::Client(it)) && self.model.client_of(key) != Some(it)
            });
            let change = &if is_orphaned {
                change.without_its_parent()
            } else {
                *change
            };
            let is_beaten = match change.action {
                Action::Insert(_) => self.model.has(key),
                _ => self.was_claimed_first(item, change),
            };
            ensure!(
                !is_beaten,
                Outcome,
                "among migrations, {id} applies, and overwrites what another made of {key:?}"
            );
            let changed = self.model.apply(change, &item.shape);
            self.touches.extend(changed.into_iter().map(|key| Touch {
                position,
                player: item.player,
                key,
                action: change.action,
            }));
        }
        if item.shape != self.shape {
            self.diary.count("migrating: a late write applies");
        }
        Ok(())
    }

    fn lose(&mut self, position: u64, item: &Item, changes: &[Change], error: &str) -> Checked {
        let missed = self
            .migrations
            .iter()
            .filter(|it| it.to.number > item.shape.number);
        let is_moved = |change: &&Change| {
            matches!(change.action, Action::ChangeAmount | Action::Insert(_))
                && (missed.clone()).any(|it| it.moves_amounts == Some(change.key.table()))
        };
        let moved = Vec::from_iter(changes.iter().filter(is_moved).map(|it| it.key));
        let is_stopped = missed.clone().any(|migration| {
            changes
                .iter()
                .any(|it| migration.may_stop.contains(&it.key.table()))
        });
        let uses = |key: Key| {
            changes
                .iter()
                .any(|it| it.key == key || it.parent().map(Key::Client) == Some(key))
        };
        let is_beaten = (self.touches.iter()).any(|it| it.is_unseen_by(item) && uses(it.key));
        let follows_a_loss =
            (self.losses.iter()).any(|(at, player)| *at > item.read && *player == item.player);
        let is_retargeted =
            (missed.clone()).any(|it| it.to.referenced_key() != item.shape.referenced_key());
        let has_cause = match error {
            "SchemaChanged" => {
                let is_rival = |it: &Touch| it.is_unseen_by(item) && moved.contains(&it.key);
                // A write that must lose anyway is not shown, so its device has no rows to convert it from.
                let has_lost_a_claim = changes.iter().any(|it| self.was_claimed_first(item, it));
                let is_respelled = (missed.clone()).any(|it| {
                    it.to.spelling_of_references() != item.shape.spelling_of_references()
                });
                let has_deleted_a_parent = |it: &Touch| {
                    matches!(it.action, Action::Delete)
                        && it.position > item.read
                        && changes
                            .iter()
                            .any(|change| change.parent().map(Key::Client) == Some(it.key))
                };
                is_stopped
                    || is_respelled && self.touches.iter().any(has_deleted_a_parent)
                    || self.touches.iter().any(is_rival)
                    || !moved.is_empty() && (follows_a_loss || has_lost_a_claim)
            }
            // Its parent can no longer be told from another row. Each such migration may also stop it as `SchemaChanged`.
            "ParentMissing" if is_retargeted && changes.iter().any(|it| it.parent().is_some()) => {
                true
            }
            _ => is_beaten || follows_a_loss,
        };
        ensure!(
            has_cause,
            Outcome,
            "among migrations, {} loses as {error} with no cause, having missed {:?}",
            item.id,
            Vec::from_iter(missed.map(|it| it.kind))
        );
        if error == "SchemaChanged" {
            self.diary
                .count("migrating: a late write cannot be converted");
        }
        self.losses.insert((position, item.player));
        Ok(())
    }
}
