//! `init --from`: a store that starts with the rows of an existing database.

use std::path::Path;

use rusqlite::Connection;

use crate::rig::{Device, Ran, Relay, Site, assert_agree, eventually, metric};

/// Something of everything that an app's database can hold.
const APP: &str = "
    CREATE VIEW later AS SELECT 1;
    CREATE TABLE team (id INTEGER PRIMARY KEY AUTOINCREMENT, lead TEXT NOT NULL REFERENCES person, made DATETIME);
    CREATE TABLE person (name TEXT PRIMARY KEY COLLATE NOCASE, team INTEGER NOT NULL REFERENCES team ON DELETE CASCADE,
                         shout TEXT AS (upper(name)), photo BLOB -- it may be missing
    );
    CREATE TABLE history (what);
    CREATE TABLE pair (a REAL, b TEXT, PRIMARY KEY (b, a)) WITHOUT ROWID;
    CREATE TABLE page (id INTEGER PRIMARY KEY, body TEXT);
    CREATE UNIQUE INDEX one_photo ON person (photo) WHERE photo IS NOT NULL;
    CREATE INDEX by_length ON page (length(body) DESC);
    CREATE VIEW leads AS SELECT lead FROM later -- read by reports
    ;
    DROP VIEW later; CREATE VIEW later AS SELECT lead FROM team;
    CREATE VIRTUAL TABLE page_search USING fts5(body, content = page, content_rowid = id);
    CREATE VIRTUAL TABLE sayings USING fts5(text, author);
    CREATE VIRTUAL TABLE old_sayings USING fts4(text);
    CREATE VIRTUAL TABLE names USING fts4(name);
    CREATE TRIGGER person_added AFTER INSERT ON person BEGIN INSERT INTO names (docid, name) VALUES (new.rowid, new.name); END;
    CREATE TRIGGER page_added AFTER INSERT ON page BEGIN
      INSERT INTO page_search (rowid, body) VALUES (new.id, new.body);
      INSERT INTO history VALUES ('added ' || new.id);
    END;

    INSERT INTO team VALUES (7, 'ada', '2020-01-02 03:04:05'), (-3, 'Ben', 1.5);
    INSERT INTO person (rowid, name, team, photo) VALUES (40, 'Ada', 7, x'00ff'), (2, 'Ben', -3, NULL);
    INSERT INTO history (rowid, what) VALUES (5, 1), (9, 1.0), (10, '1'), (11, x''), (12, NULL), (13, 9223372036854775807),
                                             (14, 9e999), (15, -0.0), (16, 'a' || char(0) || 'é');
    INSERT INTO pair VALUES (2, 'x'), (0.1, 'x');
    INSERT INTO page VALUES (1, 'Buy oat milk'), (1000, 'Call Ben');
    INSERT INTO sayings (rowid, text, author) VALUES (8, 'Less is more', 'Mies');
    INSERT INTO old_sayings (docid, text) VALUES (4, 'Know thyself');
    ALTER TABLE page ADD stars INTEGER NOT NULL DEFAULT 3;";

/// Each gives the same text in the source and on every device.
const QUESTIONS: [&str; 10] = [
    "SELECT team || '' AS it FROM person JOIN names ON docid = person.rowid WHERE names MATCH 'ada'",
    "SELECT id || lead || quote(made) AS it FROM team ORDER BY id",
    "SELECT name || team || shout || quote(photo) AS it FROM person ORDER BY name",
    "SELECT rowid || typeof(what) || quote(what) || hex(what) AS it FROM history ORDER BY rowid",
    "SELECT quote(a) || b AS it FROM pair ORDER BY a",
    "SELECT id || body || stars AS it FROM page ORDER BY id",
    "SELECT lead AS it FROM leads ORDER BY 1",
    "SELECT rowid || highlight(page_search, 0, '[', ']') AS it FROM page_search('oat')",
    "SELECT rowid || author AS it FROM sayings('less')",
    "SELECT docid || text AS it FROM old_sayings WHERE text MATCH 'know'",
];

fn database(site: &Site, sql: &str) -> Connection {
    let connection = Connection::open(site.path("app.db")).unwrap();
    let script = format!("PRAGMA foreign_keys = OFF; {sql}");
    connection.execute_batch(&script).unwrap();
    connection
}

