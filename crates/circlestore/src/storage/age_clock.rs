//! The clock by which a device ages what it keeps for a relay that loses its log.
//!
//! It never goes back, and it moves on only by time that has passed on both the device's clock and the relay's. So no
//! one wrong or corrected clock makes anything look older than it is.

use super::{Database, Sql};
use crate::Result;

/// Its reading, and those of the device's clock and the relay's at that moment.
const READINGS: &str = "readings of the age clock";
/// It moves in steps of about this share of the retention, so that it is seldom written.
const STEPS: i64 = 1024;
const SHORTEST_STEP_MS: i64 = 250;

/// Its reading, in milliseconds.
pub(super) fn now(database: &Database) -> Result<i64> {
    if let Some([now, ..]) = database.get::<[i64; 3]>(READINGS)? {
        return Ok(now);
    }
    // An earlier format noted the time of day, so it starts where that left off.
    let sql = "SELECT max(noted_at) FROM (
                 SELECT * FROM (SELECT noted_at FROM circlestore__sent_writes ORDER BY seq DESC LIMIT 1) UNION ALL
                 SELECT * FROM (SELECT noted_at FROM circlestore__stamped_changes ORDER BY position DESC LIMIT 1))";
    let latest: Option<i64> = database.select(sql, [], |row| row.get(0))?.pop().flatten();
    Ok(latest.unwrap_or(0))
}

/// Takes in the relay's time of day.
pub(crate) fn advance(database: &Database, relay_unix_ms: u64) -> Result<()> {
    let [device, relay] = [database.unix_ms(), relay_unix_ms].map(u64::cast_signed);
    let Some([then, device_then, relay_then]) = database.get::<[i64; 3]>(READINGS)? else {
        return database.put(READINGS, &[now(database)?, device, relay]);
    };
    let (here, there) = (
        device.saturating_sub(device_then),
        relay.saturating_sub(relay_then),
    );
    let moved = here.saturating_abs().max(there.saturating_abs());
    if moved < SHORTEST_STEP_MS || moved < database.rows.retention_ms()? / STEPS {
        return Ok(());
    }
    database.put(
        READINGS,
        &[then.saturating_add(here.min(there).max(0)), device, relay],
    )
}

/// The most that it could read if a relay told its time now.
pub(crate) fn at_most(database: &Database) -> Result<i64> {
    let readings = database.get::<[i64; 3]>(READINGS)?;
    let passed = readings.map_or(0, |it| {
        database.unix_ms().cast_signed().saturating_sub(it[1])
    });
    Ok(now(database)?.saturating_add(passed.max(0)))
}

/// A time of day, in Unix milliseconds, that the relay's clock has reached. A wrong clock here adds one step at most.
pub(crate) fn relays_time(database: &Database) -> Result<i64> {
    let Some([_, device_then, relay_then]) = database.get::<[i64; 3]>(READINGS)? else {
        return Ok(0);
    };
    let passed = database.unix_ms().cast_signed().saturating_sub(device_then);
    let step = SHORTEST_STEP_MS.max(database.rows.retention_ms()? / STEPS);
    Ok(relay_then.saturating_add(passed.clamp(0, step)))
}
