//! The lab's own commands, run as a person would run them.

use std::{
    io::{BufRead, BufReader, Read},
    process::{Child, Command, Stdio},
};

use serde_json::Value;

/// Runs a command on a shipped workload, and returns whether it succeeded and what it printed.
fn lab(command: &str, workload: &str, flags: &[&str]) -> (bool, Value) {
    let workload = format!("{}/../../workloads/{workload}", env!("CARGO_MANIFEST_DIR"));
    let output = Command::new(env!("CARGO_BIN_EXE_circlestore-lab"))
        .args([
            command,
            &workload,
            "--json",
            "--scratch",
            env!("CARGO_TARGET_TMPDIR"),
        ])
        .args(flags)
        .output()
        .unwrap();
    eprintln!("{}", String::from_utf8_lossy(&output.stderr));
    (
        output.status.success(),
        serde_json::from_slice(&output.stdout).unwrap(),
    )
}

#[test]
fn the_benchmark_ends_with_the_rows_of_plain_sqlite_on_both_devices() {
    let (succeeded, figures) = lab("bench", "bench.toml", &["--size", "tiny"]);
    assert!(succeeded);
    assert!(
        figures["rows_checked"].as_f64().unwrap() > 500.0,
        "{figures}"
    );
}

#[test]
fn the_benchmark_also_runs_on_encrypted_folders() {
    assert!(lab("bench", "bench.toml", &["--size", "tiny", "--encrypt"]).0);
}

#[test]
fn the_smoke_workload_keeps_every_promise_across_two_processes() {
    let (succeeded, report) = lab("run", "smoke.toml", &["--shards", "2"]);
    assert!(
        succeeded && report["violations"] == 0,
        "{}",
        report["broken"]
    );
    assert!(
        report["rows_in_plain_sqlite"]
            .as_u64()
            .is_some_and(|rows| rows > 2_000)
    );
    assert!(report["devices"]["full"] == 6 && report["devices"]["light"] == 94);
    for class in ["store", "circle", "spanning"] {
        assert!(
            report["visible_p99_ms"][class]
                .as_f64()
                .is_some_and(|wait| wait > 0.0),
            "{class}"
        );
    }
    assert!(report["bytes"]["on_screen_kb_per_second"].as_f64().unwrap() > 5.0);
    assert!(report["happened"]["epochs_opened"].as_u64().unwrap() > 1);
}

/// Checks a report of `stores.toml` at its smoke size.
fn assert_every_store_kept_its_promises(report: &Value) {
    assert!(report["violations"] == 0, "{}", report["broken"]);
    assert!(report["stores"] == 12, "{}", report["unchecked"]);
    assert!(report["writes"]["saved_by_light"].as_u64() > Some(200));
    assert!(report["writes"]["applied"].as_u64() > Some(0));
    assert!(report["longest_wait_ms"]["max"].as_f64() > Some(0.0));
    for wait in ["saved_ms", "visible_ms", "visible_in_circles_ms"] {
        assert!(report[wait]["p99"].as_f64() > Some(0.0), "{wait}");
    }
    assert!(report["generators"]["thread_delay_ms"]["count"].as_u64() > Some(500));
}

#[test]
fn many_stores_keep_every_promise_although_their_relay_is_killed_and_can_be_used_again() {
    let kept = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let keep = format!("--keep={}", kept.path().display());
    // The largest store needs two processes, and the others share a few.
    let flags = ["--size=smoke", "--set=stores.files_a_process=70", &keep];
    let devices = [(); 2].map(|()| {
        let (succeeded, report) = lab("stores", "stores.toml", &flags);
        assert_every_store_kept_its_promises(&report);
        assert!(succeeded);
        assert!(report["happened"]["epochs_opened"].as_u64() > Some(4));
        assert!(report["happened"]["connections_lost"].as_u64() > Some(50));
        for phase in ["steady", "relay_dies"] {
            assert!(report["phases"][phase]["visible_ms"]["max"].as_f64() > Some(0.0));
        }
        for kind in ["relays", "generators"] {
            assert!(report["cores"][kind].as_f64() > Some(0.0));
        }
        ["light", "full"].map(|kind| report["devices"][kind].as_u64().unwrap())
    });
    // The users whom the first run revoked take no part in the second.
    assert!(devices[0] == [194, 6] && devices[1][0] <= 194 - 8);

    let scratch = format!("--scratch={}", kept.path().display());
    let other = ["stores", STORES, "--set=seed=2", &scratch];
    let said = Running::start(&[&other[..], &flags].concat()).failure();
    assert!(said.contains("it was founded with another seed"), "{said}");
}