/// So many rows that they take several chunks.
fn large(rows: usize) -> String {
    format!(
        "CREATE TABLE item (id INTEGER PRIMARY KEY, code TEXT UNIQUE, body);
         WITH RECURSIVE n(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM n WHERE n < {rows})
         INSERT INTO item SELECT n, hex(randomblob(8)), randomblob(100) FROM n"
    )
}

fn init(site: &Site, relay: &Relay) -> Vec<String> {
    let from = site.path("app.db").display().to_string();
    let words = [
        "init", "--relay", &relay.url, "--user", "ada", "--from", &from,
    ];
    words.map(String::from).into()
}

fn words(words: &[String]) -> Vec<&str> {
    words.iter().map(String::as_str).collect()
}

fn import(site: &Site, relay: &Relay) -> Ran {
    site.device("ada").run(&words(&init(site, relay)))
}

fn kept_chunks(relay: &Relay) -> u64 {
    metric(relay.address, "circlestore_kept_chunks_total")
}

#[track_caller]
fn assert_same_answers(source: &Connection, device: &Device) {
    for question in QUESTIONS {
        let mut select = source.prepare(question).unwrap();
        let answers = select.query_map([], |row| row.get::<_, String>(0)).unwrap();
        let answers: Vec<_> = answers.map(Result::unwrap).collect();
        assert!(!answers.is_empty(), "{question}");
        assert_eq!(device.rows(question), answers, "{question}");
    }
    assert_eq!(device.ok(&["doctor"])["intact"], true);
}

#[test]
fn everything_in_a_database_reaches_a_second_device_with_no_keeper_and_the_founder_away() {
    let site = Site::new();
    let (relay, source) = (site.relay(), database(&site, APP));
    import(&site, &relay).ok();
    let (ada, ben) = (site.device("ada"), site.device("ben"));
    ben.ok(&["join", &ada.field(&["invite", "ben"], "code")]);
    assert_same_answers(&source, &ada);
    assert_same_answers(&source, &ben);
    assert_eq!(
        ada.rows("SELECT rowid FROM person ORDER BY name"),
        [40, 2].map(|it| ((1_i64 << 46) + it).to_string())
    );
    let rowid = ada.rows("SELECT rowid FROM person").remove(0);
    let store = format!("INSERT INTO history VALUES ({rowid})");
    assert_eq!(ada.error(&["sql", &store]), "SqlNotAllowed");
    assert_agree(&[&ada, &ben]);

    // The triggers, indexes and references are in force for later writes.
    let second_photo = "INSERT INTO person (name, team, photo) VALUES ('Cleo', 7, x'00ff')";
    assert_eq!(ada.error(&["sql", second_photo]), "UniqueTaken");
    ada.write("INSERT INTO page (body) VALUES ('Buy more oat milk')");
    ben.write("DELETE FROM team WHERE id = 7");
    assert_agree(&[&ada, &ben]);
    assert_eq!(ben.count("page_search('oat')"), 2);
    assert_eq!(ben.count("history WHERE what LIKE 'added%'"), 3);
    assert_eq!(ada.rows("SELECT name FROM person"), ["Ben"]);
    let audit = ben.ok(&["log"]);
    assert_eq!(audit["proven_whole"], true);
    assert_eq!(audit["entries"].as_array().unwrap().len(), 2);
}

#[test]
fn rows_that_are_only_in_the_write_ahead_log_are_imported_and_neither_file_changes() {
    let site = Site::new();
    let relay = site.relay();
    let source = database(&site, &format!("PRAGMA journal_mode = WAL; {APP}"));
    // Copies are what an app that was killed leaves.
    let copy = Site::new();
    let names = ["app.db", "app.db-wal"];
    for name in names {
        std::fs::copy(site.path(name), copy.path(name)).unwrap();
    }
    let contents = || names.map(|name| std::fs::read(copy.path(name)).unwrap());
    let before = contents();
    assert!(before[0].len() <= 4096);
    let ada = copy.device("ada");
    std::fs::write(ada.key_file(), Device::KEY).unwrap();
    import(&copy, &relay).ok();
    assert_same_answers(&source, &ada);
    assert!(contents() == before && !ada.has_on_disk("oat milk"));
}

