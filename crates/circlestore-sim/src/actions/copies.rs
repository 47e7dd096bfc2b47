//! A device's database is copied: under another key, for an auditor, or by a thief.

use rusqlite::Connection;

use super::writes::catalog_of;
use crate::{
    catalog::select,
    check::Restart,
    violation::{Checked, ensure},
    world::World,
};

/// What an auditor needs beside the rows.
const SYSTEM_TABLES: [&str; 4] = ["conflicts", "circles", "members", "outbox"];

/// The app is killed in the middle of whatever it was doing, and its database gets a key, another
/// one, or none.
pub fn change_key(world: &mut World) -> Checked {
    let Some(phone) = world.any_phone(|world, it| !world.phones[it].has_ended) else {
        return Ok(());
    };
    let key = (world.rng.u8(..3) > 0).then(|| std::array::from_fn(|_| world.rng.u8(..)));
    world.diary.note(|| {
        format!(
            "d{phone} changes its key, and now has one: {}",
            key.is_some()
        )
    });
    world.diary.count("device: change of key");
    world.rekey(phone, key)?;
    world.search_disk(phone)
}

impl World {
    pub fn rekey(&mut self, phone: usize, key: Option<[u8; 32]>) -> Checked {
        let image = self.phones[phone].disk.halt();
        self.hang_up(phone);
        self.phones[phone].boot(image.change_key(key)?)?;
        self.checker
            .restarted(phone, self.phones[phone].device(), Restart::Crash)
    }
}

pub fn steal_a_disk(world: &mut World) -> Checked {
    let phone = world.rng.usize(..world.phones.len());
    world.search_disk(phone)
}

/// The export must have what the app is shown, which the checker compares with the oracle, and
/// nothing private.
pub fn export(world: &mut World) -> Checked {
    let Some(phone) = world.any_usable_phone() else {
        return Ok(());
    };
    let Some(catalog) = catalog_of(world, phone)? else {
        return Ok(());
    };
    let (device, mut plain) = (world.phones[phone].device(), Connection::open_in_memory()?);
    let position = device.export_into(&mut plain)?;
    ensure!(
        position == device.status()?.position,
        Agreement,
        "d{phone} exports as of {position}"
    );

    // The export leaves out a circle's hidden key, so rows that differ in nothing else are counted.
    let all_rows = catalog.all_rows.replace("circlestore__key", "0");
    let exported = (plain.prepare(&all_rows)?)
        .query_map([], |row| {
            Ok([row.get(0)?, row.get(1)?, row.get(2)?, row.get(3)?])
        })?
        .collect::<Result<Vec<[String; 4]>, _>>()?;
    let [exported, shown] = [exported, select(device, &all_rows, &[])?].map(|mut rows| {
        rows.sort();
        rows
    });
    ensure!(
        exported == shown,
        Agreement,
        "d{phone} exports {exported:?}, and shows {shown:?}"
    );
    for table in SYSTEM_TABLES {
        let sql = format!("SELECT count(*) FROM circlestore_{table}");
        let exported: i64 = plain.query_one(&sql, [], |row| row.get(0))?;
        ensure!(
            device.query(&sql, &[])?.rows == [[exported.into()]],
            Agreement,
            "d{phone} exports other {table}"
        );
    }
    let is_private = plain
        .prepare("SELECT 1 FROM sqlite_schema WHERE sql GLOB '*circlestore__*'")?
        .exists([])?;
    ensure!(
        !is_private,
        Secrecy,
        "d{phone} exports a table or a column that its app cannot read"
    );
    world.diary.count("export checked");
    world.look_at(phone)
}
