//! The app reads and writes while a large load runs in a staging copy.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering},
};

use circlestore::{Device, Event, ItemState, Options, Subscription, Value, database_name};

use crate::agency::{Agency, Watch, options, run, sync};

const SUPPLIES: &str =
    "WITH RECURSIVE series (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM series WHERE i < 500)
    INSERT INTO supply (name) SELECT uuid7() FROM series";
const MISSED: i64 = 120 * 500;

/// Ben's device has missed many times what it may load in place.
fn away() -> (Agency, Device) {
    away_from(Agency::new())
}

fn away_from(agency: Agency) -> (Agency, Device) {
    let ben = agency.hire("Ben");
    ben.declare_local("CREATE TABLE local__draft (body)")
        .unwrap();
    ben.execute("INSERT INTO local__draft VALUES ('only here')", &[])
        .unwrap();
    for write in 0..120 {
        run(&agency.ada, SUPPLIES, &[]);
        if write % 10 == 9 {
            sync(&agency.ada);
        }
    }
    (agency, ben)
}

fn supplies(device: &Device) -> Value {
    device
        .query("SELECT count(*) FROM supply", &[])
        .unwrap()
        .rows
        .remove(0)
        .remove(0)
}

/// Calls `act` whenever a load is under way, and none has ended yet.
fn in_mid_load(device: &Device, act: impl Fn() + Send + Sync + 'static) -> Subscription {
    let loads = AtomicU32::new(0);
    device.subscribe(move |event| match event {
        Event::Loaded { .. } => _ = loads.fetch_add(1, Ordering::Relaxed),
        Event::Loading {
            rows: 1..55_000, ..
        } if loads.load(Ordering::Relaxed) == 0 => act(),
        _ => {}
    })
}

fn loads(watch: &Watch) -> usize {
    watch.count(|event| matches!(event, Event::Loaded { .. }))
}

#[test]
fn reads_go_on_at_the_old_position_and_do_not_disturb_the_load() {
    let (agency, ben) = away();
    let (reader, old_reads, watch) = (ben.clone(), Arc::new(AtomicU32::new(0)), Watch::on(&ben));
    let counted = old_reads.clone();
    let _reading = in_mid_load(&ben, move || {
        _ = counted.fetch_add((supplies(&reader) == 0.into()).into(), Ordering::Relaxed)
    });
    agency.assert_agrees(&ben);
    assert!(old_reads.load(Ordering::Relaxed) > 0);
    assert_eq!((loads(&watch), supplies(&ben)), (1, MISSED.into()));
}

#[test]
fn a_write_from_any_process_commits_before_the_switch_and_outlasts_it() {
    for in_another_process in [false, true] {
        let (agency, ben) = away();
        let writer = if in_another_process {
            agency.open_again("Ben")
        } else {
            ben.clone()
        };
        let bystander = writer.clone();
        let (watch, once) = (Watch::on(&ben), std::sync::Once::new());
        let sql = "INSERT INTO patient (mrn, name) SELECT 'seen', count(*) FROM supply";
        let _writing = in_mid_load(&ben, move || once.call_once(|| _ = run(&writer, sql, &[])));
        agency.assert_agrees(&ben);
        assert_eq!(
            ben.query("SELECT name FROM patient", &[]).unwrap().rows,
            [["0".into()]]
        );
        assert_eq!(supplies(&bystander), MISSED.into());
        assert_eq!(agency.databases("Ben"), [1]);
        assert_eq!((loads(&watch), supplies(&ben)), (1, MISSED.into()));
    }
}