#[test]
fn a_row_that_breaks_a_rule_is_named_and_nothing_is_made() {
    let schema = "CREATE TABLE parent (id TEXT PRIMARY KEY); INSERT INTO parent VALUES ('p');
        CREATE TABLE child (id INTEGER PRIMARY KEY, parent TEXT REFERENCES parent, body CHECK (body <> 'no'));
        INSERT INTO child VALUES (1, 'p', 'fine'), (2, NULL, 'fine');
        CREATE TABLE note (circle TEXT REFERENCES circlestore_circles, id, PRIMARY KEY (circle, id));
        PRAGMA ignore_check_constraints = ON; INSERT INTO";
    for (row, error, named) in [
        (
            "child VALUES (3, 'P', '')",
            "ParentMissing",
            "child with id = 3",
        ),
        (
            "parent VALUES (NULL)",
            "CheckFailed",
            "parent with id = NULL, rowid = 2",
        ),
        (
            "child VALUES (4, 'p', CAST(x'ff' AS TEXT))",
            "InvalidText",
            "child with id = 4",
        ),
        (
            "child VALUES (5, 'p', zeroblob(3000000))",
            "WriteTooLarge",
            "child with id = 5",
        ),
        (
            "child VALUES (6, 'p', 'no')",
            "CheckFailed",
            "child with id = 6",
        ),
        (
            "note VALUES ('team', 1)",
            "NotAMember",
            "note with circle = 'team', id = 1",
        ),
    ] {
        let site = Site::new();
        let (relay, source) = (site.relay(), database(&site, &format!("{schema} {row}")));
        let (ran, ada) = (import(&site, &relay), site.device("ada"));
        assert_eq!(ran.error(), error);
        let message = ran.json()["message"].to_string();
        assert!(message.contains(named), "{message}");
        assert_eq!(ada.error(&["status"]), "NotJoined");
        assert!(!ada.has_on_disk("fine"));
        assert_eq!(metric(relay.address, "circlestore_open_stores"), 0);

        let mend =
            "DELETE FROM child WHERE id > 2; DELETE FROM parent WHERE id IS NULL; DELETE FROM note";
        source.execute_batch(mend).unwrap();
        import(&site, &relay).ok();
        assert_eq!(ada.count("child"), 2);
    }
}

#[test]
fn a_file_that_is_no_database_is_refused_before_a_folder_is_made() {
    let site = Site::new();
    let relay = site.relay();
    assert_eq!(import(&site, &relay).error(), "StorageFailed");
    assert!(!site.path("app.db").exists());
    site.file(
        "app.db",
        "not a database, though long enough to have its header".repeat(9),
    );
    assert_eq!(import(&site, &relay).error(), "StorageFailed");
    assert!(!site.path("ada").exists());
}

#[test]
fn a_database_or_a_dump_that_is_cut_short_is_refused() {
    let site = Site::new();
    let relay = site.relay();
    let sql = "CREATE TABLE dose (id INTEGER PRIMARY KEY, label); INSERT INTO dose VALUES (1, 'five grams');";
    drop(database(&site, sql));
    let whole = std::fs::read(site.path("app.db")).unwrap();
    std::fs::write(site.path("app.db"), &whole[..whole.len() - 5]).unwrap();
    assert_eq!(import(&site, &relay).error(), "StorageFailed");
    let init = |ending: &str| {
        let dump = site.file("dump.sql", format!("BEGIN TRANSACTION; {sql} {ending}"));
        let words = [
            "init", "--relay", &relay.url, "--schema", &dump, "--user", "ada",
        ];
        site.device("ada").run(&words)
    };
    for ending in ["", "ROLLBACK; -- due to errors"] {
        assert_eq!(init(ending).error(), "UnsupportedSchema");
    }
    init("COMMIT;").ok();
}

