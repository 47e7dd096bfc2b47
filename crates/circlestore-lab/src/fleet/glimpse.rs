//! Watching multi-row writes arrive, with SQL, to catch one that appears in part.

use std::time::Duration;

use anyhow::Result;
use circlestore::{Device, Value};

use super::{
    population::Population,
    schedule::{Order, Planned},
    site::Directory,
    world::World,
};
use crate::{
    contents::Readable,
    data::{Action, Statement},
    history::{Glimpse, Micros},
};

/// Each read takes the device's lock, so only a few writes a second are watched.
const GAP: Micros = 100_000;
const POLL: Duration = Duration::from_millis(1);

/// The light devices' keys come from the seed, so every shard knows what they will write. There must
/// be at least one device to watch with.
pub fn watch(
    world: &World,
    population: &Population,
    directory: &Directory,
    plan: &[Planned],
    began: Micros,
    devices: &[(u32, Device)],
) -> Result<Vec<Glimpse>> {
    let (mut glimpses, mut free_at) = (Vec::new(), 0);
    for (number, planned) in plan
        .iter()
        .enumerate()
        .filter(|(_, it)| !world.population.is_full(it.device))
    {
        let Order::Write(occasion) = planned.order else {
            continue;
        };
        if planned.at < free_at {
            continue;
        }
        let mut edits = world.data.write(occasion).edits;
        edits
            .retain(|edit| edit.action == Action::Insert && !world.data.may_cascade_to(edit.table));
        let members = &population.members[occasion.circle as usize];
        let is_member = |number| members.contains(&world.population.user_of(number));
        let mut readers = devices
            .iter()
            .cycle()
            .skip(number % devices.len())
            .take(devices.len());
        let reader = readers
            .find(|(number, _)| edits.iter().all(|it| it.circle.is_none()) || is_member(*number));
        let Some((number, device)) = reader
            .filter(|_| edits.len() > 1 && edits.iter().all(|it| it.circle == edits[0].circle))
        else {
            continue;
        };
        let count = count(
            edits
                .iter()
                .map(|edit| edit.lookup(&world.data.schema, &directory.circles)),
        );
        free_at = planned.at + GAP;
        world.clock.sleep_until(began + planned.at);
        while world.clock.now() < began + free_at {
            if let [row] = &device.select(&count.sql, &count.parameters)?[..]
                && let Value::Integer(found @ 1..) = row[0]
            {
                glimpses.push(Glimpse {
                    device: *number,
                    found: found as u32,
                    rows: edits.len() as u32,
                });
                break;
            }
            std::thread::sleep(POLL);
        }
    }
    Ok(glimpses)
}

/// One statement, and so one snapshot, that counts the lookups which find their row.
fn count(lookups: impl Iterator<Item = Statement>) -> Statement {
    let (terms, parameters): (Vec<_>, Vec<_>) = lookups
        .map(|it| (format!("EXISTS ({})", it.sql), it.parameters))
        .unzip();
    Statement {
        sql: format!("SELECT {}", terms.join(" + ")),
        parameters: parameters.concat(),
    }
}
