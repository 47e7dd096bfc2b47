//! What a thief finds on a device's disk: nothing if it is encrypted, and even with its key nothing
//! that it has had to forget.

use std::collections::BTreeSet;

use circlestore::{Audience, SyncStatus};
use rusqlite::Connection;

use crate::{
    marker,
    violation::{Checked, ensure},
    world::{
        World,
        disk::{Contents, Disk, Image},
    },
};

/// Every database has this among its definitions, and the WAL of a new one too.
const IN_ANY_DATABASE: &[u8] = b"CREATE TABLE";

impl World {
    pub fn search_disk(&self, phone: usize) -> Checked {
        // A liar's app writes what it likes, and a deceived device has no one log to be judged by.
        if self.is_liar(phone) || !self.checker.is_watching {
            return Ok(());
        }
        let image = self.phones[phone].disk.image();
        let database = Disk::holding(image.clone()).connect()?;
        self.look_for_dropped_values(phone, &database)?;
        if database
            .prepare("SELECT 1 FROM circlestore__lost_ends WHERE start_position > 0")?
            .exists([])?
        {
            self.diary.count("disk with pruned records of losses");
        }
        if image.is_encrypted() {
            self.look_through_the_cipher(phone, &image)?;
        }
        self.look_for_purged_audiences(phone, &image, &database)
    }

    /// Once the faults have stopped, nothing puts a scrubbing off.
    pub fn check_scrubbed(&mut self, phone: usize) -> Checked {
        // A revoked device polls no more, so its app's driver goes on with the purge by itself.
        let (now, phone_in_hand) = (self.now(), &mut self.phones[phone]);
        if let Some(due) = phone_in_hand.app.syncer.purges_due_at()
            && phone_in_hand.has_ended
        {
            phone_in_hand.app.syncer.finish_purges(due.max(now))?;
        }
        let database = Disk::holding(self.phones[phone].disk.image()).connect()?;
        ensure!(
            !owes_scrubbing(&database)?,
            Secrecy,
            "d{phone} ends with its disk yet to be scrubbed"
        );
        Ok(())
    }

    fn look_through_the_cipher(&self, phone: usize, image: &Image) -> Checked {
        let identity = *self.phones[phone].identity().seed();
        let raw = image.raw_contents();
        let is_legible = [IN_ANY_DATABASE, marker::MIDDLE.as_bytes(), &identity]
            .iter()
            .any(|bytes| raw.contains(bytes));
        ensure!(
            !is_legible,
            Secrecy,
            "d{phone} has a key, and its disk can be read without it"
        );
        let refusal = Disk::holding(image.clone().with_key([0; 32]))
            .connect()
            .err();
        let is_refused = refusal.is_some_and(|error| error.name() == "WrongKey");
        ensure!(is_refused, Secrecy, "d{phone} does not refuse a wrong key");
        self.diary.count("encrypted disk searched");
        Ok(())
    }

    fn look_for_purged_audiences(
        &self,
        phone: usize,
        image: &Image,
        database: &Connection,
    ) -> Checked {
        // A full disk has put the rest of a scrubbing off.
        if owes_scrubbing(database)? {
            self.diary.count("disk that has yet to be scrubbed");
            return Ok(());
        }
        let (is_encrypted, image) = (image.is_encrypted(), &image.contents());
        if is_encrypted {
            ensure!(
                image.contains(IN_ANY_DATABASE),
                Soundness,
                "the key of d{phone} recovers nothing"
            );
            self.diary.count("encrypted disk searched with its key");
        }
        let (device, own) = (self.phones[phone].device(), undelivered_markers(database)?);
        let held: BTreeSet<Audience> = device.status()?.audiences.into_keys().collect();
        let is_foreign = |marker: &u32| {
            !own.contains(marker)
                && self
                    .checker
                    .markers
                    .get(marker)
                    .is_some_and(|it| it.is_disjoint(&held))
        };
        let found: BTreeSet<_> = image
            .pieces()
            .flat_map(marker::all_in)
            .filter(is_foreign)
            .collect();
        ensure!(
            found.is_empty(),
            Secrecy,
            "d{phone} keeps on its disk the text of the writes {found:?}"
        );

        let greeted_at = self.phones[phone].app.greeted_at;
        if device.status()?.revoked
            && !(self.checker).may_keep_keys(device.id(), Audience::Store, greeted_at)
        {
            let mut ids = self.checker.ids_of(phone).iter();
            let has_seed =
                ids.any(|id| image.contains(self.phones[phone].dice.identity(*id).seed()));
            ensure!(
                !has_seed,
                Secrecy,
                "d{phone} is revoked, and keeps its seed on its disk"
            );
            self.diary
                .count("revoked device: disk searched for its seed");
        }
        self.look_for_purged_keys(phone, image, &held)
    }