#[test]
fn a_reference_of_another_type_is_converted_and_the_digest_follows() {
    let site = Site::new();
    let relay = site.relay();
    let sql = "CREATE TABLE parent (id INTEGER PRIMARY KEY); INSERT INTO parent VALUES (1);
               CREATE TABLE child (parent TEXT UNIQUE REFERENCES parent); INSERT INTO child VALUES ('1'), ('01')";
    let source = database(&site, sql);
    let ran = import(&site, &relay);
    assert_eq!(ran.error(), "UniqueTaken");
    assert!(
        ran.json()["message"]
            .to_string()
            .contains("child with rowid = ")
    );
    source
        .execute_batch("DELETE FROM child WHERE rowid = 2")
        .unwrap();
    import(&site, &relay).ok();
    let (ada, ben) = (site.device("ada"), site.device("ada").invite("ben"));
    assert_eq!(ben.rows("SELECT typeof(parent) FROM child"), ["integer"]);
    assert_agree(&[&ada, &ben]);
}

#[test]
fn another_schema_says_what_is_taken_and_may_add_rules_and_columns() {
    let site = Site::new();
    let relay = site.relay();
    let sql = "CREATE TABLE task (id TEXT PRIMARY KEY, old, title TEXT); INSERT INTO task VALUES ('t', 1, 'Call');
               CREATE VIRTUAL TABLE places USING rtree(id, low, high)";
    database(&site, sql);
    assert_eq!(import(&site, &relay).error(), "UnsupportedSchema");
    let with = |schema: &str| {
        let schema = ["--schema".into(), site.file("schema.sql", schema)];
        site.device("ada")
            .run(&words(&[&init(&site, &relay)[..], &schema].concat()))
    };
    assert_eq!(
        with("CREATE TABLE tasks (id TEXT PRIMARY KEY)").error(),
        "UnsupportedSchema"
    );
    assert_eq!(
        with("CREATE TABLE task (id TEXT PRIMARY KEY, titel)").error(),
        "UnsupportedSchema"
    );
    with("CREATE TABLE task (audience TEXT NOT NULL DEFAULT 'store' REFERENCES circlestore_audiences,
                             title TEXT /* merge: first */, id TEXT, PRIMARY KEY (audience, id))").ok();
    let ben = site.device("ada").invite("ben");
    assert_eq!(
        ben.rows("SELECT audience || id || title FROM task"),
        ["storetCall"]
    );
}

#[test]
fn an_import_that_is_killed_at_any_stage_is_completed_by_running_it_again() {
    const ROWS: usize = 60_000;
    let site = Site::new();
    let mut relay = site.relay();
    database(&site, &large(ROWS));
    let (ada, command) = (site.device("ada"), init(&site, &relay));
    let size = |file: &Path| file.metadata().map_or(0, |it| it.len());

    let mut copying = ada.spawn(&words(&command));
    let log = ada.folder.join("circlestore.db-wal");
    eventually("rows are copied", || {
        size(&log) > 1 << 20 || copying.has_ended()
    });
    copying.kill();

    let mut uploading = ada.spawn(&words(&command));
    eventually("a chunk is kept", || {
        kept_chunks(&relay) > 0 || uploading.has_ended()
    });
    uploading.kill();
    let store = ada.status()["store"].clone();
    assert!(store.is_string());

    let (before, mut cut_off) = (kept_chunks(&relay), ada.spawn(&words(&command)));
    eventually("another is kept", || {
        kept_chunks(&relay) > before || cut_off.has_ended()
    });
    relay.kill();
    cut_off.wait();

    relay.start();
    assert_eq!(import(&site, &relay).ok()["store"], store);
    let ben = ada.invite("ben");
    assert_eq!(ben.count("item"), ROWS);
    assert_agree(&[&ada, &ben]);
    assert_eq!(import(&site, &relay).error(), "DeviceExists");
}

#[test]
fn an_unfinished_import_is_replaced_if_the_database_has_changed() {
    let site = Site::new();
    let mut relay = Relay::new(site.path("relay"))
        .with(&["--upload-bytes", "1"])
        .started();
    let source = database(&site, &large(20_000));
    let ran = import(&site, &relay);
    assert_eq!(ran.error(), "RelayUnreachable");
    assert!(ran.json()["message"].to_string().contains("--upload-bytes"));

    relay.kill();
    let relay = site.relay();
    source
        .execute_batch("DELETE FROM item WHERE id > 5")
        .unwrap();
    import(&site, &relay).ok();
    assert_eq!(site.device("ada").invite("ben").count("item"), 5);
}

