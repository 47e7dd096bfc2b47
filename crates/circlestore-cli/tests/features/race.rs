//! Migrations race writes that were made offline under the older schema, while the sequencer is
//! killed.
//!
//! In each round Ada renames one column and drops another, in the store and in a circle. Ben's
//! writes go out at the same moment as her migration, and Cleo's only after it.

use std::{
    collections::BTreeMap,
    env,
    time::{Duration, Instant},
};

use rustix::process::Signal;
use serde_json::json;

use crate::{
    relays::Relays,
    rig::{Device, Process, Site, assert_agree},
};

const SCHEMA: &str = "
    CREATE TABLE stock (id TEXT PRIMARY KEY, taken INTEGER NOT NULL /* merge: sum */);
    CREATE TABLE shift (id TEXT PRIMARY KEY, carer TEXT /* merge: first */);
    CREATE TABLE visit (id TEXT PRIMARY KEY, text0 TEXT, extra0 TEXT);
    CREATE TABLE note (
      circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, text0 TEXT, extra0 TEXT,
      visit  TEXT NOT NULL REFERENCES visit ON DELETE CASCADE, PRIMARY KEY (circle, id)
    );
    INSERT INTO stock VALUES ('gloves', 0)";
const TABLES: [&str; 2] = ["visit", "note"];
const ROUNDS: usize = 4;
/// Each round uses up a column of each table.
const MOST_ROUNDS: usize = 100;
const WRITES_EACH: usize = 8;
/// It outlasts any fault.
const SYNC: &[&str] = &["sync", "--timeout", "170"];

struct Race<'a> {
    relays: &'a Relays,
    site: Site,
    team: String,
    ada: Device,
    ben: Device,
    cleo: Device,
    rounds: usize,
    writes: Vec<Written>,
}

/// A write of one visit and its note.
struct Written {
    id: String,
    key: String,
    /// The migration that drops the columns in which it wrote.
    migration: String,
}

pub fn migrations_race_offline_writes(relays: &Relays) {
    let site = Site::new();
    let ada = relays.found(&site, SCHEMA);
    let [ben, cleo, dan] = ["ben", "cleo", "dan"].map(|name| ada.invite(name));
    let team = ada.circle("team", &["ben", "cleo", "dan"]);
    Device::spread(&[&ada, &ben, &cleo, &dan]);
    dan.sync();
    let mut watch = dan.spawn(&[
        "watch",
        "SELECT count(*) AS visits, (SELECT count(*) FROM note) AS notes FROM visit",
    ]);

    let mut race = Race {
        relays,
        site,
        team,
        ada,
        ben,
        cleo,
        rounds: 0,
        writes: Vec::new(),
    };
    let seconds =
        env::var("CIRCLESTORE_RACE_SECONDS").map_or(0, |seconds| seconds.parse().unwrap());
    let end = Instant::now() + Duration::from_secs(seconds);
    println!("the race begins");
    while race.rounds < ROUNDS || (Instant::now() < end && race.rounds < MOST_ROUNDS) {
        race.run_round(&mut watch);
    }
    race.check_watch(watch);
    race.check_outcome(&dan);
    race.check_late_joiner();
}

