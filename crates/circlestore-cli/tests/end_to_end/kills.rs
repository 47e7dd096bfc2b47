//! `kill -9` at any moment loses nothing that was committed or saved, and applies nothing twice.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicBool, Ordering},
    thread::sleep,
    time::{Duration, Instant},
};

use fastrand::Rng;

use crate::{
    NOTES, item, many_items, note,
    rig::{Device, Ran, Relay, SetOnDrop, Site, assert_agree},
};

/// Each write takes its writer's next number, and puts it in the store and in the circle. The
/// unique claim in the circle makes it a guarded write, and a write that applied twice would break
/// a key and show as a conflict.
const REFERENCE_HISTORY: &str = "
    CREATE TABLE counter (writer TEXT PRIMARY KEY, count INTEGER NOT NULL);
    CREATE TABLE line (writer TEXT, number INTEGER, attempt INTEGER NOT NULL, PRIMARY KEY (writer, number));
    CREATE TABLE secret (circle TEXT NOT NULL REFERENCES circlestore_circles, writer TEXT, number INTEGER,
        PRIMARY KEY (circle, writer, number));";

/// Finds the writers whose writes show in part, or with a gap.
const TORN: &str = "
    SELECT writer FROM counter WHERE (count, count, count) != (
        (SELECT count(*) FROM line WHERE writer = counter.writer),
        (SELECT coalesce(max(number), 0) FROM line WHERE writer = counter.writer),
        (SELECT count(*) FROM secret WHERE writer = counter.writer))";

const WRITERS: [&str; 4] = ["ben", "cleo", "dan", "eve"];
/// The load goes on until each writer has had this many commits and kills, and the relay this many
/// kills.
const COMMITS: usize = 100;
const KILLS: usize = 25;

fn next_line(writer: &str, attempt: usize) -> String {
    format!(
        "UPDATE counter SET count = count + 1 WHERE writer = '{writer}';
         INSERT INTO line SELECT writer, count, {attempt} FROM counter WHERE writer = '{writer}';
         INSERT INTO secret SELECT id, writer, count FROM circlestore_circles, counter WHERE writer = '{writer}'"
    )
}

/// Kills a command at a random moment of `span`, unless it has ended by then.
fn run_or_kill(device: &Device, words: &[&str], span: Duration, random: &mut Rng) -> Ran {
    let process = device.spawn(words);
    sleep(span.mul_f64(random.f64()));
    process.kill()
}

/// Runs a command again and again, killing each run later than the last. Returns its result, and
/// the kills.
fn despite_kills(device: &Device, words: &[&str], random: &mut Rng) -> (Ran, usize) {
    let spans = std::iter::successors(Some(Duration::from_millis(2)), |span| {
        Some(span.mul_f64(1.15))
    });
    let mut runs = spans
        .map(|span| run_or_kill(device, words, span, random))
        .enumerate();
    runs.find(|(_, ran)| !ran.was_killed())
        .map(|(kills, ran)| (ran, kills))
        .unwrap()
}

/// What one writer was told.
#[derive(Default)]
struct Record {
    committed: BTreeSet<usize>,
    killed: BTreeSet<usize>,
}

fn write_under_fire(
    device: &Device,
    name: &str,
    relay_is_done: &AtomicBool,
    mut random: Rng,
) -> Record {
    let (mut record, mut usual) = (Record::default(), Duration::ZERO);
    let mut following = device.spawn(&["sync", "--follow"]);
    for attempt in 0.. {
        let (words, started) = (["sql", &next_line(name, attempt)], Instant::now());
        let is_spared = random.bool();
        let ran = if is_spared {
            device.run(&words)
        } else {
            run_or_kill(device, &words, usual, &mut random)
        };
        usual = if is_spared { started.elapsed() } else { usual };
        if ran.was_killed() {
            record.killed.insert(attempt);
        } else {
            assert!(ran.ok()["write"].is_string());
            record.committed.insert(attempt);
        }
        if random.usize(..12) == 0 {
            let ran = following.kill();
            assert!(
                ran.was_killed()
                    && !ran.stderr.contains("RolledBack")
                    && !ran.stderr.contains("Tampered"),
                "{ran:#?}"
            );
            following = device.spawn(&["sync", "--follow"]);
        }
        if record.committed.len() >= COMMITS
            && record.killed.len() >= KILLS
            && relay_is_done.load(Ordering::Relaxed)
        {
            break;
        }
    }
    record
}

/// Each kill waits until the reader has seen the log move, so that all of them fall on a relay at
/// work.
fn kill_again_and_again(relay: &mut Relay, reader: &Device, mut random: Rng) {
    let mut seen = 0;
    for _ in 0..KILLS {
        let before = seen;
        crate::rig::eventually("the log moves", || {
            assert_eq!(reader.rows(TORN), [""; 0]);
            let now = reader.count("line");
            assert!(
                std::mem::replace(&mut seen, now) <= now,
                "rows that had been shown are gone"
            );
            now > before
        });
        sleep(Duration::from_millis(random.u64(..60)));
        relay.kill();
        relay.start();
    }
}