#[test]
fn writes_and_invites_made_before_the_first_sync_wait_for_the_rows() {
    let site = Site::new();
    let relay = site.relay();
    database(&site, &large(10));
    let new = circlestore::NewStore {
        relays: vec![relay.url.clone()],
        schema: String::new(),
        user: "ada".into(),
        token: None,
    };
    let (folder, from) = (site.path("ada"), site.path("app.db"));
    let mut reports = Vec::new();
    let report = |it: circlestore::CopyProgress| reports.push((it.rows, it.total_rows));
    let ada = circlestore::Device::prepare_import(&folder, &new, &from, Default::default(), report)
        .unwrap();
    assert_eq!(reports, [(0, 10), (10, 10)]);
    ada.execute("DELETE FROM item WHERE id > 7", &[]).unwrap();
    let invitation = ada
        .invite("ben", false, circlestore::Invitation::WEEK)
        .unwrap();
    ada.sync(None).unwrap();

    let ben = site.device("ben");
    ben.ok(&["join", &invitation.code.to_string()]);
    assert_eq!(ben.count("item"), 7);
    assert_agree(&[&site.device("ada"), &ben]);
}

#[test]
fn the_first_rows_still_load_once_their_founder_is_revoked_and_give_way_when_the_log_is_trimmed() {
    outlast_the_founder(|ada, ben| {
        ben.change(&["revoke", "ada"]);
        ada.sync();
        ada.change(&["revoke", "ada"]);
        assert_eq!(ada.status()["revoked"], true);
    });
}

#[test]
fn so_they_do_if_she_is_only_suspended() {
    outlast_the_founder(|ada, ben| {
        ben.change(&["revoke", "--device", &ada.field(&["status"], "device")]);
        assert_eq!(ada.error(&["sync"]), "Suspended");
    });
}

fn outlast_the_founder(shut_out: impl Fn(&Device, &Device)) {
    let site = Site::new();
    let relay = Relay::new(site.path("relay"))
        .with(&["--retention", "1s"])
        .started();
    database(&site, &large(50));
    import(&site, &relay).ok();
    let ben = site
        .device("ada")
        .enrol(&["invite", "ben", "--admin"], "ben");
    shut_out(&site.device("ada"), &ben);
    ben.sync();
    assert_eq!(ben.invite("cleo").count("item"), 50);

    let before = ben.sync()["position"].as_u64().unwrap();
    let keeper = ben.spawn(&["keeper"]);
    ben.write(&crate::many_items("more", 100, 4000).replace("'more ' || n", "100 + n"));
    ben.sync();
    eventually("the log is trimmed past her end", || {
        ben.ok(&["log"])["after"].as_u64() > Some(before)
    });
    keeper.kill();
    let dan = ben.invite("dan");
    assert_eq!(dan.count("item"), 150);
    assert_agree(&[&ben, &dan]);
}

#[test]
fn a_backup_fails_by_name_if_a_chunk_of_the_first_rows_is_damaged() {
    let site = Site::new();
    let relay = Relay::new(site.path("relay")).started();
    database(&site, &large(50));
    import(&site, &relay).ok();
    drop(relay);
    let chunks = Connection::open(site.path("relay/chunk_store.sqlite")).unwrap();
    let damage = "UPDATE chunks SET bytes = zeroblob(length(bytes))";
    assert!(chunks.execute(damage, []).unwrap() > 0);
    drop(chunks);
    let [from, to] = ["relay", "backup"].map(|it| site.path(it).display().to_string());
    let backup = ["backup", &to, "--data", &from];
    assert_eq!(site.device("ada").error(&backup), "ChunkLost");
}