#[test]
fn an_app_that_keeps_writing_is_saved_meanwhile_and_undoes_nothing() {
    let (agency, ben) = away();
    let (writer, watch) = (ben.clone(), Watch::on(&ben));
    let (saved_meanwhile, reader) = (Arc::new(AtomicU32::new(0)), ben.clone());
    let counted = saved_meanwhile.clone();
    let _counting = ben.subscribe(move |event| {
        let is_saved = matches!(
            event,
            Event::Outbox {
                state: ItemState::Saved,
                ..
            }
        );
        counted.fetch_add(
            (is_saved && supplies(&reader) == 0.into()).into(),
            Ordering::Relaxed,
        );
    });
    let _writing = in_mid_load(&ben, move || {
        _ = run(
            &writer,
            "INSERT INTO patient (mrn, name) VALUES (uuid7(), '')",
            &[],
        )
    });
    sync(&ben);
    assert_eq!(loads(&watch), 1);
    let shares = watch.shares(circlestore::Audience::Store);
    assert!(shares.is_sorted(), "{shares:?}");
    assert!(saved_meanwhile.load(Ordering::Relaxed) > 0);
    agency.assert_agrees(&ben);
    assert_eq!(
        (
            watch.count(|event| matches!(event, Event::Trouble(_))),
            supplies(&ben)
        ),
        (0, MISSED.into())
    );
}

fn drafts(device: &Device) -> Vec<Vec<Value>> {
    device
        .query("SELECT body FROM local__draft ORDER BY rowid", &[])
        .unwrap()
        .rows
}

#[test]
fn an_encrypted_folder_is_loaded_under_two_processes_and_can_change_its_key_afterwards() {
    let (agency, ben) = away();
    drop(ben);
    let (path, key) = (agency.path_of("Ben"), Some([7; 32].into()));
    Device::change_key(&path, None, key.as_ref()).unwrap();
    let open = || {
        Device::open(
            &path,
            Options {
                key: key.clone(),
                ..options(false)
            },
        )
        .unwrap()
    };
    let (ben, other, once) = (open(), open(), std::sync::Once::new());
    let (writer, counts) = (other.clone(), Arc::new(std::sync::Mutex::new(Vec::new())));
    let writing = in_mid_load(&ben, move || {
        once.call_once(|| {
            drop(
                writer
                    .execute("INSERT INTO local__draft VALUES ('later')", &[])
                    .unwrap(),
            )
        })
    });
    let told = counts.clone();
    let count = move |rows: Result<&circlestore::ResultSet, &_>| {
        told.lock().unwrap().push(rows.unwrap().rows[0][0].clone())
    };
    let watching = ben
        .watch("SELECT count(*) FROM supply", &[], count)
        .unwrap();
    agency.assert_agrees(&ben);
    assert_eq!(*counts.lock().unwrap(), [0.into(), MISSED.into()]);

    // The other process finds the new file by its first write.
    other
        .execute("INSERT INTO local__draft SELECT count(*) FROM supply", &[])
        .unwrap();
    let expected = [["only here".into()], ["later".into()], [MISSED.into()]];
    assert_eq!(drafts(&ben), expected);
    drop((writing, watching, ben, other));
    Device::change_key(&path, key.as_ref(), None).unwrap();
    assert_eq!(drafts(&agency.open_again("Ben")), expected);
    assert_eq!(agency.databases("Ben"), [1]);
}

#[test]
fn a_damaged_staging_copy_is_named_and_made_again_with_nothing_lost() {
    let (agency, ben) = away();
    let damages: [fn(&mut Vec<u8>); 3] = [
        |file| file[..100].fill(0xee),
        |file| file[8192..].fill(0xee),
        // Nothing is wrong with its structure.
        |file| {
            let at = file.windows(9).position(|it| it == b"only here").unwrap();
            file[at] = b'O';
        },
    ];
    let (copy, once) = (agency.copier("Ben"), std::sync::Once::new());
    let _copying = in_mid_load(&ben, move || {
        once.call_once(|| ["0", "1", "2"].into_iter().for_each(&copy))
    });
    sync(&ben);
    for (number, damage) in damages.into_iter().enumerate() {
        let name = number.to_string();
        let file = agency.path_of(&name).join(database_name(1));
        // Closing it moves its log into the file.
        rusqlite::Connection::open(&file)
            .unwrap()
            .execute_batch("SELECT * FROM local__draft LIMIT 0")
            .unwrap();
        let mut bytes = std::fs::read(&file).unwrap();
        damage(&mut bytes);
        std::fs::write(&file, bytes).unwrap();

        let device = agency.open_again(&name);
        let watch = Watch::on(&device);
        assert_eq!(supplies(&device), 0.into());
        agency.assert_agrees(&device);
        let is_named = |event: &Event| matches!(event, Event::Trouble(it) if it.name() == "StagingCopyDamaged");
        assert_eq!(
            (watch.count(is_named), loads(&watch)),
            (1, 1),
            "damage {number}"
        );
        assert_eq!(supplies(&device), MISSED.into());
        assert_eq!(drafts(&device), [["only here".into()]]);
    }
}

