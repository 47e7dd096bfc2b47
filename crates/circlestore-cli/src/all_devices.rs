//! `devices --all`: which devices are behind, since when, and on which version.

use std::{
    collections::BTreeMap,
    time::{Duration, UNIX_EPOCH},
};

use circlestore::{Device, ResultSet, Value};

use crate::{Output, Result};

const COLUMNS: [&str; 6] = ["id", "user", "last_seen", "position", "version", "schema"];

/// Those that have been away for longest come first. One that no relay remembers has only its id and its user.
pub fn run(device: &Device, output: Output) -> Result<()> {
    let sightings = device.sightings()?.into_iter();
    let sightings = BTreeMap::from_iter(sightings.map(|it| (it.device.to_string(), it)));
    let select = "SELECT device.id, iif(?, user, coalesce(name, user))
                  FROM circlestore_devices AS device LEFT JOIN circlestore_users ON circlestore_users.id = user";
    let mut rows = device.query(select, &[output.json.into()])?.rows;
    let sighting_of = |row: &[Value]| sightings.get(row[0].as_text()?).copied();
    rows.sort_by_cached_key(|row| sighting_of(row).map(|it| it.unix_ms));
    for row in &mut rows {
        let sighting = sighting_of(row);
        // A relay could state a time that has no such form.
        let time = sighting.map(|it| Duration::from_millis(it.unix_ms.min(1 << 47)));
        let time = time.map(|it| humantime::format_rfc3339_seconds(UNIX_EPOCH + it).to_string());
        row.extend([
            time.into(),
            sighting.map(|it| it.position.0.cast_signed()).into(),
            sighting.map(|it| i64::from(it.version.0)).into(),
            sighting.and_then(|it| it.schema).map(i64::from).into(),
        ]);
    }
    let listed = ResultSet {
        columns: COLUMNS.map(String::from).to_vec(),
        rows,
        ..ResultSet::default()
    };
    output.list("devices", &listed)
}
