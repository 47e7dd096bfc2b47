//! From the moment when a write is due until SQL on a second device returns it.
//!
//! The load is an open loop: a write that starts late, because the one before was slow, has waited
//! that long too. Plain SQLite's figure is what the same guarantees cost with no network,
//! cryptography or second thread: a durable commit, a durable append to a log, a durable commit on
//! a second database, and the same read.

use std::{
    collections::BTreeMap,
    sync::mpsc::{self, Receiver},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use circlestore::{Event, WriteId};
use circlestore_protocol::codec::encode;

use super::{BenchSizes, Figures, Rig, plain::Plain, rig::PATIENCE};
use crate::{
    contents::Readable,
    data::{Action, Class, Edit, Statement, Write},
    latency::Latency,
};

type Latencies = BTreeMap<Class, Latency>;

/// A write that the reader has yet to show.
struct Awaited {
    id: WriteId,
    number: usize,
    due: Instant,
    write: Write,
}

pub fn measure(rig: &mut Rig, sizes: BenchSizes, figures: &mut Figures) -> Result<()> {
    let log = Plain::create(&rig.path("log.db"), "CREATE TABLE log (entry BLOB)", &[])?;
    let gap = Duration::from_secs_f64(1.0 / sizes.visible_per_second);
    let (mut ours, mut plain) = (Latencies::new(), Latencies::new());
    for _ in 0..sizes.rounds {
        let classes = Class::ALL
            .into_iter()
            .cycle()
            .take((sizes.visible_writes / sizes.rounds) as usize);
        let mut writes: Vec<_> = classes.map(|class| (class, rig.draw(&[class]))).collect();
        through_relay(rig, &mut writes, gap, &mut ours)?;
        through_plain(rig, &writes, gap, &log, &mut plain)?;
    }
    for (class, ours) in &ours {
        for (name, share) in [("p50", 0.5), ("p99", 0.99)] {
            let name = format!("visible_{}_{name}_ms", class.name());
            figures.add_beside(
                &name,
                ours.quantile_ms(share),
                plain[class].quantile_ms(share),
            );
        }
    }
    Ok(())
}

fn through_relay(
    rig: &Rig,
    writes: &mut [(Class, Write)],
    gap: Duration,
    waits: &mut Latencies,
) -> Result<()> {
    let (tell, decided) = mpsc::channel();
    let _subscription = rig.reader.subscribe(move |event| {
        if let Event::Decided { id, .. } = event {
            let _ = tell.send(*id);
        }
    });
    let _following = (rig.writer.follow(), rig.reader.follow());
    rig.sync()?;
    let drawn = writes.to_vec();
    let (reader, schema, circles, writer) =
        (&rig.reader, &rig.data.schema, &rig.circles, &rig.writer);
    let shows = |edit: &Edit| is_shown(reader, edit, &edit.lookup(schema, circles));
    let (announce, awaited) = mpsc::channel();
    std::thread::scope(|scope| {
        let watcher = scope.spawn(|| watch(awaited, decided, &drawn, shows, waits));
        for ((number, (_, write)), due) in writes.iter_mut().enumerate().zip(schedule(gap)) {
            let statements = write.statements(schema, circles, true);
            wait_until(due);
            if let Some(id) = write.commit(writer, &statements)? {
                let _ = announce.send(Awaited {
                    id,
                    number,
                    due,
                    write: write.clone(),
                });
            }
        }
        drop(announce);
        watcher.join().expect("the watcher does not panic")
    })
}

/// One device's writes are decided in the order in which it made them.
fn watch(
    awaited: Receiver<Awaited>,
    decided: Receiver<WriteId>,
    drawn: &[(Class, Write)],
    shows: impl Fn(&Edit) -> Result<bool>,
    waits: &mut Latencies,
) -> Result<()> {
    for Awaited {
        id,
        number,
        due,
        write,
    } in awaited
    {
        let next = decided
            .recv_timeout(PATIENCE)
            .context("a write never reached the reader")?;
        ensure!(next == id, "the reader decided {next} where {id} was next");
        for edit in &write.edits {
            let later = drawn[number + 1..]
                .iter()
                .flat_map(|(_, write)| &write.edits);
            let is_overwritten = || later.into_iter().any(|later| later.key == edit.key);
            ensure!(
                shows(edit)? || is_overwritten(),
                "the reader decided {id}, and does not show it"
            );
        }
        waits
            .entry(drawn[number].0)
            .or_default()
            .record(due.elapsed());
    }
    Ok(())
}

fn through_plain(
    rig: &Rig,
    writes: &[(Class, Write)],
    gap: Duration,
    log: &Plain,
    waits: &mut Latencies,
) -> Result<()> {
    for ((class, write), due) in writes.iter().zip(schedule(gap)) {
        let statements = rig.repeat(write);
        let entry = encode(&write.parts(&rig.data.schema, &rig.circles));
        wait_until(due);
        rig.plain_writer.commit(&statements)?;
        log.commit(&[Statement {
            sql: "INSERT INTO log VALUES (?)".into(),
            parameters: vec![entry.into()],
        }])?;
        rig.plain_reader.commit(&statements)?;
        for edit in &write.edits {
            let lookup = edit.lookup(&rig.data.schema, &rig.circles);
            ensure!(
                is_shown(&rig.plain_reader, edit, &lookup)?,
                "plain SQLite does not show a write"
            );
        }
        waits.entry(*class).or_default().record(due.elapsed());
    }
    Ok(())
}

fn is_shown(database: &impl Readable, edit: &Edit, lookup: &Statement) -> Result<bool> {
    Ok(database.select(&lookup.sql, &lookup.parameters)?.is_empty()
        == (edit.action == Action::Delete))
}

fn schedule(gap: Duration) -> impl Iterator<Item = Instant> {
    let start = Instant::now();
    (1..).map(move |number| start + gap * number)
}

fn wait_until(due: Instant) {
    std::thread::sleep(due.saturating_duration_since(Instant::now()));
}