/// Ben has missed far more than a commit should wait for, and too little to be worth a copy of
/// his database.
fn away_for_a_middling_load() -> (Agency, Device) {
    let agency = Agency::new();
    let ben = agency.hire("Ben");
    ben.declare_local("CREATE TABLE local__scan (body)")
        .unwrap();
    for _ in 0..30 {
        let scan = "INSERT INTO local__scan VALUES (zeroblob(8 << 20))";
        ben.execute(scan, &[]).unwrap();
    }
    for _ in 0..8 {
        run(&agency.ada, SUPPLIES, &[]);
    }
    sync(&agency.ada);
    (agency, ben)
}

#[test]
fn a_middling_load_runs_in_place_unless_a_commit_would_wait_for_it() {
    for is_writing in [false, true] {
        let (agency, ben) = away_for_a_middling_load();
        let (before, watch) = (agency.databases("Ben")[0], Watch::on(&ben));
        std::thread::scope(|scope| {
            let syncing = scope.spawn(|| sync(&ben));
            while is_writing && !syncing.is_finished() {
                ben.execute("UPDATE local__scan SET body = 1 WHERE rowid = 0", &[])
                    .unwrap();
            }
        });
        assert_eq!(loads(&watch), 1);
        assert_eq!(agency.databases("Ben"), [before + u64::from(is_writing)]);
        agency.assert_agrees(&ben);
    }
}

#[test]
fn a_key_that_was_made_during_a_load_is_not_made_again_after_it() {
    let agency = Agency::new();
    let table = "CREATE TABLE scan (id INTEGER PRIMARY KEY, code)";
    agency.ada.migrate(table).unwrap();
    sync(&agency.ada);
    let (agency, ben) = away_from(agency);
    let (writer, highest) = (ben.clone(), Arc::new(std::sync::OnceLock::new()));
    let made = highest.clone();
    let writing = in_mid_load(&ben, move || {
        made.get_or_init(|| {
            // So many keys run ten minutes ahead of the clock.
            let many = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 40000)
                        INSERT INTO scan (code) SELECT i FROM n";
            let scan = writer.transaction(|it| {
                it.execute(many, &[])?;
                let highest = it.execute("SELECT max(id) FROM scan", &[]);
                it.execute("DELETE FROM scan", &[]).and(highest)
            });
            scan.unwrap().value.rows.remove(0)
        });
    });
    sync(&ben);
    drop((writing, ben));
    let insert = "INSERT INTO scan (code) VALUES (0) RETURNING id > ?";
    let inserted = agency
        .open_again("Ben")
        .execute(insert, highest.get().unwrap());
    assert_eq!(inserted.unwrap().value.rows, [[1.into()]]);
}

/// A copy of Ben's folder, named "copy", as a kill in the middle of his load would leave it.
fn stopped_in_mid_load() -> Agency {
    let (agency, ben) = away();
    let (copy, once) = (agency.copier("Ben"), std::sync::Once::new());
    let reader = agency.path_of("Ben").join(database_name(1));
    let _copying = in_mid_load(&ben, move || {
        let has_rows = || {
            let connection = rusqlite::Connection::open(&reader).ok()?;
            connection
                .query_row("SELECT 1 FROM supply", [], |_| Ok(()))
                .ok()
        };
        if !once.is_completed() && reader.exists() && has_rows().is_some() {
            once.call_once(|| copy("copy"));
        }
    });
    sync(&ben);
    agency
}

