//! `feed --postgres` keeps a real PostgreSQL equal to a device's rows.

mod shared_database;

use std::{fs, process::Command};

use crate::{
    nodes::Nodes,
    rig::{
        Device, Guide, Process, Ran, Relay, Site, circlestore, copy_folder, eventually, program,
    },
};

const SCHEMA: &str = "
    CREATE TABLE item (id INTEGER PRIMARY KEY, body TEXT);
    CREATE TABLE note (
      circle TEXT NOT NULL REFERENCES circlestore_circles, id INTEGER, item INTEGER REFERENCES item ON DELETE CASCADE,
      PRIMARY KEY (circle, id))";
/// It means the same to SQLite and to PostgreSQL.
const ALL_ROWS: &str = "SELECT 'store', id, coalesce(body, '') FROM item
    UNION ALL SELECT circle, id, coalesce(CAST(item AS TEXT), '') FROM note ORDER BY 1, 2";

/// It is one test because PostgreSQL takes longer to start than any of its parts takes to run.
#[test]
fn postgresql_stays_equal_to_the_device() {
    play(&[
        through_kills,
        through_migrations_and_lost_access,
        through_a_load,
        through_retirings,
        through_a_recovery_and_a_restored_folder,
        with_odd_names_and_values,
        as_the_guide_says,
    ]);
}

fn play(stories: &[fn(&Target)]) {
    let nodes = Nodes::start();
    let primary = nodes.leader("postgres");
    std::thread::scope(|scope| {
        for (number, story) in stories.iter().enumerate() {
            let target = Target::new(&nodes, &primary, number);
            scope.spawn(move || story(&target));
        }
    });
}

/// An empty schema in PostgreSQL.
struct Target<'a> {
    nodes: &'a Nodes,
    node: &'a str,
    schema: String,
    url: String,
    authority: String,
}

impl<'a> Target<'a> {
    fn new(nodes: &'a Nodes, node: &'a str, number: usize) -> Self {
        let (schema, storage) = (format!("story_{number}"), nodes.storage());
        nodes.sql(
            node,
            &format!("CREATE SCHEMA {schema} AUTHORIZATION circlestore"),
        );
        Self {
            url: format!(
                "{}&options=-csearch_path%3D{schema}",
                storage.postgres.unwrap()
            ),
            authority: storage.cluster_ca.unwrap().display().to_string(),
            nodes,
            node,
            schema,
        }
    }

    fn start(&self, device: &Device, flags: &[&str]) -> Process {
        let words = [
            "feed",
            "--postgres",
            &self.url,
            "--postgres-ca",
            &self.authority,
        ];
        device.spawn(&[&words, flags].concat())
    }

    fn follow(&self, device: &Device) -> Process {
        self.start(device, &["copy"])
    }

    fn once(&self, device: &Device) -> Ran {
        self.start(device, &["copy", "--once"]).wait()
    }

    fn rows(&self, sql: &str) -> Vec<String> {
        let sql = format!("SET search_path = {}; {sql}", self.schema);
        let printed = self.nodes.run_client("psql", self.node, &["-qAtc", &sql]);
        printed.lines().map(String::from).collect()
    }

    #[track_caller]
    fn await_equal(&self, feed: &mut Process, device: &Device, sql: &str) {
        device.sync();
        let expected = device.rows(sql);
        eventually("PostgreSQL has the device's rows", || {
            assert!(!feed.has_ended(), "{}", feed.stdout());
            self.rows("SELECT to_regclass('circlestore_feed') IS NULL") == ["f"]
                && self.rows(sql) == expected
        });
    }
}

/// Ada writes, and Ben's device is copied. Both are in the circle `team`.
struct Agency {
    relay: Relay,
    ada: Device,
    ben: Device,
    team: String,
    site: Site,
}

impl Agency {
    fn new(schema: &str, relay_flags: &[&str]) -> Self {
        let site = Site::new();
        let relay = Relay::new(site.path("relay")).with(relay_flags).started();
        let ada = site.store(&relay.url, schema);
        let ben = ada.invite("ben");
        let team = ada.circle("team", &["ben"]);
        Self {
            relay,
            ada,
            ben,
            team,
            site,
        }
    }

    fn write(&self, sql: &str) {
        self.ada.write(&sql.replace("$team", &self.team));
        self.ada.sync();
    }

    fn add(&self, id: usize) {
        self.write(&format!(
            "INSERT INTO item VALUES ({id}, 'new'); INSERT INTO note VALUES ('$team', {id}, {id})"
        ));
    }

    fn migrate(&self, sql: &str) {
        let file = self.site.file("migration.sql", sql);
        assert_eq!(self.ada.change(&["migrate", "--destroy", &file]), "applied");
    }
}

