//! Devices come back to a large load of the store, and to a large circle that joins a larger one, and are killed
//! midway through each.
//!
//! It takes the variables of `tests/features`, and otherwise starts one relay.

mod rig;

use std::{
    env, fs,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use circlestore::{CheckpointRules, Options};
use circlestore_pages::{NativeDisk, PageFile, Settings};
use rig::{Device, Ran, SetOnDrop, Site, assert_agree, eventually};

const SCHEMA: &str = "
    CREATE TABLE counter (name TEXT PRIMARY KEY, made INTEGER NOT NULL /* merge: sum */);
    CREATE TABLE item (id TEXT PRIMARY KEY, body);
    CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, body, PRIMARY KEY (circle, id));
    CREATE INDEX note_by_body ON note (body);
    INSERT INTO counter VALUES ('ada', 0), ('returners', 0)";
const RETURNERS: [&str; 8] = ["ben", "cleo", "dan", "eve", "fay", "gus", "hal", "ida"];
/// Every write of rows has a multiple of this many, so that a part of one shows.
const ROWS_EACH: usize = 8;
const MISSED_WRITES: usize = 12_000;
const CIRCLE_ROWS: [usize; 2] = [120_000, 32_000];
const WRITE_EVERY: Duration = Duration::from_millis(100);
/// It outlasts any fault.
const SYNC: &[&str] = &["sync", "--timeout", "170"];

#[test]
fn a_device_that_is_killed_in_a_load_or_a_join_shows_all_of_it_or_none() {
    let site = Site::new();
    let relay = env::var("CIRCLESTORE_RELAYS")
        .is_err()
        .then(|| site.relay());
    let urls = relay.as_ref().map_or_else(
        || env::var("CIRCLESTORE_RELAYS").unwrap(),
        |it| it.url.clone(),
    );
    let ada = site.store_with_token(&urls, SCHEMA);
    let returners = RETURNERS.map(|name| ada.invite(name));
    returners[4..].iter().for_each(Device::encrypt);
    let circles = [ada.circle("larger", &RETURNERS), ada.circle("large", &[])];
    let everyone: Vec<_> = [&ada].into_iter().chain(&returners).collect();
    Device::spread(&everyone);

    let checkpoints = CheckpointRules {
        keeper: true,
        spread_ms: 300,
        ..Default::default()
    };
    let keeper = circlestore::Device::open(
        &ada.folder,
        Options {
            checkpoints,
            ..Options::default()
        },
    )
    .unwrap();
    let following = keeper.follow();
    for (circle, rows) in circles.iter().zip(CIRCLE_ROWS) {
        (0..rows / 4000).for_each(|_| drop(keeper.execute(&notes(circle, 4000), &[]).unwrap()));
    }
    eventually("the circles are filled", || ada.status()["pending"] == 0);
    returners
        .iter()
        .for_each(|returner| drop(returner.ok(SYNC)));
    (0..MISSED_WRITES).for_each(|_| add_items(&keeper));
    ada.ok(&[&["circle", "add", "large"], &RETURNERS[..]].concat());
    eventually("the missed writes are applied", || {
        ada.status()["pending"] == 0
    });

    println!("the kills begin");
    let write = || {
        add_items(&keeper);
        circles
            .iter()
            .for_each(|circle| drop(keeper.execute(&notes(circle, ROWS_EACH), &[]).unwrap()));
    };
    let (later_writes, record) = while_repeating(write, || return_in_turn(&returners, &circles));
    drop(following);
    drop(keeper);
    println!("{record:?}, beside {} writes", 3 * later_writes);

    everyone.iter().for_each(|device| drop(device.ok(SYNC)));
    assert_agree(&everyone);
    let (writes, notes) = (
        MISSED_WRITES + later_writes,
        CIRCLE_ROWS.map(|it| it + later_writes * ROWS_EACH),
    );
    for device in everyone {
        assert_eq!(
            View::of(device, &circles),
            View {
                writes,
                notes,
                returners_writes: record.writes
            }
        );
        assert_eq!(device.count("circlestore_conflicts"), 0);
        let [number] = databases(device)[..] else {
            panic!("a staging copy is left");
        };
        let file = device.folder.join(circlestore::database_name(number));
        let connection = match page_file(device) {
            Some(pages) => pages.connect(number).unwrap(),
            None => rusqlite::Connection::open(file).unwrap(),
        };
        let check = connection.query_row("PRAGMA integrity_check", [], |it| it.get(0));
        assert_eq!(check, Ok(String::from("ok")));
    }
    assert!(
        record.kills_in_loads > 0 && record.kills_in_joins > 0,
        "the kills missed"
    );
}

#[derive(Debug, Default)]
struct Record {
    kills: usize,
    kills_in_loads: usize,
    kills_in_joins: usize,
    writes: usize,
}

/// The app of every second one keeps writing.
fn return_in_turn(returners: &[Device], circles: &[String; 2]) -> Record {
    let seconds =
        env::var("CIRCLESTORE_RACE_SECONDS").map_or(0, |seconds| seconds.parse().unwrap());
    let (began, mut record) = (Instant::now(), Record::default());
    for (turn, returner) in returners.iter().enumerate() {
        let due = began + Duration::from_secs(seconds) * turn as u32 / returners.len() as u32;
        thread::sleep(due.saturating_duration_since(Instant::now()));
        let mut come_back = || return_despite_kills(returner, circles, &mut record);
        let busy_writes = if turn % 2 == 1 {
            while_repeating(|| count_a_write(returner), come_back).0
        } else {
            come_back();
            0
        };
        record.writes += busy_writes;
        println!("after {:.1?}: {record:?}", began.elapsed());
    }
    record
}