impl Race<'_> {
    fn run_round(&mut self, watch: &mut Process) {
        let round = self.rounds;
        let before = self.insertion(&format!("ada-{round}"), "erased");
        self.ada.write(&format!(
            "{before}; INSERT INTO shift VALUES ('{round}', NULL)"
        ));
        [&self.ada, &self.ben, &self.cleo]
            .iter()
            .for_each(|device| drop(device.ok(SYNC)));

        let migration = self.ada.field(
            &[
                "migrate",
                "--destroy",
                &self.site.file("migration.sql", self.migration()),
            ],
            "id",
        );
        let claim = format!("UPDATE shift SET carer = uuid7() WHERE id = '{round}'");
        let claims = [&self.ben, &self.cleo].map(|carer| carer.write(&claim));
        for (name, carer) in [("ben", &self.ben), ("cleo", &self.cleo)] {
            for key in (0..WRITES_EACH).map(|number| format!("{name}-{round}-{number}")) {
                let id = carer.write(
                    &(self.insertion(&key, "kept") + "; UPDATE stock SET taken = taken + 1"),
                );
                self.writes.push(Written {
                    id,
                    key,
                    migration: migration.clone(),
                });
            }
        }
        self.send_while_the_sequencer_dies(watch);

        let outcomes = [
            self.ada.outcome(&migration),
            self.ben.outcome(&claims[0]),
            self.cleo.outcome(&claims[1]),
        ];
        assert_eq!(
            outcomes,
            ["applied", "applied", "lost ChangedSinceRead"],
            "round {round}"
        );
        self.rounds += 1;
    }

    /// It dies either with everything waiting for it, or once some of Ben's writes are through.
    fn send_while_the_sequencer_dies(&self, watch: &mut Process) {
        let (sequencer, shown) = (self.relays.sequencer(), self.visits_before(self.rounds) + 1);
        let is_frozen = self.rounds % 2 == 1;
        self.relays
            .tell("pause", sequencer.as_deref().filter(|_| is_frozen));
        let bens = self.ben.spawn(SYNC);
        if !is_frozen {
            watch.await_where(|printed| {
                visits(printed).last().is_some_and(|visits| *visits > shown)
            });
        }
        let adas = self.ada.spawn(SYNC);
        if is_frozen {
            std::thread::sleep(Duration::from_millis(300));
        }
        self.relays.tell("kill", sequencer.as_deref());
        [bens, adas]
            .into_iter()
            .for_each(|sync| drop(sync.wait().ok()));
        let cleos = self.cleo.spawn(SYNC);
        self.relays.restart();
        cleos.wait().ok();
    }

    fn insertion(&self, key: &str, fate: &str) -> String {
        let (team, columns) = (&self.team, format!("id, text{0}, extra{0}", self.rounds));
        let values = format!("'{key}', 'about {key}', '{fate} {key}'");
        format!(
            "INSERT INTO visit ({columns}) VALUES ({values});
             INSERT INTO note ({columns}, circle, visit) VALUES ({values}, '{team}', '{key}')"
        )
    }

    fn migration(&self) -> String {
        let (now, next) = (self.rounds, self.rounds + 1);
        let alter = |table| {
            format!(
                "ALTER TABLE {table} RENAME text{now} TO text{next}; ALTER TABLE {table} DROP extra{now};
                 ALTER TABLE {table} ADD extra{next} TEXT;"
            )
        };
        TABLES.map(alter).concat()
    }

    fn visits_before(&self, round: usize) -> u64 {
        (round * (1 + 2 * WRITES_EACH)) as u64
    }

    /// The live query never showed half of a write, nor went back.
    fn check_watch(&self, mut watch: Process) {
        watch.await_where(|printed| {
            visits(printed).last() == Some(&self.visits_before(self.rounds))
        });
        assert!(visits(&watch.stop(Signal::TERM).stdout).is_sorted());
    }

    /// Each write is in the log once, and applied whole. What it said in a dropped column is kept
    /// only if it came late.
    fn check_outcome(&self, dan: &Device) {
        assert_agree(&[&self.ada, &self.ben, &self.cleo, dan]);
        let (log, mut positions) = (dan.ok(&["log", "--limit", "100000"]), BTreeMap::new());
        for entry in log["entries"].as_array().unwrap() {
            assert_eq!(
                positions.insert(entry["id"].as_str().unwrap(), entry["position"].as_u64()),
                None
            );
        }
        let is_late = |write: &&Written| positions[&*write.id] > positions[&*write.migration];
        let mut late: Vec<_> = self
            .writes
            .iter()
            .filter(is_late)
            .map(|it| format!("kept {}", it.key))
            .collect();
        late.sort();
        println!(
            "{} migrations raced {} writes, of which {} came late",
            self.rounds,
            self.writes.len(),
            late.len()
        );

        for table in TABLES {
            let whole = dan.count(&format!(
                "{table} WHERE text{} = 'about ' || id",
                self.rounds
            ));
            assert_eq!(whole as u64, self.visits_before(self.rounds));
            let kept = format!(
                "SELECT value FROM circlestore_conflicts, json_each(content)
                 WHERE error = 'ColumnDropped' AND table_name = '{table}' AND key LIKE '%(dropped)' ORDER BY 1"
            );
            assert_eq!(dan.rows(&kept), late);
        }
        assert_eq!(
            dan.rows("SELECT taken FROM stock"),
            [self.writes.len().to_string()]
        );
        assert!(dan.has_on_disk("about ada-0") && !dan.has_on_disk("erased ada"));
    }

    /// An encrypted device replays the circle from before every migration, and can search it.
    fn check_late_joiner(&self) {
        let (joiner, key) = (
            self.site.device("joiner"),
            self.site.file("key", [0xa7; 32]),
        );
        let run = |words: &[&str]| joiner.ok(&[words, &["--key-file", &key]].concat());
        run(&[
            "join",
            "--expect",
            "link",
            &self.ben.field(&["link"], "code"),
        ]);
        run(&[
            "local",
            &format!(
                "CREATE VIRTUAL TABLE search__note USING fts5(text{}, content = note)",
                self.rounds
            ),
        ]);
        let found = run(&["sql", "SELECT count(*) AS n FROM search__note('cleo')"]);
        assert_eq!(found["rows"], json!([{ "n": self.rounds * WRITES_EACH }]));
        self.ada.sync();
        assert_eq!(
            run(&["status"])["audiences"],
            self.ada.status()["audiences"]
        );
        assert!(!joiner.has_on_disk("about "));
    }
}

/// Each result of the live query so far. A visit never comes without its note.
fn visits(printed: &str) -> Vec<u64> {
    let results = printed
        .split_inclusive('\n')
        .filter(|line| line.ends_with('\n'));
    let count = |line| {
        let row = &serde_json::from_str::<serde_json::Value>(line).unwrap()["rows"][0];
        assert_eq!(row["visits"], row["notes"], "{line}");
        row["visits"].as_u64().expect(line)
    };
    results.map(count).collect()
}
