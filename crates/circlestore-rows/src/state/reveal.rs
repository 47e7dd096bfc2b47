//! Moving a loaded circle into the app's sight.

use circlestore_protocol::CircleId;

use super::tables::{Place, in_audience};
use crate::{Result, Rows};

impl Rows {
    /// One bounded step towards a short [`swap_in`](Self::swap_in). True when there is nothing left to prepare.
    pub fn prepare_swap(&mut self, _circle: CircleId) -> Result<bool> {
        Ok(true)
    }

    /// One bounded step of clearing up after loads. True when nothing is left.
    pub fn tidy(&mut self) -> Result<bool> {
        if self.earliest_replay()?.is_none() {
            self.lives = Default::default();
        }
        Ok(true)
    }

    pub(crate) fn reveal(&mut self, circle: CircleId) -> Result<()> {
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
}