/// Its app writes once between kills, and must never be shown a part of anything.
fn return_despite_kills(device: &Device, circles: &[String; 2], record: &mut Record) {
    let (mut life, mut inside) = (Duration::from_millis(30), [Duration::from_millis(2); 2]);
    let mut seen = View::of(device, circles);
    loop {
        count_a_write(device);
        record.writes += 1;
        let has_loaded = seen.writes >= MISSED_WRITES;
        let inside = &mut inside[usize::from(has_loaded)];
        let ran = sync_until_killed(device, &mut life, inside);
        let was_inside = databases(device).len() > 1;
        seen = View::of(device, circles).following(&seen);
        if !ran.was_killed() {
            ran.ok();
            assert!(
                seen.writes >= MISSED_WRITES && !seen.notes.contains(&0),
                "{seen:?}"
            );
            return;
        }
        record.kills += 1;
        record.kills_in_loads += usize::from(was_inside && seen.writes < MISSED_WRITES);
        record.kills_in_joins += usize::from(was_inside && seen.writes >= MISSED_WRITES);
    }
}

/// Kills it after `life`, or `inside` after it is seen to have a staging copy. Whichever it was is
/// longer the next time.
fn sync_until_killed(device: &Device, life: &mut Duration, inside: &mut Duration) -> Ran {
    let (mut sync, mut end, mut has_begun) = (device.spawn(SYNC), Instant::now() + *life, false);
    while Instant::now() < end && !sync.has_ended() {
        if !has_begun && databases(device).len() > 1 {
            (end, has_begun) = (Instant::now() + *inside, true);
        }
        thread::sleep(Duration::from_millis(1));
    }
    let span = if has_begun { inside } else { life };
    *span = span.mul_f64(1.7);
    sync.kill()
}

/// What a device's app is shown.
#[derive(Debug, PartialEq)]
struct View {
    writes: usize,
    notes: [usize; 2],
    returners_writes: usize,
}

impl View {
    /// Fails on a part of a write, or of a circle.
    fn of(device: &Device, [larger, large]: &[String; 2]) -> Self {
        let sql = format!(
            "SELECT (SELECT made FROM counter WHERE name = 'ada') AS a, (SELECT count(*) FROM item) AS b,
               (SELECT count(*) FROM note WHERE circle = '{larger}') AS c,
               (SELECT count(*) FROM note WHERE circle = '{large}') AS d,
               (SELECT count(*) FROM note INDEXED BY note_by_body WHERE body >= '') AS e,
               (SELECT made FROM counter WHERE name = 'returners') AS f"
        );
        let row: Vec<usize> = device.rows(&sql)[0]
            .split('|')
            .map(|it| it.parse().unwrap())
            .collect();
        let view = Self {
            writes: row[0],
            notes: [row[2], row[3]],
            returners_writes: row[5],
        };
        assert_eq!(
            [row[1], row[4]],
            [view.writes * ROWS_EACH, view.notes.iter().sum()],
            "{view:?}"
        );
        for (notes, least) in view.notes.into_iter().zip(CIRCLE_ROWS) {
            assert!(
                notes == 0 || (notes >= least && notes.is_multiple_of(ROWS_EACH)),
                "{view:?}"
            );
        }
        view
    }

    /// Fails if it has gone back. A circle that was trimmed meanwhile is hidden while it reloads.
    fn following(self, earlier: &Self) -> Self {
        let notes_go_on = self
            .notes
            .iter()
            .zip(earlier.notes)
            .all(|(now, then)| *now == 0 || *now >= then);
        let writes_go_on =
            self.writes >= earlier.writes && self.returners_writes > earlier.returners_writes;
        assert!(notes_go_on && writes_go_on, "{self:?} after {earlier:?}");
        self
    }
}

/// Returns how often it wrote while `work` ran, and what that returned.
fn while_repeating<T>(write: impl Fn() + Sync, work: impl FnOnce() -> T) -> (usize, T) {
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        let ending = SetOnDrop(&is_over);
        let turns = (0..).take_while(|_| !is_over.load(Ordering::Relaxed));
        let writer = scope.spawn(|| {
            turns
                .inspect(|_| write())
                .inspect(|_| thread::sleep(WRITE_EVERY))
                .count()
        });
        let result = work();
        drop(ending);
        (writer.join().unwrap(), result)
    })
}

fn page_file(device: &Device) -> Option<PageFile> {
    let open = |path| {
        PageFile::open(
            NativeDisk::new(path),
            Device::KEY.into(),
            Settings::default(),
        )
    };
    Some(device.page_file())
        .filter(|it| it.exists())
        .map(|path| open(path).unwrap())
}

fn databases(device: &Device) -> Vec<u64> {
    if let Some(pages) = page_file(device) {
        return pages.databases().unwrap();
    }
    let files = fs::read_dir(&device.folder).unwrap();
    files
        .filter_map(|file| circlestore::database_number(file.ok()?.file_name().to_str()?))
        .collect()
}

fn count_a_write(returner: &Device) {
    returner.write("UPDATE counter SET made = made + 1 WHERE name = 'returners'");
}

fn add_items(device: &circlestore::Device) {
    let items = format!(
        "{} INSERT INTO item SELECT uuid7(), hex(randomblob(8)) FROM n",
        numbers(ROWS_EACH)
    );
    device
        .execute(
            &format!("{items}; UPDATE counter SET made = made + 1 WHERE name = 'ada'"),
            &[],
        )
        .unwrap();
}

fn notes(circle: &str, count: usize) -> String {
    format!(
        "{} INSERT INTO note SELECT '{circle}', uuid7(), hex(randomblob(16)) FROM n",
        numbers(count)
    )
}

fn numbers(count: usize) -> String {
    format!("WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {count})")
}
