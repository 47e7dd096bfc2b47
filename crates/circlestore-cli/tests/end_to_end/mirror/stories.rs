//! What holds of a mirror in any kind of storage.

use std::{
    fs,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::Duration,
};

use rustix::process::Signal;

use crate::{
    NOTES, item, many_items, note,
    rig::{
        Device, Relay, SetOnDrop, Site, assert_agree, copy_folder, eventually, metric,
        mirrors::{Mirror, bytes_under},
    },
};

pub fn lose_the_disk(relay: &mut Relay) {
    relay.kill();
    fs::remove_dir_all(&relay.data).unwrap();
    relay.start();
}

/// Nobody but the relay can give a newcomer the rows and the keys.
pub fn an_empty_or_old_disk_heals(site: &Site, mirror: &Mirror) {
    let mut relay = mirror.relay(site, "relay").started();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    relay.stop();
    copy_folder(&relay.data, &site.path("old"));
    relay.start();
    let ward = ada.circle("Ward", &["ben"]);
    ada.write(&note(&ward, "private"));
    ada.write(&item("public"));
    ada.sync();

    relay.kill();
    copy_folder(&site.path("old"), &relay.data);
    relay.start();
    ben.sync();
    assert_eq!(
        ben.rows("SELECT id FROM note UNION ALL SELECT id FROM item"),
        ["private", "public"]
    );
    let code = ben.field(&["link"], "code");

    lose_the_disk(&mut relay);
    let tablet = site.device("tablet");
    tablet.ok(&["join", &code, "--expect", "link"]);
    assert_eq!(tablet.rows("SELECT id FROM note"), ["private"]);
    tablet.write(&item("later"));
    assert_agree(&[&ada, &ben, &tablet]);
}

/// A device whose saved write was lost would stop for good, and fail the last check.
pub fn kills_and_lost_disks_under_load_lose_nothing(site: &Site, mirror: &Mirror) {
    let mut relay = mirror.relay(site, "relay").started();
    let ada = site.store(&relay.url, NOTES);
    let (devices, is_over) = (
        [ada.invite("ben"), ada.invite("cy")],
        AtomicBool::new(false),
    );
    let write = |name: usize, device: &Device| {
        let (_follower, mut count) = (device.follow(), 0);
        let device = circlestore::Device::open(&device.folder, Default::default()).unwrap();
        while !is_over.load(Ordering::Relaxed) {
            device
                .execute(&many_items(&format!("{name} {count}"), 1, 8000), &[])
                .unwrap();
            count += 1;
            thread::sleep(Duration::from_millis(15));
        }
        count
    };
    let written: usize = thread::scope(|scope| {
        let ending = SetOnDrop(&is_over);
        let writers = [0, 1].map(|it| {
            scope.spawn({
                let device = &devices[it];
                move || write(it, device)
            })
        });
        for round in 0..6 {
            let saved = 20 + fastrand::u64(..100);
            eventually("writes are saved", || {
                metric(relay.address, "saved_entries_total") > saved
            });
            relay.kill();
            match round % 3 {
                0 => copy_folder(&relay.data, &site.path("old")),
                1 => fs::remove_dir_all(&relay.data).unwrap(),
                _ => copy_folder(&site.path("old"), &relay.data),
            }
            relay.start();
        }
        drop(ending);
        writers.map(|writer| writer.join().unwrap()).iter().sum()
    });
    assert_agree(&[&devices[0], &devices[1], &ada]);
    assert_eq!(ada.count("item"), written);
}

pub fn a_second_relay_stops_the_first(site: &Site, mirror: &Mirror) {
    for (round, is_stalled) in [false, true].into_iter().enumerate() {
        let mut first = mirror.relay(site, "first").started();
        let ada = match round {
            0 => site.store(&first.url, NOTES),
            _ => site.device("ada"),
        };
        let process = first.process.take().unwrap();
        if is_stalled {
            process.suspend();
        }
        let mut second = mirror.relay(site, "second").started();
        ada.ok(&["relays", &second.url]);
        // Enough for a full copy, after which the batches of the first relay's time are deleted.
        for part in 0..5 {
            ada.write(&many_items(&format!("{round} {part}"), 100, 10_000));
        }
        ada.sync();
        eventually("a full copy", || {
            metric(second.address, "mirror_copies_total") > 0
        });

        let write = ada.write(&item(&format!("{round} to the first")));
        ada.ok(&["relays", &first.url]);
        let sync = ada.spawn(&["sync", "--timeout", "3"]);
        if is_stalled {
            process.signal(Signal::CONT);
        }
        assert!(!sync.wait().status.success());
        assert_eq!(ada.outcome(&write), "pending");
        let ended = process.wait();
        assert_eq!(ended.status.code(), Some(1));
        assert!(ended.stdout.contains("MirrorTaken"), "{ended:#?}");

        ada.ok(&["relays", &second.url]);
        ada.sync();
        assert_eq!(ada.outcome(&write), "applied");
        second.stop();
    }
}

/// A newcomer then needs the checkpoints, since the writes are gone.
pub fn a_trimmed_store_has_a_small_mirror(site: &Site, mirror: &Mirror) {
    const WRITES: u64 = 400;
    let mut relay = mirror
        .relay(site, "relay")
        .with(&["--retention", "1s"])
        .started();
    let ada = site.store(&relay.url, NOTES);
    ada.write(&item("changing"));
    let keeper = ada.spawn(&["keeper"]);
    let device = circlestore::Device::open(&ada.folder, Default::default()).unwrap();
    let write = || {
        device
            .execute("UPDATE item SET body = randomblob(100000)", &[])
            .unwrap();
        thread::sleep(Duration::from_millis(20));
    };
    eventually("40 MB have been written and trimmed", || {
        (0..10).for_each(|_| write());
        metric(relay.address, "trimmed_entries_total") > WRITES
    });
    eventually("the mirror is smaller", || {
        write();
        bytes_under(&mirror.files) < WRITES * 100_000 * 3 / 4
    });
    drop((device, keeper));
    ada.sync();

    lose_the_disk(&mut relay);
    let ben = ada.invite("ben");
    assert_agree(&[&ada, &ben]);
    assert_eq!(ben.count("item"), 1);
}