#[test]
fn a_staging_copy_never_stands_in_for_a_database_that_is_gone() {
    let agency = stopped_in_mid_load();
    let folder = agency.path_of("copy");
    std::fs::remove_file(folder.join(database_name(0))).unwrap();
    let error = Device::open(&folder, options(false)).unwrap_err();
    assert_eq!(error.name(), "DatabaseDamaged");
}

#[test]
fn a_changed_value_in_a_staging_copy_is_found_when_the_load_resumes() {
    let agency = stopped_in_mid_load();
    let file = agency.path_of("copy").join(database_name(1));
    let staged = rusqlite::Connection::open(file).unwrap();
    let triggers = rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER;
    staged.set_db_config(triggers, false).unwrap();
    let change = "UPDATE supply SET name = 'changed' WHERE id = (SELECT min(id) FROM supply)";
    assert_eq!(staged.execute(change, []), Ok(1));
    drop(staged);
    let device = agency.open_again("copy");
    sync(&device);
    let changed = device.query("SELECT * FROM supply WHERE name = 'changed'", &[]);
    assert_eq!(changed.unwrap().rows.len(), 0);
    assert_eq!(supplies(&device), MISSED.into());
}

#[test]
fn so_is_one_in_the_records_that_no_digest_covers() {
    let agency = stopped_in_mid_load();
    let file = agency.path_of("copy").join(database_name(1));
    let staged = rusqlite::Connection::open(file).unwrap();
    let change = "REPLACE INTO circlestore__retention VALUES (1, 1)";
    assert_eq!(staged.execute(change, []), Ok(1));
    drop(staged);
    let device = agency.open_again("copy");
    let watch = Watch::on(&device);
    sync(&device);
    assert_eq!(watch.count(|event| matches!(event, Event::Trouble(_))), 1);
    assert_eq!(supplies(&device), MISSED.into());
}

#[test]
fn a_backup_that_is_chosen_over_the_newer_database_loads_again() {
    let agency = stopped_in_mid_load();
    let device = agency.open_again("copy");
    let folder = agency.path_of("copy");
    let (original, backup) = (folder.join(database_name(0)), agency.path_of("backup.db"));
    let reader = rusqlite::Connection::open(&original).unwrap();
    let saved = reader.execute("VACUUM INTO ?", [backup.to_str()]);
    saved.unwrap();
    drop(reader);
    sync(&device);
    drop(device);
    std::fs::copy(backup, &original).unwrap();
    // Its marker stays behind, and must not count for the next staging copy.
    std::fs::remove_file(folder.join(database_name(1))).unwrap();
    let device = agency.open_again("copy");
    sync(&device);
    drop(device);
    assert_eq!(supplies(&agency.open_again("copy")), MISSED.into());
}

#[test]
fn a_backup_from_the_middle_of_a_load_does_not_take_the_newer_database_for_its_copy() {
    let agency = stopped_in_mid_load();
    let device = agency.open_again("copy");
    let (original, backup) = (
        agency.path_of("copy").join(database_name(0)),
        agency.path_of("backup.db"),
    );
    let reader = rusqlite::Connection::open(&original).unwrap();
    let saved = reader.execute("VACUUM INTO ?", [backup.to_str()]);
    saved.unwrap();
    drop(reader);
    sync(&device);
    drop(device);
    assert_eq!(agency.databases("copy"), [1]);
    std::fs::copy(backup, &original).unwrap();
    let error = Device::open(&agency.path_of("copy"), options(false)).unwrap_err();
    assert_eq!(error.name(), "DatabaseDamaged");
    std::fs::remove_file(original).unwrap();
    assert_eq!(supplies(&agency.open_again("copy")), MISSED.into());
}