fn through_kills(target: &Target) {
    let agency = Agency::new(SCHEMA, &[]);
    target.once(&agency.ben).ok();
    // A change that took effect twice would be here twice.
    target.rows(
        "CREATE TABLE effect (id bigint); GRANT ALL ON effect TO PUBLIC;
         CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO effect VALUES (new.id); RETURN new; END';
         CREATE TRIGGER keep AFTER INSERT OR UPDATE ON item FOR EACH ROW EXECUTE FUNCTION keep()",
    );
    for round in 0..10 {
        let feed = target.follow(&agency.ben);
        (0..3).for_each(|step| agency.add(round * 3 + step));
        assert!(feed.kill().was_killed());
    }
    // Two take turns, and PostgreSQL ends the session of one in the middle of its turn.
    let [mut feed, _second] = [(); 2].map(|()| target.follow(&agency.ben));
    agency.add(30);
    target.await_equal(&mut feed, &agency.ben, ALL_ROWS);
    let holder = format!(
        "FROM pg_locks WHERE locktype = 'advisory' AND objid = hashtext('\"{}\"')::oid AND pg_backend_pid() = ANY (pg_blocking_pids(pid))",
        target.schema
    );
    let ended = target.rows(&format!(
        "SET statement_timeout = '2min'; LOCK circlestore_feed;
         DO $$ BEGIN WHILE NOT EXISTS (SELECT {holder}) LOOP PERFORM pg_sleep(0.05); END LOOP; END $$;
         SELECT pg_terminate_backend(pid) {holder}"
    ));
    assert_eq!(ended, ["t"]);
    agency.add(31);
    agency.write("DELETE FROM item WHERE id < 5");
    target.await_equal(&mut feed, &agency.ben, ALL_ROWS);
    assert_eq!(
        target.rows("SELECT count(*), count(DISTINCT id) FROM effect"),
        ["32|32"]
    );
}

fn through_migrations_and_lost_access(target: &Target) {
    let agency = Agency::new(SCHEMA, &[]);
    let assert_equal = |sql: &str| {
        target.once(&agency.ben).ok();
        assert_eq!(target.rows(sql), agency.ben.rows(sql));
    };
    (1..4).for_each(|id| agency.add(id));
    assert_equal(ALL_ROWS);
    target.rows("CREATE INDEX added_by_hand ON item (id)");

    agency.write("UPDATE item SET body = id * 7");
    agency.migrate(
        "ALTER TABLE note ADD COLUMN mood TEXT DEFAULT 'it''s fine'; ALTER TABLE note ADD COLUMN spare INTEGER;
         CREATE TABLE other (id TEXT PRIMARY KEY)",
    );
    agency.write(
        "UPDATE note SET spare = 1, mood = 'low' WHERE id = 2; INSERT INTO other VALUES ('o')",
    );
    agency.migrate(
        "CREATE TABLE new_item (id INTEGER PRIMARY KEY, body INTEGER); INSERT INTO new_item SELECT id, body FROM item;
         DROP TABLE item; ALTER TABLE new_item RENAME TO item",
    );
    assert_equal("SELECT note.id, mood, body + 1 FROM note JOIN item ON item.id = item ORDER BY 1");

    agency.write("UPDATE note SET spare = 2, mood = 'better'");
    agency.migrate(
        "ALTER TABLE note DROP COLUMN spare; ALTER TABLE note RENAME COLUMN mood TO state;
         DROP TABLE other; ALTER TABLE item RENAME TO other",
    );
    let joined = "SELECT other.id, body, coalesce(state, '') FROM other LEFT JOIN note ON other.id = item ORDER BY 1";
    assert_equal(joined);
    assert_eq!(
        target.rows("SELECT to_regclass('added_by_hand'), to_regclass('item')"),
        ["added_by_hand|"]
    );

    for (change, notes) in [("remove", "0"), ("add", "3")] {
        agency.ada.change(&["circle", change, "team", "ben"]);
        assert_equal(joined);
        assert_eq!(target.rows("SELECT count(*) FROM note"), [notes]);
    }
    target.rows("DROP TABLE note");
    assert_equal(joined);
}

