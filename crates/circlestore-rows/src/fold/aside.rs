//! Replaying a circle that this device joined late, out of the app's sight, while the store stays where it is.

use std::collections::BTreeMap;

use circlestore_protocol::{Audience, CircleId, Position};
use rusqlite::{Connection, OptionalExtension};

use super::Write;
use crate::{
    Error, Result, Rows, Verdicts,
    state::{
        ledger::{Gone, Ledger},
        tables::{Place, in_audience},
    },
};

/// How far the open transaction has brought loading circles.
#[derive(Default)]
pub(crate) struct AsidePositions(BTreeMap<CircleId, Position>);

impl AsidePositions {
    pub(crate) fn forget(&mut self, circle: CircleId) {
        self.0.remove(&circle);
    }

    pub(crate) fn flush(&mut self, connection: &Connection) -> Result<()> {
        for (circle, position) in std::mem::take(&mut self.0) {
            let mut save = connection.prepare_cached("REPLACE INTO circlestore__aside VALUES (?, ?)")?;
            save.execute((circle.to_string(), position.0.cast_signed()))?;
        }
        Ok(())
    }
}

impl Rows {
    /// The position of the last write folded aside for this circle, or [`Position::START`].
    pub fn aside_position(&self, circle: CircleId) -> Result<Position> {
        if let Some(&position) = self.aside.0.get(&circle) {
            return Ok(position);
        }
        let mut select =
            self.connection.prepare_cached("SELECT position FROM circlestore__aside WHERE circle = ?")?;
        let stored: Option<i64> = select.query_row([circle.to_string()], |row| row.get(0)).optional()?;
        Ok(Position(stored.unwrap_or(0).cast_unsigned()))
    }

    /// Decides the circle's part of the write at `position`, as its readers did then. Other parts are ignored.
    ///
    /// The store must have been folded to `position` or beyond. **Tentative writes must be undone**, because
    /// a store value of which the ledger has no later news is looked up in the store's tables.
    pub fn fold_aside(
        &mut self,
        circle: CircleId,
        position: Position,
        write: &Write<'_>,
    ) -> Result<Verdicts> {
        let (audience, mut verdicts) = (Audience::Circle(circle), Verdicts::default());
        let Some(part) = write.by_audience().remove(&audience) else { return Ok(verdicts) };
        if position <= self.aside_position(circle)? {
            return Err(Error::Damaged("record of a loading circle"));
        }
        self.follow_deaths_aside(circle, Position(position.0 - 1))?;
        let deaths = self.deaths_at(position)?;
        let store_part_lost =
            Ledger(&self.connection).lost(Audience::Store, write.device, write.id, position..=position)?;
        let mut confirmed = self.confirmed(Place::Aside, write.origin(position), write.spanning);
        verdicts.0.insert(audience, confirmed.decide(write, audience, part, store_part_lost, &deaths)?.err());
        self.aside.0.insert(circle, position);
        Ok(verdicts)
    }

    /// Shows a circle whose every write up to `position`, the store's position, has been folded aside.
    /// Tentative writes must be undone.
    pub fn swap_in(&mut self, circle: CircleId, position: Position) -> Result<()> {
        self.follow_deaths_aside(circle, position)?;
        self.aside.forget(circle);
        let run = |sql: &str| self.tables(Place::Shown).execute(sql, std::iter::once(circle.to_string()));
        for table in self.catalog.schema.tables.iter().filter(|table| table.audience.is_some()) {
            let shown = self.catalog.statements(table.id, Place::Shown);
            let (name, columns, twin, in_circle) =
                (&shown.name, &shown.stored, table.aside_name(), in_audience(table));
            run(&format!(
                "INSERT OR ABORT INTO {name} ({columns}) SELECT {columns} FROM {twin} WHERE {in_circle}"
            ))?;
            run(&format!("DELETE FROM {twin} WHERE {in_circle}"))?;
        }
        run(
            "INSERT INTO circlestore_conflicts SELECT * FROM circlestore__aside_conflicts WHERE audience = ?",
        )?;
        run("DELETE FROM circlestore__aside_conflicts WHERE audience = ?")?;
        run("DELETE FROM circlestore__aside WHERE circle = ?")?;
        Ok(())
    }

    fn follow_deaths_aside(&mut self, circle: CircleId, until: Position) -> Result<()> {
        let mut reached = self.aside_position(circle)?;
        if reached == Position::START {
            // Before its first write a circle has no rows for a death to reach.
            return Ok(());
        }
        while let Some((origin, deaths)) = Ledger(&self.connection).next_deaths(reached, until)? {
            self.confirmed(Place::Aside, origin, false).follow(circle.into(), &deaths, Vec::new())?;
            reached = origin.position;
        }
        Ok(())
    }

    fn deaths_at(&self, position: Position) -> Result<Vec<Gone>> {
        let found = Ledger(&self.connection).next_deaths(Position(position.0 - 1), position)?;
        Ok(found.map(|(_, deaths)| deaths).unwrap_or_default())
    }
}
