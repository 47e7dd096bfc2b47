//! Prints how long an app waits for a query or a commit while its device takes a large table through a migration.
//!
//! `cargo run --release -p circlestore --example migration_wait -- [ROWS] [drop|convert|index|add] [plain|encrypted] [in-place]`
//!
//! The phone is a process of its own, so that its memory can be measured. It checks that every write has arrived.

use std::{
    env,
    io::{BufRead, BufReader},
    path::Path,
    process::{Command, Stdio},
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use circlestore::{Device, Invitation, NewStore, Options, Value};
use circlestore_relay::{Config, Relay};

type Outcome<T = ()> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

const SCHEMA: &str = "
    CREATE TABLE visit (id TEXT PRIMARY KEY, patient TEXT NOT NULL, starts INTEGER, miles INTEGER, remark TEXT);
    CREATE INDEX visit_by_patient ON visit (patient, starts);";
const FILL: &str = "
    WITH RECURSIVE number (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM number WHERE n < ?)
    INSERT INTO visit SELECT 'v' || n, 'p' || abs(random() % 12000), 1700000000 + n * 60, n % 40, hex(randomblob(20))
    FROM number";
/// Each migration ends with this, by which the app sees that it has arrived.
const MARKER: &str = "; CREATE TABLE migrated (id INTEGER PRIMARY KEY)";
const PAUSE: Duration = Duration::from_millis(10);
/// Each write that is made meanwhile is converted at the switch, so a rate that no nurse reaches would measure that.
const PAUSE_BETWEEN_WRITES: Duration = Duration::from_millis(250);

fn main() -> Outcome {
    let arguments = Vec::from_iter(env::args().skip(1));
    let argument = |index: usize, default| arguments.get(index).map_or(default, String::as_str);
    let mut options = Options {
        key: (argument(2, "plain") == "encrypted").then(|| [7; 32].into()),
        ..Options::default()
    };
    if argument(3, "") == "in-place" {
        options.checkpoints.in_place_rows = u64::MAX;
    }
    if argument(0, "") == "phone" {
        return be_the_phone(Path::new(argument(1, "")), options);
    }
    let ddl = match argument(1, "drop") {
        "drop" => "ALTER TABLE visit DROP COLUMN remark",
        "convert" => "UPDATE visit SET miles = miles * 1609",
        "index" => "CREATE INDEX visit_by_remark ON visit (remark)",
        "add" => "ALTER TABLE visit ADD COLUMN ends INTEGER",
        other => return Err(format!("no migration is called {other}").into()),
    };

    let (folder, runtime) = (tempfile::tempdir()?, tokio::runtime::Runtime::new()?);
    let path = |name| folder.path().join(name);
    let relay = runtime.block_on(Relay::start(Config::new(
        path("relay"),
        "127.0.0.1:0".parse()?,
    )))?;
    let plain = rusqlite::Connection::open(path("plain.db"))?;
    plain.execute_batch(SCHEMA)?;
    plain.execute(FILL, [argument(0, "400000").parse::<i64>()?])?;
    let store = NewStore {
        relays: vec![relay.url()],
        schema: SCHEMA.into(),
        user: "Ada".into(),
        token: None,
    };
    let ada = Device::import(&path("ada"), &store, &path("plain.db"), Options::default())?;
    let code = ada.invite("Ben", false, Invitation::WEEK)?.code;
    ada.sync(None)?;
    drop(Device::join(&path("ben"), &code, options.clone())?);

    let mut phone = Command::new(env::current_exe()?)
        .args(["phone".as_ref(), path("ben").as_os_str()])
        .args([argument(2, "plain"), argument(3, "")])
        .stdout(Stdio::piped())
        .spawn()?;
    let mut lines = BufReader::new(phone.stdout.take().ok_or("no pipe")?).lines();
    lines.next().ok_or("the phone has not started")??;
    ada.migrate(&format!("{ddl}{MARKER}"))?;
    ada.sync(None)?;
    lines.try_for_each(|line| line.map(|it| println!("{it}")))?;
    ada.sync(None)?;
    let ben = Device::open(&path("ben"), options)?;
    ben.sync(None)?;
    match phone.wait()?.success() && digests(&ada)? == digests(&ben)? {
        true => Ok(()),
        false => Err("the phone has failed, or has other rows".into()),
    }
}

fn digests(device: &Device) -> Outcome<Vec<String>> {
    let audiences = device.status()?.audiences.into_values();
    Ok(audiences.map(|it| it.digest.to_string()).collect())
}

fn be_the_phone(folder: &Path, options: Options) -> Outcome {
    let device = Device::open(folder, options)?;
    let _following = device.follow();
    device.sync(None)?;
    println!("ready");
    let (began, is_over) = (Instant::now(), AtomicBool::new(false));
    let repeat =
        |action: &dyn Fn(i64) -> circlestore::Result<()>, pause| -> Outcome<(i64, Duration)> {
            let (mut count, mut longest) = (0, Duration::ZERO);
            while !is_over.load(Ordering::SeqCst) {
                let start = Instant::now();
                action(count)?;
                (count, longest) = (count + 1, longest.max(start.elapsed()));
                thread::sleep(pause);
            }
            Ok((count, longest))
        };
    let query = |n: i64| {
        let sql = "SELECT starts FROM visit WHERE patient = 'p' || ?";
        device.query(sql, &[n.into()]).map(drop)
    };
    let commit = |n: i64| {
        let sql = "INSERT INTO visit (id, patient, miles) VALUES ('new' || ?, 'new', 7)";
        device.execute(sql, &[n.into()]).map(drop)
    };
    let (queries, commits, took) = thread::scope(|scope| {
        let queries = scope.spawn(|| repeat(&query, PAUSE));
        let commits = scope.spawn(|| repeat(&commit, PAUSE_BETWEEN_WRITES));
        while device.query("SELECT * FROM migrated", &[]).is_err() {
            thread::sleep(PAUSE);
        }
        let took = began.elapsed();
        // Wiping out what was dropped comes afterwards, and must not hold up the app either.
        thread::sleep(Duration::from_secs(5));
        is_over.store(true, Ordering::SeqCst);
        (queries.join(), commits.join(), took)
    });
    let (_, longest_query) = queries.map_err(|_| "a panic")??;
    let (writes, longest_commit) = commits.map_err(|_| "a panic")??;
    device.sync(None)?;
    let arrived = device.query("SELECT count(*) FROM visit WHERE patient = 'new'", &[])?;
    if arrived.rows[0][0] != Value::from(writes) {
        return Err("a write is missing".into());
    }
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak = status.lines().find_map(|it| it.strip_prefix("VmHWM:"));
    println!("longest query: {} ms", longest_query.as_millis());
    println!(
        "longest commit: {} ms, of {writes}",
        longest_commit.as_millis()
    );
    println!("migrated after: {} ms", took.as_millis());
    println!("peak memory: {}", peak.map_or("unknown", str::trim));
    Ok(())
}
