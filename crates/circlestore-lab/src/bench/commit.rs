//! How long an app waits for a one-row transaction to be durable on its own disk.

use std::time::Instant;

use anyhow::Result;

use super::{BenchSizes, Figures, Rig};
use crate::{data::Class, latency::Latency};

/// The writer is offline, so its outbox grows throughout. Plain SQLite repeats each write right
/// after it.
pub fn measure(rig: &mut Rig, sizes: BenchSizes, figures: &mut Figures) -> Result<()> {
    let (mut ours, mut plain, mut repeated) = (Latency::default(), Latency::default(), Vec::new());
    for _ in 0..sizes.commits {
        let mut write = rig.draw_one_row(&[Class::Store, Class::Circle]);
        let statements = write.statements(&rig.data.schema, &rig.circles, true);
        let began = Instant::now();
        if write.commit(&rig.writer, &statements)?.is_none() {
            continue;
        }
        ours.record(began.elapsed());

        let statements = rig.repeat(&write);
        let began = Instant::now();
        rig.plain_writer.commit(&statements)?;
        plain.record(began.elapsed());
        repeated.extend(statements);
    }
    figures.add_beside(
        "commit_p50_ms",
        ours.quantile_ms(0.5),
        plain.quantile_ms(0.5),
    );
    figures.add_beside(
        "commit_p99_ms",
        ours.quantile_ms(0.99),
        plain.quantile_ms(0.99),
    );
    rig.plain_reader.commit(&repeated)?;
    rig.sync()
}