#[test]
fn what_a_store_would_not_hold_as_the_database_does_is_named() {
    let fed = "CREATE TABLE letter (id INTEGER PRIMARY KEY, title); CREATE VIRTUAL TABLE words USING fts5(title, body);
        CREATE TRIGGER added AFTER INSERT ON letter BEGIN INSERT INTO words (rowid, title) VALUES (new.id, new.title); END;
        CREATE TABLE bill (id INTEGER PRIMARY KEY, total AS (id * 2) STORED);
        INSERT INTO letter VALUES (1, 'From the GP'), (5, 7); INSERT INTO bill VALUES (1)";
    let cases = [
        ("UPDATE words SET body = 'only here'", "words holds other"),
        (
            "INSERT INTO words VALUES ('only', 'here')",
            "words holds other",
        ),
        (
            "INSERT INTO words (words, rank) VALUES ('rank', 'bm25(10, 1)')",
            "stored rank",
        ),
        (
            "CREATE VIRTUAL TABLE leaflet USING fts4(body, languageid=language)",
            "languageid",
        ),
        (
            "CREATE VIRTUAL TABLE page USING fts3(body); CREATE TABLE page_stat AS SELECT 1 AS views",
            "page_stat",
        ),
        (
            "CREATE TABLE circlestore_mine AS SELECT 1 AS id",
            "circlestore_mine",
        ),
        // As if another version of SQLite had computed it.
        (
            "PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, '* 2', '* 3')",
            "bill.total",
        ),
    ];
    let site = Site::new();
    let relay = site.relay();
    for (change, named) in cases {
        database(&site, &format!("{fed}; {change}"));
        let ran = import(&site, &relay);
        assert_eq!(ran.error(), "UnsupportedSchema");
        assert!(ran.stdout.contains(named), "{ran:?}");
        std::fs::remove_file(site.path("app.db")).unwrap();
    }
    database(&site, fed);
    import(&site, &relay).ok();
    assert_eq!(
        site.device("ada").rows("SELECT rowid FROM words('gp')"),
        ["1"]
    );
}

#[test]
fn a_column_that_the_database_lacks_takes_its_default_as_in_an_insert() {
    let site = Site::new();
    let relay = site.relay();
    database(
        &site,
        "CREATE TABLE carer (active); INSERT INTO carer VALUES (0), (1)",
    );
    let schema = r#"CREATE TABLE carer (id TEXT PRIMARY KEY DEFAULT (uuid7()), active, state TEXT DEFAULT "active")"#;
    let schema = ["--schema".into(), site.file("schema.sql", schema)];
    let ada = site.device("ada");
    ada.run(&words(&[&init(&site, &relay)[..], &schema].concat()))
        .ok();
    assert_eq!(
        ada.invite("ben")
            .rows("SELECT length(id), state FROM carer"),
        ["36|active"; 2]
    );
}

#[test]
fn the_index_that_a_reference_gets_is_not_preferred_to_the_apps_own_if_it_has_few_values() {
    let site = Site::new();
    let relay = site.relay();
    database(
        &site,
        "CREATE TABLE person (id INTEGER PRIMARY KEY);
         CREATE TABLE \"it's.a message\" (id INTEGER PRIMARY KEY, account REFERENCES person, sender REFERENCES person, sent);
         CREATE INDEX by_time ON \"it's.a message\" (sent);
         WITH RECURSIVE n(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM n WHERE n < 3000) INSERT INTO person SELECT n FROM n;
         INSERT INTO \"it's.a message\" SELECT id, 1 + id % 2, id, id FROM person",
    );
    import(&site, &relay).ok();
    let (ada, ben) = (site.device("ada"), site.device("ben"));
    ben.ok(&["join", &ada.field(&["invite", "ben"], "code")]);
    let rename = site.file("m.sql", "ALTER TABLE \"it's.a message\" RENAME TO message");
    ada.change(&["migrate", &rename]);
    ben.sync();
    for device in [&ada, &ben] {
        let uses = |query: &str, index: &str| {
            let plan = device.rows(&format!(
                "EXPLAIN QUERY PLAN SELECT * FROM message WHERE {query}"
            ));
            assert!(plan.concat().contains(index), "{query}: {plan:?}");
        };
        uses("account = 1 ORDER BY sent DESC LIMIT 20", "by_time");
        uses(
            "sender = 1 ORDER BY sent DESC LIMIT 20",
            "circlestore_lookup",
        );
    }
}