#[test]
fn a_paced_shard_reads_its_start_time_once_it_is_connected() {
    let mut shard = Running::start(&["stores", STORES, "--size=smoke", "--paced"]);
    std::io::Write::write_all(shard.0.stdin.as_mut().unwrap(), b"1\n").unwrap();
    let said = shard.failure();
    assert!(said.contains("connected; waiting for the time"), "{said}");
    assert!(said.contains("this machine was ready"), "{said}");
}

#[test]
fn shards_that_share_only_a_start_time_leave_files_that_merge_into_one_report() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let path = |name: &str| folder.path().join(name).display().to_string();
    let mut relay = Running::start(&["relay", "--listen=127.0.0.1:0", "--data", &path("relay")]);
    let (url, pid) = (relay.first_line(), relay.0.id().to_string());
    let coordinator = free_address().to_string();
    let start_shards = |further: &str| {
        ["0", "1", "2", "3"].map(|shard| {
            let run = ["stores", STORES, "--size=smoke", "--set=events=[]", further];
            let place = ["--relay", &url, "--shards=4", "--shard", shard];
            let largest = ["--largest-on=2", "--coordinator", &coordinator];
            let files = ["--keep", &path(shard), "--out", &path("")];
            Running::start(&[&run[..], &place, &largest, &files].concat())
        })
    };
    start_shards("--found-only")
        .iter_mut()
        .for_each(Running::succeed);

    // This leaves a busy machine time to connect.
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let (start_at, metered) = (format!("--start-at={}", now + 60), path("meter.json"));
    let meter = [
        "meter",
        &metered,
        &start_at,
        "--seconds=6",
        "--relay-pid",
        &pid,
    ];
    let mut meter = Running::start(&meter);
    start_shards(&start_at)
        .iter_mut()
        .for_each(Running::succeed);
    meter.succeed();

    let files = [0, 1, 2, 3].map(|shard| path(&format!("shard-{shard}.json")));
    let mut merge = vec!["merge", "--json", &metered];
    merge.extend(files.iter().map(String::as_str));
    let report: Value = serde_json::from_str(&Running::start(&merge).first_line()).unwrap();
    assert_every_store_kept_its_promises(&report);
    assert!(report["devices"]["light"] == 194 && report["shards"]["0"]["stores"] == 1);
    assert!(report["shards"]["3"]["finished_seconds"].as_f64() > Some(0.0));
    assert!(report["cores"]["relays"].as_f64() > Some(0.0));
    merge.pop();
    let said = Running::start(&merge).failure();
    assert!(said.contains("there are 0 files of shard 3"), "{said}");
}

/// The relay is killed, and comes back with its disk as it was a few seconds earlier.
#[test]
fn a_relay_that_loses_saved_writes_fails_a_run_of_many_stores() {
    let kept = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let folder = kept.path().display();
    let copy = "kill -STOP $RELAY_PIDS; cp -r relay old; kill -CONT $RELAY_PIDS";
    let restore = "kill -STOP $RELAY_PIDS; mv relay new; mv old relay";
    let harm = format!("cd {folder}; {copy}; sleep 3; {restore}");
    let events =
        format!("--set=events = [{{ at = 1, run = '{harm}' }}, {{ at = 9, kill_relay = 0 }}]");
    let flags = [
        "--size=smoke",
        "--set=load = { seconds = 9, settle_seconds = 2 }",
        "--set=stores = { count = 3, with_full_devices = 0 }",
        &format!("--keep={folder}"),
        &events,
    ];
    let (succeeded, report) = lab("stores", "stores.toml", &flags);
    assert!(!succeeded);
    let lost = &report["broken"]["saved_reaches_all"];
    assert!(lost["count"].as_u64() > Some(100), "{report}");
    assert!(lost["examples"][0].as_str().unwrap().starts_with("store "));
}

