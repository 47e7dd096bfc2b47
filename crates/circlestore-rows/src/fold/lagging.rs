//! Replaying a circle that is behind the store, while the store stays where it is.
//!
//! A circle **lags** while a load brings it level: it has just been joined, or the store has been
//! loaded ahead of it. The app never sees one, because that happens either inside one transaction or
//! in a staging copy.

use std::collections::BTreeMap;

use circlestore_protocol::{Audience, CircleId, Position};
use rusqlite::{Connection, OptionalExtension};

use super::{FoldInput, Folding, agenda::Agenda, confirmed::Confirmed};
use crate::{
    Error, Result, Verdicts,
    state::{
        conflicts::Origin,
        deletions,
        lost::Lost,
        position_at,
        reference_history::{self, ReferenceHistory},
        sql,
    },
};

/// The circles that the open transaction has replayed.
#[derive(Default)]
pub(crate) struct Replays(BTreeMap<CircleId, Replay>);

struct Replay {
    position: Position,
    agenda: Option<Agenda>,
}

impl Replays {
    pub(crate) fn start(&mut self, circle: CircleId, position: Position) {
        self.0.insert(
            circle,
            Replay {
                position,
                agenda: None,
            },
        );
    }

    pub(crate) fn forget(&mut self, circle: CircleId) {
        self.0.remove(&circle);
    }

    /// Whether the app would see a circle that is behind the store.
    pub(crate) fn any_lagging(&self) -> bool {
        !self.0.is_empty()
    }

    pub(crate) fn save(&self, connection: &Connection) -> Result<()> {
        for (circle, replay) in &self.0 {
            let mut save =
                connection.prepare_cached("REPLACE INTO circlestore__lagging VALUES (?, ?)")?;
            save.execute((circle.to_string(), sql(replay.position)))?;
        }
        Ok(())
    }

    /// How far a lagging circle has come, or [`Position::START`].
    pub(crate) fn lagging_position(
        &self,
        connection: &Connection,
        circle: CircleId,
    ) -> Result<Position> {
        match self.0.get(&circle) {
            Some(replay) => Ok(replay.position),
            None => Ok(self.saved_position(connection, circle)?.unwrap_or_default()),
        }
    }

    /// The position of the circle that is furthest behind.
    pub(crate) fn earliest_replay(&self, connection: &Connection) -> Result<Option<Position>> {
        self.save(connection)?;
        let select = "SELECT position FROM circlestore__lagging ORDER BY position LIMIT 1";
        let saved = connection
            .query_row(select, [], |row| position_at(row, 0))
            .optional()?;
        Ok(self
            .0
            .values()
            .map(|replay| replay.position)
            .chain(saved)
            .min())
    }

    fn saved_position(
        &self,
        connection: &Connection,
        circle: CircleId,
    ) -> Result<Option<Position>> {
        let mut select = connection
            .prepare_cached("SELECT position FROM circlestore__lagging WHERE circle = ?")?;
        Ok(select
            .query_row([circle.to_string()], |row| position_at(row, 0))
            .optional()?)
    }
}

