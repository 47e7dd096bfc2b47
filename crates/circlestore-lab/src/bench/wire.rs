//! What a one-row write costs on the wire, beyond the row.
//!
//! The overhead is every byte of TCP payload, WebSocket framing and heartbeats included, less the
//! bytes of the row's change as it is encoded before sealing. There is no TLS. Writes go one at a
//! time, so none shares a block. Neither device publishes a checkpoint meanwhile: one upload in so
//! short a time would decide the figure.

use std::sync::mpsc;

use anyhow::{Context, Result};
use circlestore::{Device, Event, Options};
use circlestore_protocol::codec::encode;

use super::{
    BenchSizes, Figures, Rig,
    rig::{PATIENCE, options},
};
use crate::{data::Class, link::Proxy};

pub fn measure(rig: &mut Rig, sizes: BenchSizes, figures: &mut Figures) -> Result<()> {
    let mut unpublishing = options(rig.encrypt);
    unpublishing.checkpoints.first_weight = u64::MAX;
    reopen(rig, &unpublishing)?;
    let runtime = tokio::runtime::Runtime::new()?;
    let meter = || runtime.block_on(Proxy::start(&rig.relay.url, None));
    let (writers, readers) = (meter()?, meter()?);
    rig.writer.set_relays(std::slice::from_ref(&writers.url))?;
    rig.reader.set_relays(std::slice::from_ref(&readers.url))?;

    let mut worst: f64 = 0.0;
    for class in [Class::Store, Class::Circle] {
        let following = (rig.writer.follow(), rig.reader.follow());
        rig.sync()?;
        let (sent, received) = (writers.bytes().0, readers.bytes().1);
        let (writes, row_bytes) = send_one_at_a_time(rig, class, sizes.wire_writes)?;
        let overhead = |bytes: u64| (bytes as f64 - row_bytes) / writes;
        let (up, down) = (
            overhead(writers.bytes().0 - sent),
            overhead(readers.bytes().1 - received),
        );
        drop(following);
        figures.add(&format!("row_{}_bytes", class.name()), row_bytes / writes);
        figures.add(&format!("overhead_{}_up_bytes", class.name()), up);
        figures.add(&format!("overhead_{}_down_bytes", class.name()), down);
        worst = worst.max(up).max(down);
    }
    figures.add("overhead_bytes", worst);
    reopen(rig, &options(rig.encrypt))?;
    rig.writer
        .set_relays(std::slice::from_ref(&rig.relay.url))?;
    Ok(rig
        .reader
        .set_relays(std::slice::from_ref(&rig.relay.url))?)
}

fn reopen(rig: &mut Rig, options: &Options) -> Result<()> {
    rig.writer = Device::open(&rig.path("writer"), options.clone())?;
    rig.reader = Device::open(&rig.path("reader"), options.clone())?;
    Ok(())
}

/// Returns how many writes changed something, and the bytes of their changes.
fn send_one_at_a_time(rig: &mut Rig, class: Class, count: u32) -> Result<(f64, f64)> {
    let (tell, decided) = mpsc::channel();
    let _subscription = rig.reader.subscribe(move |event| {
        if let Event::Decided { .. } = event {
            let _ = tell.send(());
        }
    });
    let (mut writes, mut bytes, mut repeated) = (0.0, 0.0, Vec::new());
    for _ in 0..count {
        let mut write = rig.draw_one_row(&[class]);
        if rig.commit(&mut write)?.is_some() {
            decided
                .recv_timeout(PATIENCE)
                .context("a write never reached the reader")?;
            writes += 1.0;
            bytes +=
                encode(&write.parts(&rig.data.schema, &rig.circles)[0].1.changes[0]).len() as f64;
            repeated.extend(rig.repeat(&write));
        }
    }
    rig.plain_writer.commit(&repeated)?;
    rig.plain_reader.commit(&repeated)?;
    Ok((writes, bytes))
}