#[test]
fn a_store_that_has_lost_a_day_resumes_with_every_write() {
    let mut lab = std::process::Command::new(env!("CARGO_BIN_EXE_circlestore-lab"));
    lab.args("resume --devices 8 --circles 2 --writes 3 --wait 1".split(' '));
    let output = lab.output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn a_relay_that_is_killed_under_load_loses_nothing_and_shows_as_a_stall() {
    let (succeeded, report) = lab(
        "run",
        "smoke.toml",
        &["--set", "events = [{ at = 3, kill_relay = 2 }]"],
    );
    assert!(
        succeeded && report["violations"] == 0,
        "{}",
        report["broken"]
    );
    assert!(
        report["longest_stall_ms"]
            .as_f64()
            .is_some_and(|stall| stall > 1000.0),
        "{report}"
    );
}

/// The fault trials judge by such a run. Narrow links stand in for a lack of processor time, and half a second for
/// their two minutes.
// Known issue cluster-2.
#[test]
#[should_panic(expected = "a slow device counts as one that has stopped")]
fn a_run_waits_for_devices_that_are_still_advancing() {
    let settings = [
        "--set=links = [{ share = 0.2, round_trip_ms = 20, mbit_s = 0.03 }]",
        "--set=load.seconds = 3",
        "--set=load.settle_seconds = 0.5",
        "--set=people.full = 2",
        "--set=past.away_share = 0",
        "--set=sessions.short_share = 0",
        "--set=events = []",
    ];
    let (_, report) = lab("run", "smoke.toml", &settings);
    let missed = &report["broken"]["saved_reaches_all"];
    assert!(
        missed.is_null(),
        "a slow device counts as one that has stopped: {missed}"
    );
}

fn can_make_a_link() -> bool {
    let status = Command::new("unshare")
        .args(["--net", "--map-root-user", "test", "-w", "/dev/net/tun"])
        .status();
    let can = status.is_ok_and(|status| status.success());
    if !can {
        eprintln!("Skipped: the shaped link needs root, or user namespaces and /dev/net/tun.");
    }
    can
}

/// The command itself fails if a phone's rows differ from plain SQLite's.
#[test]
fn every_case_of_the_phone_ends_with_the_rows_of_plain_sqlite() {
    if !can_make_a_link() {
        return;
    }
    let sizes = [
        "phone = { repeats = 1, day_syncs = 2, day_seconds_on_screen = 1 }",
        "people = { users = 12, devices = 24, full = 4, circles = 6, supervisor_circles = 4 }",
        "data.tables = { patient.rows = 100, visit.rows = 1_500, supply.rows = 20, task.rows = 80 }",
        "phone.writes_a_day = 1_000",
    ];
    let flags = sizes.map(|size| ["--set", size]).concat();
    let (succeeded, report) = lab("phone", "bulk.toml", &flags);
    assert!(succeeded);
    let cases = report["cases"].as_array().unwrap();
    let case = |name: &str| cases.iter().find(|it| it["case"] == name).unwrap();
    let figure = |name: &str, figure: &str| case(name)[figure].as_f64().unwrap();
    // The link really delays packets: no download takes less than two round trips.
    assert!(figure("12 minutes", "bare_download_seconds") > 0.14);
    assert!(figure("12 minutes, 850 ms", "bare_download_seconds") > 1.7);
    assert!(figure("70 hours", "down_mb") > figure("12 minutes", "down_mb"));
    assert!(figure("a day", "written_mb") > 0.0);
}

#[test]
fn an_ordinary_nurse_among_many_authors_gets_each_figure_with_its_floor() {
    if !can_make_a_link() {
        return;
    }
    let cases =
        "--cases=minutes,hours,queue,join,install,supervisor-install,first-joiner,lossy,peak";
    let (succeeded, report) = lab("phone", "realistic.toml", &["--size=tiny", cases]);
    assert!(succeeded);
    let conditions = &report["conditions"];
    assert!(conditions["authors"].as_u64() > Some(30), "{conditions}");
    // She is in a fifth of the circles.
    let share = conditions["nurses_share"].as_f64().unwrap();
    assert!((0.05..0.3).contains(&share), "{conditions}");
    let cases = report["cases"].as_array().unwrap();
    let case = |name: &str| {
        let is_named = |it: &&Value| it["case"].as_str().unwrap().starts_with(name);
        cases.iter().find(is_named).expect(name)
    };
    for (name, floor) in [
        ("12 minutes", "/bare_download_seconds"),
        ("11 hours", "/bare_download_seconds"),
        ("11 hours, 300 ms", "/bare_download_seconds"),
        ("first install", "/bare_download_seconds"),
        ("install in 2", "/bare_download_seconds"),
        ("join", "/plain_sqlite_seconds"),
        ("first joiner, store", "/plain_sqlite_seconds"),
        ("first joiner, circle", "/plain_sqlite_seconds"),
        ("second joiner, circle", "/plain_sqlite_seconds"),
        ("on screen at the peak", "/targets/0/floor"),
        ("on screen at the peak", "/targets/1/floor"),
    ] {
        let case = case(name);
        assert!(case.pointer(floor).unwrap().as_f64() > Some(0.0), "{case}");
        assert!(case["down_mb"].as_f64() > Some(0.0), "{case}");
    }
}

#[test]
fn the_benchmark_and_the_fleet_also_run_on_schedules_and_notes() {
    assert!(lab("bench", "bench-realistic.toml", &["--size=tiny"]).0);
    let (succeeded, report) = lab("run", "realistic.toml", &["--size=tiny"]);
    assert!(succeeded, "{}", report["broken"]);
    assert!(report["rows_in_plain_sqlite"].as_u64() > Some(1_700));
}

/// A process of the lab, which is killed when this is dropped.
struct Running(Child);

impl Running {
    fn start(arguments: &[&str]) -> Self {
        let mut command = Command::new(env!("CARGO_BIN_EXE_circlestore-lab"));
        command
            .args(arguments)
            .current_dir(env!("CARGO_TARGET_TMPDIR"));
        command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        Self(command.spawn().unwrap())
    }

    fn first_line(&mut self) -> String {
        let mut lines = BufReader::new(self.0.stdout.as_mut().unwrap()).lines();
        lines.next().unwrap().unwrap()
    }

    /// Whether it succeeded, and what it said.
    fn ending(&mut self) -> (bool, String) {
        let mut said = String::new();
        let errors = self.0.stderr.as_mut().unwrap();
        errors.read_to_string(&mut said).unwrap();
        (self.0.wait().unwrap().success(), said)
    }

    fn succeed(&mut self) {
        let (succeeded, said) = self.ending();
        assert!(succeeded, "{said}");
    }

    /// What it said before it failed.
    fn failure(&mut self) -> String {
        let (succeeded, said) = self.ending();
        assert!(!succeeded, "{said}");
        said
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

const SMOKE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/smoke.toml");
const STORES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/stores.toml");

fn free_address() -> std::net::SocketAddr {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    listener.local_addr().unwrap()
}

#[test]
fn a_shard_that_dies_or_falls_silent_ends_the_run_with_an_error() {
    for signal in ["-KILL", "-STOP"] {
        let coordinator = format!("--coordinator={}", free_address());
        // Shard 0 prints a line before the load, and then waits for input that never comes.
        let mut first = Running::start(&["run", SMOKE, "--paced", "--shards=2", &coordinator]);
        let second = Running::start(&["run", "--shard=1", &coordinator]);
        first.first_line();
        let kill = format!("kill {signal} {}", second.0.id());
        assert!(
            Command::new("sh")
                .args(["-c", &kill])
                .status()
                .unwrap()
                .success()
        );
        let said = first.failure();
        assert!(said.contains("shard 1 has gone"), "{said}");
    }
}

#[test]
fn a_relay_whose_certificate_is_not_trusted_ends_the_run_with_an_error() {
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().join(name).display().to_string();
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let (data, certificate, key) = (path("data"), path("certificate"), path("key"));
    std::fs::write(&certificate, made.cert.pem()).unwrap();
    std::fs::write(&key, made.signing_key.serialize_pem()).unwrap();
    let relay = ["relay", "--listen=127.0.0.1:0", "--data", &data];
    let mut sound = Running::start(&relay);
    let tls = [
        "relay",
        "--listen=127.0.0.1:0",
        "--data",
        &path("other"),
        "--tls-cert",
        &certificate,
        "--tls-key",
        &key,
    ];
    let mut untrusted = Running::start(&tls);
    let relays = [sound.first_line(), untrusted.first_line()].join(",");
    let said = Running::start(&["run", SMOKE, "--relay", &relays]).failure();
    assert!(said.contains("the handshake with wss://"), "{said}");
}

#[test]
fn devices_that_are_behind_can_also_be_in_short_sessions() {
    let settings = [
        "--set=past.away_share = 1",
        "--set=sessions = { short_share = 1, open_seconds = 1 }",
        "--set=events = []",
    ];
    let (succeeded, report) = lab("run", "smoke.toml", &settings);
    assert!(succeeded, "{}", report["broken"]);
    assert!(
        report["opened_to_current_ms"]["count"].as_u64().unwrap() > 200,
        "{report}"
    );
}

#[test]
fn devices_in_pockets_are_sent_little_and_still_keep_every_promise() {
    let settings = [
        "--set=people.on_screen = 0.3",
        "--set=load.pocket_share = 0.01",
        "--set=sessions.pocket_share = 0.5",
    ];
    let (succeeded, report) = lab("run", "smoke.toml", &settings);
    assert!(succeeded, "{}", report["broken"]);
    let rate = |place: &str| {
        report["bytes"][format!("{place}_kb_per_second")]
            .as_f64()
            .unwrap()
    };
    assert!(
        rate("in_pocket") < rate("on_screen") / 2.0,
        "{}",
        report["bytes"]
    );
    assert!(
        report["visible_p99_share"]["store"].as_f64().unwrap() < 0.6,
        "{report}"
    );
}

#[test]
fn every_workload_of_the_fleet_has_targets_that_name_figures_of_its_report() {
    let names = [
        "peak",
        "one-in-five",
        "one-machine",
        "slow-links",
        "burst",
        "machine-dies",
        "churn",
        "join-reload",
        "reconnect",
    ];
    let tiny = [
        "people = { users = 20, devices = 60, full = 8, circles = 4, circle_size = [3, 5], supervisor_circles = 0, full_circles = 0, on_screen = 0.9 }",
        "data.tables = { patient.rows = 20, visit.rows = 100, task.rows = 20, note.rows_in_busiest_circle = 2_000 }",
        "past = { busiest_circle_writes = 0, hours_behind = 0.001 }",
        "load = { seconds = 3, rate = [[0, 60]] }",
        "events = [{ at = 1, open = 0.333 }, { at = 1, join_busiest = 1 }]",
    ];
    for name in names {
        let (succeeded, report) = lab(
            "run",
            &format!("{name}.toml"),
            &tiny.map(|it| ["--set", it]).concat(),
        );
        assert!(succeeded, "{name}: {}", report["broken"]);
        let targets = report["targets"].as_object().unwrap();
        assert!(targets.len() > 1, "{name}");
        for figure in targets.keys() {
            // A figure is null if so small a run timed nothing for it.
            let path = format!("/{}", figure.replace('.', "/"));
            assert!(
                report.pointer(&path).is_some(),
                "{name} has no figure {figure}"
            );
        }
    }
}

#[test]
fn the_control_carries_what_it_is_asked_to_and_fails_when_its_sender_dies() {
    let mut sender = Running::start(&["control", "send", "--listen=127.0.0.1:0"]);
    let address = sender.first_line();
    let read = [
        "control",
        "read",
        "--senders",
        &address,
        "--connections=10",
        "--json",
    ];
    let mut brief = Running::start(&[&read[..], &["--seconds=2"]].concat());
    let mut long = Running::start(&[&read[..], &["--seconds=600"]].concat());
    let figures: Value = serde_json::from_str(&brief.first_line()).unwrap();
    assert_eq!(figures["carried_mb_per_second"], 0.5, "{figures}");
    drop(sender);
    long.failure();
}

#[test]
fn plain_sqlite_checks_a_schema_with_merge_rules_and_a_table_for_admins() {
    let parts = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/parts");
    let mut schema = std::fs::read_to_string(format!("{parts}/larkspur.sql")).unwrap();
    for (after, rule) in [
        ("CREATE TABLE patient (", "write: admins"),
        ("status    TEXT", "merge: first"),
        ("carer     TEXT", "merge: first"),
        ("quantity INTEGER", "merge: sum"),
        ("done     INTEGER", "merge: sum"),
    ] {
        assert!(schema.contains(after));
        schema = schema.replace(after, &format!("{after} /* {rule} */"));
    }
    let setting = format!("data.schema = '''{schema}'''");
    let (succeeded, report) = lab("run", "smoke.toml", &["--set", &setting]);
    assert!(
        succeeded && report["violations"] == 0,
        "{}",
        report["broken"]
    );
    assert!(report["rows_in_plain_sqlite"].as_u64() > Some(2_000));
}