impl Folding<'_> {
    /// Notes that a circle is still at `position`, after a load of the store. [`fold_lagging`] and
    /// [`end_lag`] must bring it level before any database but a staging copy can commit.
    pub(crate) fn lag(&mut self, circle: CircleId, position: Position) -> Result<()> {
        if position < reference_history::reference_history_start(self.tables)? {
            return Err(Error::ReferenceHistoryPruned);
        }
        self.replays.start(circle, position);
        Ok(())
    }

    /// Reads the reference history for a replay from `position`, which its first write would
    /// otherwise do under the write lock. A transaction that only reads is enough.
    pub(crate) fn prepare_replay(&mut self, position: Position) -> Result<()> {
        self.lives.load_plan(self.tables, position)
    }

    /// Decides the circle's part of the write at `position`, as its readers did then. Other parts
    /// are ignored. The replay `is_prepared` if the reference history has not changed since the
    /// circle's last write was folded.
    pub(crate) fn fold_lagging(
        &mut self,
        circle: CircleId,
        position: Position,
        write: &FoldInput<'_>,
        is_prepared: bool,
    ) -> Result<Verdicts> {
        let (audience, mut verdicts) = (Audience::Circle(circle), Verdicts::default());
        let Some(part) = write.by_audience().remove(&audience) else {
            return Ok(verdicts);
        };
        if position
            <= self
                .replays
                .lagging_position(self.tables.connection(), circle)?
        {
            return Err(Error::Damaged("record of a lagging circle"));
        }
        let prepared = is_prepared.then(|| self.replays.0.remove(&circle));
        let mut replay = match prepared.flatten() {
            Some(replay) => replay,
            None => self.take_replay(circle, Position(position.0 - 1))?,
        };
        debug_assert!(self.lives.head() == ReferenceHistory(self.tables.connection()).head()?);
        self.follow_store(circle, &mut replay, Position(position.0 - 1))?;
        let mut deaths = Vec::new();
        if self.lives.deaths_after(replay.position).first() == Some(&position) {
            deaths = ReferenceHistory(self.tables.connection())
                .deaths_at(position)?
                .map(|(_, gone)| gone)
                .unwrap_or_default();
        }
        let store_loss = match write.is_spanning() {
            true => Lost(self.tables.connection()).find(
                Audience::Store,
                write.device,
                write.id,
                position..=position,
            )?,
            false => None,
        };
        let mut confirmed = self.behind(write.origin(position), write.is_spanning());
        confirmed.fold.writer = write.writer();
        let decided = confirmed.decide(write, audience, part, store_loss.is_some(), &deaths)?;
        let foreseen = decided.as_ref().map_or(&[][..], |merged| &merged.foreseen);
        replay
            .agenda
            .iter_mut()
            .for_each(|agenda| agenda.add(foreseen.iter().copied()));
        verdicts.0.insert(audience, decided.err());
        self.replays.0.insert(circle, Replay { position, ..replay });
        Ok(verdicts)
    }

    /// Takes a lagging circle, whose writes up to `position` have all been folded, through the
    /// store's deletes up to there. Its `digest` is then the one that it had at
    /// `position`. Tentative writes must be undone.
    pub(crate) fn advance_lagging(&mut self, circle: CircleId, position: Position) -> Result<()> {
        let mut replay = self.take_replay(circle, position)?;
        self.follow_store(circle, &mut replay, position)?;
        self.replays.0.insert(circle, replay);
        Ok(())
    }

    /// The same, where `position` is the store's. The circle is then level, and lags no more.
    pub(crate) fn end_lag(&mut self, circle: CircleId, position: Position) -> Result<()> {
        self.advance_lagging(circle, position)?;
        self.replays.forget(circle);
        let mut delete = self
            .tables
            .connection()
            .prepare_cached("DELETE FROM circlestore__lagging WHERE circle = ?")?;
        Ok(delete.execute([circle.to_string()]).map(drop)?)
    }

    /// Before its first write a circle has no rows for a death to reach, so it starts wherever it
    /// is wanted.
    fn take_replay(&mut self, circle: CircleId, start: Position) -> Result<Replay> {
        let replay = match self.replays.0.remove(&circle) {
            Some(replay) => replay,
            None => Replay {
                position: self
                    .replays
                    .saved_position(self.tables.connection(), circle)?
                    .unwrap_or(start),
                agenda: None,
            },
        };
        if replay.position < reference_history::reference_history_start(self.tables)? {
            return Err(Error::ReferenceHistoryPruned);
        }
        self.prepare_replay(replay.position)?;
        Ok(replay)
    }

    /// Follows the store's deaths, undos and migrations, in their order.
    fn follow_store(
        &mut self,
        circle: CircleId,
        replay: &mut Replay,
        until: Position,
    ) -> Result<()> {
        for migration in self
            .tables
            .catalog()
            .schema()
            .migrations_between(replay.position, until)
        {
            self.follow_writes(circle, replay, Position(migration.0 - 1))?;
            self.follow_migration(circle, migration, true)?;
            // The circle's rows may now be in other tables, and have other references.
            (replay.agenda, replay.position) = (None, migration);
        }
        self.follow_writes(circle, replay, until)
    }

    fn follow_writes(
        &mut self,
        circle: CircleId,
        replay: &mut Replay,
        until: Position,
    ) -> Result<()> {
        while let Some(position) = (self.lives.next_undo(replay.position)).filter(|&it| it <= until)
        {
            self.follow_deaths(circle, replay, position)?;
            let connection = self.tables.connection();
            let (undo, delete) = (ReferenceHistory(connection).undo_at(position)?)
                .ok_or(Error::Damaged("reference_history"))?;
            if deletions::has_reached(connection, circle.into(), delete.write)? {
                self.behind(undo, false).return_to(circle.into(), delete)?;
                // The rows that are back reference values whose deaths it does not have.
                replay.agenda = None;
            }
        }
        self.follow_deaths(circle, replay, until)
    }

    fn follow_deaths(
        &mut self,
        circle: CircleId,
        replay: &mut Replay,
        until: Position,
    ) -> Result<()> {
        let mut agenda = replay
            .agenda
            .take()
            .filter(|agenda| agenda.is_current(&*self.lives));
        let reached = until.max(replay.position);
        if self
            .lives
            .deaths_after(replay.position)
            .first()
            .is_some_and(|&first| first <= until)
        {
            let tables = self.tables.at(replay.position);
            let draw_up = || Agenda::new(tables, &*self.lives, circle, replay.position);
            let agenda = agenda
                .take()
                .map_or_else(draw_up, Ok)
                .map(|current| agenda.insert(current))?;
            while let Some(next) = agenda
                .next(&*self.lives, replay.position)
                .filter(|&next| next <= until)
            {
                let (origin, gone) = ReferenceHistory(self.tables.connection())
                    .deaths_at(next)?
                    .ok_or(Error::Damaged("reference_history"))?;
                let retired_at = ReferenceHistory(self.tables.connection()).retired_at(next)?;
                let mut behind = self.behind(origin, false);
                behind.fold.retired_at = retired_at;
                behind.follow(circle.into(), &gone, Vec::new())?;
                replay.position = next;
            }
        }
        (replay.agenda, replay.position) = (agenda, reached);
        Ok(())
    }

    fn behind(&mut self, origin: Origin, spanning: bool) -> Confirmed<'_> {
        self.confirmed(origin, spanning, true)
    }
}