fn through_a_load(target: &Target) {
    let agency = Agency::new(SCHEMA, &["--retention=1s"]);
    (1..4).for_each(|id| agency.add(id));
    target.once(&agency.ben).ok();
    agency.write("DELETE FROM item WHERE id = 1");
    let missed = agency.ada.status()["position"].as_u64();
    let _keeper = agency.ada.link("keeper").spawn(&["keeper"]);
    for _ in 0..3 {
        agency.write(
            "WITH RECURSIVE n (i) AS (SELECT 10 UNION ALL SELECT i + 1 FROM n WHERE i < 3000)
             INSERT INTO item SELECT i, hex(randomblob(75)) FROM n WHERE true
             ON CONFLICT DO UPDATE SET body = excluded.body",
        );
    }
    eventually("the log is trimmed", || {
        agency.ada.ok(&["log", "item", "1"])["after"].as_u64() >= missed
    });
    let mut feed = target.follow(&agency.ben);
    target.await_equal(&mut feed, &agency.ben, ALL_ROWS);
    agency.add(5);
    target.await_equal(&mut feed, &agency.ben, ALL_ROWS);
    assert_eq!(
        target.rows("SELECT id FROM note ORDER BY 1"),
        ["2", "3", "5"]
    );
}

fn through_retirings(target: &Target) {
    let kept = SCHEMA
        .replace(
            "body TEXT)",
            "body TEXT, day TEXT DEFAULT '2020-01-01') /* keep: 1 day by day */",
        )
        .replace(
            "circles, id INTEGER,",
            "circles, id INTEGER, day TEXT DEFAULT '2020-01-01' /* keep: 1 day by day */,",
        );
    let agency = Agency::new(&kept, &["--retention=1s"]);
    let (ada, ben, team) = (&agency.ada, &agency.ben, &agency.team);
    let retire = |body: &str| {
        agency.write(&format!("INSERT INTO item (id, body) VALUES (1, '{body}'); INSERT INTO note (circle, id, item) VALUES ('{team}', 1, 1)"));
        ada.ok(&["retire"]);
    };
    let retired = || {
        target.rows("SELECT table_name, content ->> 'body' FROM circlestore_retired ORDER BY 1, 2")
    };
    target.once(ben).ok();
    retire("read");
    target.once(ben).ok();
    assert_eq!(retired(), ["item|read", "note|"]);

    // The same keys again, and Ben's device never reads of them.
    retire("loaded");
    let missed = ada.status()["position"].as_u64();
    agency.write("WITH RECURSIVE n (i) AS (SELECT 10 UNION ALL SELECT i + 1 FROM n WHERE i < 3000) INSERT INTO item SELECT i, NULL, NULL FROM n");
    let keeper = ada.link("keeper").spawn(&["keeper"]);
    (0..3).for_each(|_| agency.write("UPDATE item SET body = hex(randomblob(75))"));
    eventually("the log is trimmed", || {
        ada.ok(&["log", "item", "1"])["after"].as_u64() >= missed
    });
    keeper.kill();
    target.once(ben).ok();
    let all = ["item|loaded", "item|read", "note|", "note|"];
    assert_eq!(retired(), all);
    assert_eq!(target.rows("SELECT count(*) FROM item WHERE id = 1"), ["0"]);
    target.rows("DROP TABLE circlestore_retired");
    target.once(ben).ok();
    assert_eq!(retired(), all);

    let drop = agency
        .site
        .file("drop.sql", "ALTER TABLE item DROP COLUMN body");
    assert_eq!(ada.change(&["migrate", &drop]), "applied");
    assert_eq!(ada.change(&["circle", "remove", "team", "ben"]), "applied");
    target.once(ben).ok();
    assert_eq!(retired(), ["item|", "item|"]);
}

fn through_a_recovery_and_a_restored_folder(target: &Target) {
    let mut agency = Agency::new(SCHEMA, &[]);
    let (backup, data) = (agency.site.path("backup"), agency.relay.data.clone());
    let transfer = |command| {
        Ran::of(
            circlestore(&[command, "--json"])
                .arg(&backup)
                .arg("--data")
                .arg(&data),
        )
        .ok()
    };
    agency.add(1);
    target.once(&agency.ben).ok();
    transfer("backup");
    agency.add(2);
    // Only Ben has this write, so his rows are not those from which the store goes on.
    agency.ben.write("INSERT INTO item VALUES (3, 'by Ben')");
    target.once(&agency.ben).ok();

    agency.relay.kill();
    fs::remove_dir_all(&data).unwrap();
    transfer("restore");
    agency.relay.start();
    assert_eq!(agency.ada.error(&["sync"]), "RelayRolledBack");
    assert_eq!(agency.ada.change(&["restart"]), "applied");
    let mut feed = target.follow(&agency.ben);
    let following = agency.ada.follow();
    eventually("Ben's write is back", || agency.ada.count("item") == 3);
    agency.ada.write(&format!(
        "INSERT INTO note VALUES ('{}', 4, 3)",
        agency.team
    ));
    eventually("the circle goes on", || {
        target.rows("SELECT count(*) FROM note") == ["3"]
    });
    target.await_equal(&mut feed, &agency.ben, ALL_ROWS);
    drop((feed, following));

    copy_folder(&agency.ben.folder, &agency.site.path("folder"));
    agency.write("DELETE FROM item WHERE id = 1");
    agency.ada.change(&["circle", "remove", "team", "ben"]);
    target.once(&agency.ben).ok();
    copy_folder(&agency.site.path("folder"), &agency.ben.folder);
    agency.write("UPDATE item SET body = 'later'");
    target.once(&agency.ben).ok();
    assert_eq!(target.rows(ALL_ROWS), ["store|2|later", "store|3|later"]);
}