    fn look_for_purged_keys(
        &self,
        phone: usize,
        image: &Contents,
        held: &BTreeSet<Audience>,
    ) -> Checked {
        let device = self.phones[phone].device();
        // It gets a circle's key before it begins to load the circle, and so before it can hear of
        // a removal.
        let is_behind = !matches!(
            self.phones[phone].standing(),
            SyncStatus::Current | SyncStatus::Revoked
        );
        let in_use = if is_behind {
            self.phones[phone].keys_on_disk()?
        } else {
            Vec::new()
        };
        let (greeted_at, is_revoked) =
            (self.phones[phone].app.greeted_at, device.status()?.revoked);
        let is_lost = |audience: &Audience| {
            let members = &self.checker.members;
            let has_left = members.lost_since(device.id(), *audience, 0)
                && !members.reads(device.id(), *audience);
            has_left
                && !held.contains(audience)
                && in_use.iter().all(|(it, ..)| it != audience)
                && !(self.checker).may_keep_keys(device.id(), *audience, greeted_at)
                // A revocation that it has yet to be sent cannot have ended a wait that began before.
                && (is_revoked || !(self.checker).may_keep_keys_unrevoked(device.id(), *audience, greeted_at))
        };
        for ((audience, epoch), key) in self.checker.keys.iter().filter(|((it, _), _)| is_lost(it))
        {
            let is_kept = image.contains(key.as_bytes());
            ensure!(
                !is_kept,
                Secrecy,
                "d{phone} keeps on its disk the key of {audience}, epoch {}",
                epoch.0
            );
            self.diary.count("purged disk searched");
        }
        Ok(())
    }

    fn look_for_dropped_values(&self, phone: usize, database: &Connection) -> Checked {
        // An added column that was never written holds its default, which in the simulation is 7.
        let mut searches = database.prepare(
            "SELECT DISTINCT 'SELECT 1 FROM ' || it.name || iif(it.name GLOB ?1, '', ' WHERE ' || col.name || ' <> 7')
             FROM sqlite_schema AS it, pragma_table_info(it.name) AS col
             WHERE it.type = 'table' AND (it.name GLOB ?1 OR col.name GLOB ?1)",
        )?;
        for search in
            searches.query_map(["circlestore__dropped_*"], |row| row.get::<_, String>(0))?
        {
            let search = search?;
            ensure!(
                !database.prepare(&search)?.exists([])?,
                Secrecy,
                "d{phone} keeps what was dropped: {search}"
            );
            self.diary.count("dropped table or column searched");
        }
        Ok(())
    }
}

fn owes_scrubbing(database: &Connection) -> Checked<bool> {
    let sql = "SELECT 1 FROM circlestore__meta WHERE name = 'tables to scrub'";
    Ok(database.prepare(sql)?.exists([])?)
}

/// Those of the device's own writes that are undecided, were rejected, or have lost with a move. It may keep their content.
fn undelivered_markers(database: &Connection) -> Checked<BTreeSet<u32>> {
    let mut select = database.prepare(
        "SELECT task FROM circlestore__queue UNION ALL SELECT draft FROM circlestore__queue
         UNION ALL SELECT CAST(content AS BLOB) FROM circlestore__finished WHERE state = 'rejected'
           OR state = 'lost' AND 'write in no conflict ' || id IN (SELECT name FROM circlestore__meta)",
    )?;
    let items = select
        .query_map([], |row| row.get::<_, Vec<u8>>(0))?
        .collect::<Result<Vec<_>, _>>()?;
    Ok(items.iter().flat_map(|item| marker::all_in(item)).collect())
}
