//! The rows and writes that come before a run.

use anyhow::Result;
use circlestore_protocol::{Composer, Stamp};

use super::{BATCH, Founder};
use crate::{
    data::{Class, Data, Occasion, Write, draws},
    fleet::{schedule::draw_class, sealing, settings::Settings},
    model::OpenedWrite,
};

const ROWS_A_WRITE: u64 = 1_000;
/// Bulk writes are large, so fewer of them are built at once.
const BULK_BATCH: usize = 256;
/// Above every serial of a run.
const BUSIEST_CIRCLE_SERIALS: u64 = 1 << 40;
const MISSED_SERIALS: u64 = 2 << 40;

impl Founder<'_> {
    pub async fn insert_first_rows(&mut self, data: &Data) -> Result<()> {
        let circles = (0..self.directory.circles.len() as u32).map(Some);
        for (audiences, batch) in [(vec![None], BULK_BATCH), (circles.collect(), BATCH)] {
            let mut pages = Vec::new();
            for (circle, table) in audiences
                .into_iter()
                .flat_map(|it| data.tables().map(move |table| (it, table)))
            {
                let rows = data.first_rows(table, circle);
                let starts = (0..rows).step_by(ROWS_A_WRITE as usize);
                pages.extend(
                    starts.map(|from| (table, circle, from..rows.min(from + ROWS_A_WRITE))),
                );
            }
            for pages in pages.chunks(batch) {
                self.write(data, pages, |(table, circle, rows)| {
                    data.first_write(table, *circle, rows.clone())
                })
                .await?;
            }
        }
        Ok(())
    }

    pub async fn write_to_busiest_circle(&mut self, data: &Data, count: u64) -> Result<()> {
        let occasion = |number| past(BUSIEST_CIRCLE_SERIALS + number, Class::Circle, 0);
        self.write_occasions(data, (0..count).map(occasion).collect())
            .await
    }

    /// The writes that the devices which are away have missed.
    pub async fn write_missed(
        &mut self,
        data: &Data,
        settings: &Settings,
        first_serial: u64,
    ) -> Result<()> {
        let (draws, circles) = (
            &mut draws(settings.seed, "missed", 0),
            settings.people.circles.into(),
        );
        let occasion = |number| {
            let circle = settings.load.circle_skew.pick(circles, draws) as u32;
            past(
                first_serial + MISSED_SERIALS + number,
                draw_class(settings, draws),
                circle,
            )
        };
        let count = (settings.past.hours_behind * settings.past.writes_an_hour) as u64;
        self.write_occasions(data, (0..count).map(occasion).collect())
            .await
    }

    pub async fn write_occasions(&mut self, data: &Data, occasions: Vec<Occasion>) -> Result<()> {
        for batch in occasions.chunks(BATCH) {
            self.write(data, batch, |occasion| data.write(*occasion))
                .await?;
        }
        Ok(())
    }

    /// Nobody else is writing rows, so no part needs a guard.
    async fn write<T: Sync>(
        &mut self,
        data: &Data,
        items: &[T],
        draw: impl Fn(&T) -> Write + Sync,
    ) -> Result<()> {
        let circles = self.directory.circles.clone();
        let build = |composer: Composer, stamp: Stamp, item: &T| {
            let parts = draw(item).parts(&data.schema, &circles);
            let parts = parts.iter().map(|(audience, part)| (audience, part));
            let parts = sealing::unsealed(&data.schema, parts);
            composer.write(stamp, stamp.number, false, &parts)
        };
        let saved = self.submit(items, build).await?;
        if self.model.is_some() {
            for ((position, submission), item) in saved.iter().zip(items) {
                let parts = draw(item).parts(&data.schema, &circles);
                let write = OpenedWrite {
                    id: submission.entry.stamp.id,
                    by_admin: true,
                    is_withdrawn: false,
                    parts,
                };
                self.give_to_model(*position, &write)?;
            }
        }
        Ok(())
    }
}

fn past(serial: u64, class: Class, circle: u32) -> Occasion {
    Occasion {
        serial,
        class,
        circle,
        at_ms: 0,
        may_contend: false,
    }
}