fn with_odd_names_and_values(target: &Target) {
    let long = "é".repeat(40);
    let agency = Agency::new(
        &format!(
            r#"CREATE TABLE "Odd ""one""; --" (key PRIMARY KEY, "select" INTEGER, xmin REAL, "{long}a" BLOB, "{long}b" TEXT);
               CREATE TABLE pg_class (whole INTEGER, real REAL, bytes BLOB, text TEXT, day DATE, twice AS (whole / 2));
               CREATE TABLE word (spelling TEXT COLLATE NOCASE PRIMARY KEY); CREATE TABLE word_pkey (id INTEGER PRIMARY KEY)"#
        ),
        &[],
    );
    target.rows("CREATE TABLE word (mine text); INSERT INTO word VALUES ('kept')");
    assert_eq!(target.once(&agency.ben).error(), "PostgresUnusable");
    assert_eq!(
        target.rows("ALTER TABLE word RENAME TO mine; SELECT * FROM mine"),
        ["kept"]
    );
    agency.write(
        r#"INSERT INTO "Odd ""one""; --" (key, "select") VALUES (1, 1); INSERT INTO word VALUES ('rose');
           INSERT INTO pg_class VALUES (-9223372036854775808, 0.1 + 0.2, x'00ff', 'a\b ''c'' 😀', '2027-01-08'),
             (9223372036854775807, -9e999, x'', '', NULL), (NULL, 5e-324, NULL, 'a' || char(0) || 'b', 7)"#,
    );
    target.once(&agency.ben).ok();
    let typed = format!(
        "SELECT whole, real, bytes, text, day FROM {}.pg_class ORDER BY 1",
        target.schema
    );
    assert_eq!(
        target.rows(&typed),
        [
            r"-9223372036854775808|0.30000000000000004|\x00ff|a\b 'c' 😀|2027-01-08",
            r"9223372036854775807|-Infinity|\x||",
            "|5e-324||a␀b|7"
        ]
    );

    let odd = r#""Odd ""one""; --""#;
    agency.write(&format!(
        r#"INSERT INTO {odd} (key, "select") VALUES ('1', 1.5), (x'31', 2), (hex(randomblob(9000)), 3);
           DELETE FROM word"#
    ));
    agency.write("INSERT INTO word VALUES ('Rose')");
    target.once(&agency.ben).ok();
    assert_eq!(
        target.rows(&format!(r#"SELECT sum("select") FROM {odd}"#)),
        ["7.5"]
    );
    assert_eq!(target.rows("SELECT spelling FROM word"), ["Rose"]);
    agency.write(&format!(
        r#"DELETE FROM {odd} WHERE key = 1; UPDATE {odd} SET "select" = 'many' WHERE key = x'31'"#
    ));
    target.once(&agency.ben).ok();
    assert_eq!(
        target.rows(&format!(r#"SELECT "select" FROM {odd} ORDER BY 1"#)),
        ["1.5", "3", "many"]
    );
    assert_eq!(
        target
            .start(&agency.ben, &["another", "--once"])
            .wait()
            .error(),
        "PostgresUnusable"
    );
}

fn as_the_guide_says(target: &Target) {
    let guide = Guide(include_str!("../../../../docs/guide/change-feed.md"));
    let site = Site::new();
    let relay = site.relay();
    guide.follow(&site.store(&relay.url, &guide.schema()));
    let script = String::from_iter(guide.blocks("bash"));
    let script = format!(
        "circlestore() {{ '{}' \"$@\"; }}\n{script}",
        program().display()
    );
    let mut shell = Command::new("bash");
    shell.args(["-ec", &script]).current_dir(site.path(""));
    let ran = Ran::of(shell.env("URL", &target.url).env("CA", &target.authority));
    assert!(ran.status.success(), "{ran:#?}");
    assert_eq!(
        target.rows("SELECT title, done FROM task"),
        ["Call the GP|1"]
    );
}