#[test]
fn writers_followers_and_the_relay_are_killed_under_load() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, REFERENCE_HISTORY);
    let devices = WRITERS.map(|name| ada.invite(name));
    ada.circle("team", &WRITERS);
    ada.write("INSERT INTO counter SELECT name, 0 FROM circlestore_users");
    let everyone: Vec<_> = [&ada].into_iter().chain(&devices).collect();
    assert_agree(&everyone);

    let (mut random, relay_is_done, reading) =
        (Rng::with_seed(9), &AtomicBool::new(false), ada.follow());
    let records: Vec<_> = std::thread::scope(|scope| {
        let done = SetOnDrop(relay_is_done);
        let writers = devices.iter().zip(WRITERS).map(|(device, name)| {
            let random = random.fork();
            scope.spawn(move || write_under_fire(device, name, relay_is_done, random))
        });
        let writers: Vec<_> = writers.collect();
        kill_again_and_again(&mut relay, &ada, random.fork());
        drop(done);
        writers
            .into_iter()
            .map(|writer| writer.join().unwrap())
            .collect()
    });
    reading.kill();
    assert_agree(&everyone);

    let newcomer = ada.link("newcomer");
    assert_agree(&[&ada, &newcomer]);
    assert_eq!(
        (newcomer.rows(TORN), newcomer.count("circlestore_conflicts")),
        (vec![], 0)
    );
    for (name, Record { committed, killed }) in WRITERS.into_iter().zip(records) {
        let attempts = newcomer.rows(&format!(
            "SELECT attempt FROM line WHERE writer = '{name}' ORDER BY number"
        ));
        let attempts: Vec<usize> = attempts
            .iter()
            .map(|attempt| attempt.parse().unwrap())
            .collect();
        assert!(
            attempts.is_sorted_by(|earlier, later| earlier < later),
            "{name}: once each, in order"
        );
        let certain: BTreeSet<_> = attempts
            .iter()
            .copied()
            .filter(|attempt| !killed.contains(attempt))
            .collect();
        assert_eq!(certain, committed, "{name}");
        let landed = attempts.len() - committed.len();
        println!(
            "{name}: {} commits; {} kills, {landed} of them after the commit",
            committed.len(),
            killed.len()
        );
    }
}

#[test]
fn what_was_saved_outlives_its_writer_and_a_killed_relay() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    for round in 0..10 {
        let writer = ada.link(&format!("phone{round}"));
        let writes: Vec<_> = (0..20)
            .map(|number| writer.write(&item(&format!("{round} {number}"))))
            .collect();
        let mut following = writer.spawn(&["sync", "--follow"]);
        following.await_text("\"saved\"");
        relay.kill();
        let events = following.kill().stderr;
        std::fs::remove_dir_all(&writer.folder).unwrap();
        relay.start();

        ada.sync();
        let is_saved = |id: &String| events.contains(&format!(r#""id":"{id}","state":"saved""#));
        for number in (0..writes.len()).filter(|number| is_saved(&writes[*number])) {
            assert_eq!(ada.count(&format!("item WHERE id = '{round} {number}'")), 1);
        }
    }
}

#[test]
fn a_join_that_is_killed_again_and_again_enrols_one_device_with_everything() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let circle = ada.circle("team", &[]);
    for number in 0..20 {
        ada.write(&format!(
            "{}; {}",
            many_items(&number.to_string(), 500, 100),
            note(&circle, &number.to_string())
        ));
    }
    let mut random = Rng::with_seed(10);
    for number in 0..5 {
        let (phone, code) = (
            site.device(&format!("phone{number}")),
            ada.field(&["link"], "code"),
        );
        let (joined, kills) =
            despite_kills(&phone, &["join", "--expect", "link", &code], &mut random);
        assert!(kills > 0 && joined.ok()["user"] == ada.status()["user"]);
        assert_eq!((phone.count("item"), phone.count("note")), (10_000, 20));
        assert_agree(&[&ada, &phone]);
        assert_eq!(ada.count("circlestore_devices"), number + 2);
    }
}

#[test]
fn a_sync_that_is_killed_again_and_again_sends_each_write_and_change_once() {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    let mut random = Rng::with_seed(11);
    for round in 0..5 {
        let circle = ada.field(&["circle", "create", &format!("team{round}")], "id");
        for (number, change) in ["add", "remove", "add"].into_iter().enumerate() {
            ada.ok(&["circle", change, &circle, "ben"]);
            let id = format!("{round} {number}");
            ada.write(&format!(
                "{}; {}",
                many_items(&id, 300, 100),
                note(&circle, &id)
            ));
        }
        for device in [&ada, &ben] {
            despite_kills(device, &["sync"], &mut random).0.ok();
        }
    }
    assert_agree(&[&ada, &ben]);
    assert_eq!(
        ada.rows("SELECT kind, error FROM circlestore_outbox WHERE state != 'applied'"),
        // Each removal cancels the add before it.
        ["add|Superseded"; 5]
    );
    assert_eq!(
        (
            ben.count("item"),
            ben.count("note"),
            ben.count("circlestore_conflicts")
        ),
        (4500, 15, 0)
    );
}

#[test]
fn an_init_that_is_killed_again_and_again_leaves_a_store_with_its_first_rows() {
    let site = Site::new();
    let relay = site.relay();
    let (schema, mut random) = (
        site.file("schema.sql", format!("{NOTES} {};", item("seed"))),
        Rng::with_seed(12),
    );
    for number in 0..5 {
        let ada = site.device(&format!("ada{number}"));
        let init = [
            "init", "--relay", &relay.url, "--schema", &schema, "--user", "ada",
        ];
        let (ran, _) = despite_kills(&ada, &init, &mut random);
        assert!(
            ran.status.success() || ran.error() == "DeviceExists",
            "{ran:#?}"
        );
        assert_eq!(
            ada.invite(&format!("ben{number}"))
                .rows("SELECT id FROM item"),
            ["seed"]
        );
    }
}
