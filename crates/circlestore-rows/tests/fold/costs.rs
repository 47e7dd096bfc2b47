//! No write and no migration can cost its readers more than a bound, and all of them agree on it.

use circlestore_protocol::Audience;
use circlestore_rows::{Error, Loss, WritePurpose};
use rusqlite::Connection;

use crate::{
    checkpoints::series,
    device::{A, Device, Entry},
};

const FAMILY: &str = "
    CREATE TABLE parent (id INTEGER PRIMARY KEY);
    CREATE TABLE child (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES parent ON DELETE CASCADE);
    CREATE TABLE anchor (id INTEGER PRIMARY KEY, child INTEGER REFERENCES child);
    CREATE TABLE note (
      circle TEXT NOT NULL REFERENCES circlestore_circles, id INTEGER NOT NULL,
      parent INTEGER REFERENCES parent ON DELETE CASCADE, PRIMARY KEY (circle, id));";

#[test]
fn a_device_whose_large_cascades_keep_losing_may_reach_only_few_rows() {
    let mut device = Device::new(FAMILY, &[]);
    device.write(&format!(
        "INSERT INTO parent VALUES (1), (2), (3), (4);
         {} INSERT INTO child SELECT i, CASE WHEN i <= 10 THEN 4 ELSE 1 + i % 3 END FROM series",
        series(3000)
    ));
    let [doomed, large, later, small] =
        [1, 2, 3, 4].map(|id| device.make(&format!("DELETE FROM parent WHERE id = {id}")));
    device.write("INSERT INTO anchor VALUES (1, 3000)");
    assert_eq!(
        device.refusal("DELETE FROM parent WHERE id = 1"),
        "RowStillReferenced"
    );

    for _ in 0..2 {
        assert_eq!(device.loss(&doomed), Some(Loss::TooCostly));
    }
    assert_eq!(device.loss(&large), None);
    assert_eq!(device.loss(&doomed), Some(Loss::TooCostly));
    let verdicts = device.fold(&later);
    let failure = verdicts.failure().unwrap();
    assert!(
        failure.detail.contains("rows that it does not name"),
        "{failure}"
    );
    assert_eq!(
        device.refusal("DELETE FROM parent WHERE id = 3"),
        "TooCostly"
    );
    assert_eq!(device.loss(&small), None);
    device.write("DELETE FROM child WHERE parent = 3; DELETE FROM parent WHERE id = 3");
    device.assert_agrees(&device, Audience::Store);
}

#[test]
fn a_restore_that_has_not_paid_for_the_rows_that_it_names_loses() {
    let mut device = Device::new(FAMILY, &[A]);
    device.write(&format!(
        "INSERT INTO parent VALUES (1); {} INSERT INTO note SELECT $A, i, 1 FROM series",
        series(3000)
    ));
    let delete = device.write("DELETE FROM parent");
    device.write("INSERT INTO parent VALUES (1)");
    let paid = device
        .rows
        .resolver()
        .onto(circlestore_rows::Onto::PresentRows)
        .draft_restoration(delete.id, None)
        .unwrap()
        .parts;
    assert!(paid[&A.into()].encode().len() >= 16 * 3000);

    let mut unpaid = paid.clone();
    for part in unpaid.values_mut() {
        if let WritePurpose::Restore(Some(restored)) = &mut part.terms.purpose {
            restored.padding.pop();
        }
    }
    assert_eq!(device.loss(&Entry::new(unpaid)), Some(Loss::Malformed));
    assert_eq!(device.loss(&Entry::new(paid)), None);
    assert_eq!(device.read("SELECT count(*) FROM note"), ["3000"]);
}

const LEDGER: &str = "
    CREATE TABLE digit (n INTEGER PRIMARY KEY, word TEXT);
    CREATE TABLE total (id INTEGER PRIMARY KEY, value);
    CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, id INTEGER NOT NULL, body TEXT,
                       PRIMARY KEY (circle, id));";

/// It takes hours if `w` is ten million times one letter.
const SEARCH: &str = "instr(w, substr(w, length(w) / 2) || 'b')";

fn ledger() -> Device {
    let mut device = Device::new(LEDGER, &[A]);
    device.write(&format!(
        "{} INSERT INTO digit SELECT i, 'word' || i FROM series",
        series(10)
    ));
    device.write("INSERT INTO total VALUES (0, 0)");
    device.write("INSERT INTO note VALUES ($A, 1, 'secret'), ($A, 2, 'plain')");
    device.commit();
    device
}

/// The name under which a migration loses, after the repeat that the library would make.
fn verdict(device: &mut Device, ddl: &str) -> Option<&'static str> {
    device.commit();
    let (rows, position) = (&mut device.rows, device.position.next());
    let outcome = match rows.migrate_with(position, ddl, true) {
        Err(Error::MigrationAbandoned) => {
            rows.rollback().unwrap();
            rows.begin().unwrap();
            rows.migrate_with(position, ddl, true)
        }
        outcome => outcome,
    };
    device.position = position;
    outcome.unwrap().err().map(|errors| errors.name())
}

fn joined(table: &str, times: usize) -> String {
    Vec::from_iter((0..times).map(|it| format!("{table} t{it}"))).join(", ")
}

fn nested(call: &str, innermost: &str, times: usize) -> String {
    (0..times).fold(innermost.to_owned(), |inner, _| call.replace('?', &inner))
}

#[test]
fn a_migration_whose_statements_would_never_end_or_fill_the_disk_loses() {
    let (all, some) = (joined("digit", 20), joined("digit", 6));
    let attacks = [
        format!("INSERT INTO total SELECT 1, count(*) FROM {all}"),
        format!(
            "INSERT INTO total SELECT 1, count(*) FROM {}",
            joined("(VALUES (1), (2), (3))", 30)
        ),
        format!(
            "UPDATE digit SET word = (SELECT count(*) FROM {all} WHERE t0.n + t19.n > digit.n)"
        ),
        format!("DELETE FROM digit WHERE EXISTS (SELECT 1 FROM {all} WHERE t0.n + t19.n < 0)"),
        format!("CREATE TABLE copy AS SELECT t0.n FROM {all}"),
        format!("INSERT INTO total (value) SELECT zeroblob(900 + t0.n) FROM {some}"),
        format!(
            "INSERT INTO total SELECT 1, sum(length(hex(zeroblob(1000000 + t0.n)))) FROM {some}"
        ),
        "UPDATE digit SET word = zeroblob(900000000)".into(),
        "UPDATE digit SET word = instr(hex(zeroblob(9000000 + n)), hex(zeroblob(4000000)) || '1')"
            .into(),
        "UPDATE digit SET word = word || word;".repeat(60),
        // Each of these makes a long value in its own way, and searches it for its half.
        format!(
            "INSERT INTO total SELECT 1, {SEARCH} FROM (SELECT group_concat('aaaaaaaaa', '') AS w FROM {some})"
        ),
        format!(
            "INSERT INTO total SELECT 1, {SEARCH} FROM {}",
            nested(
                "(SELECT w || w || w AS w FROM ? LIMIT 1 OFFSET 0)",
                "(SELECT 'a' AS w)",
                16
            )
        ),
        format!(
            "INSERT INTO total SELECT 1, {SEARCH} FROM (SELECT j16.value AS w FROM json_each('\"a\"') j0{})",
            String::from_iter((0..16).map(|it| format!(
                ", json_each('\"' || j{it}.value || j{it}.value || j{it}.value || '\"') j{}",
                it + 1
            )))
        ),
        format!(
            "INSERT INTO digit SELECT 99, 'a' FROM {some} WHERE 1 ON CONFLICT DO UPDATE
             SET word = iif(length(word) < 1e7, word || word, {})",
            SEARCH.replace('w', "word")
        ),
    ];
    let mut device = ledger();
    let digest = device.rows.digest(Audience::Store).unwrap();
    for ddl in attacks {
        assert_eq!(verdict(&mut device, &ddl), Some("TooCostly"), "{ddl}");
        assert_eq!(
            device.rows.recompute_digest(Audience::Store).unwrap(),
            digest
        );
    }
    device.write("INSERT INTO total VALUES (1, 1)");
}

#[test]
fn no_rule_index_or_conversion_may_be_much_work_for_each_row() {
    let bombs = [
        "hex(zeroblob(100000000))".to_owned(),
        "printf('%.100000000c', body)".into(),
        "printf('%.*c', length(body), 'x')".into(),
        "instr(body, substr(body, 9) || 'x')".into(),
        "trim(body, body)".into(),
        nested("hex(?)", "body", 20),
        nested("replace(?, 'e', 'eeeeeeeeee')", "body", 9),
    ];
    let uses = [
        "UPDATE note SET body = ?",
        "ALTER TABLE note ADD COLUMN more; UPDATE note SET more = 1 WHERE length(?) > 0",
        "CREATE TABLE t (id PRIMARY KEY, body CHECK (? NOT NULL))",
        "CREATE TABLE t (id PRIMARY KEY, body, made AS (?))",
        "CREATE TABLE t (id PRIMARY KEY, body); CREATE INDEX i ON t (?)",
        "CREATE TABLE t (id PRIMARY KEY, body); CREATE INDEX i ON t (id) WHERE ? NOT NULL",
    ];
    let mut attacks = Vec::from_iter(
        uses.iter()
            .flat_map(|it| bombs.iter().map(|bomb| it.replace('?', bomb))),
    );
    let doubled = (1..20).map(|it| format!(", g{it} AS (hex(g{}))", it - 1));
    attacks.extend([
        format!(
            "CREATE TABLE t (id PRIMARY KEY, g0 {})",
            doubled.collect::<String>()
        ),
        format!(
            "ALTER TABLE note ADD COLUMN more DEFAULT '{}'",
            "x".repeat(100_000)
        ),
        "CREATE INDEX i ON note (body); DROP INDEX i;".repeat(600),
        "CREATE VIEW v AS SELECT instr(hex(zeroblob(9000000)), hex(zeroblob(4000000)) || '1')"
            .into(),
    ]);
    let mut device = ledger();
    for ddl in attacks {
        let name = verdict(&mut device, &ddl);
        // No rule may call zeroblob at all.
        let is_unlisted =
            name == Some("NonDeterministicRule") && ddl.contains("zeroblob(100000000)");
        assert!(name == Some("TooCostly") || is_unlisted, "{name:?}: {ddl}");
    }
}

#[test]
fn a_conversion_cannot_make_a_circles_row_much_longer_than_it_was() {
    let mut device = ledger();
    let doubling = "UPDATE note SET body = body || body WHERE body LIKE 'secret%';";
    device.migrate(&doubling.repeat(30));
    assert_eq!(device.read("SELECT body FROM note"), ["plain"]);
    let kept = device.conflicts();
    assert!(kept.len() == 1 && kept[0].starts_with("TooCostly") && kept[0].contains(r#""secret""#));
}

#[test]
fn honest_backfills_run_on_large_tables_and_on_long_values() {
    let mut device = ledger();
    device.write(&format!(
        "{} INSERT INTO total SELECT i, 1 + i % 10 FROM series",
        series(50_000)
    ));
    device.write("UPDATE digit SET word = hex(zeroblob(20000)) WHERE n = 10");
    for ddl in [
        "ALTER TABLE total ADD COLUMN word; UPDATE total SET word = (SELECT substr(word, 1, 9) FROM digit WHERE n = value)",
        "UPDATE digit SET word = (SELECT group_concat(id) FROM total WHERE value = n)",
        "UPDATE total SET word = replace(word, rtrim(word, replace(word, 'd', '')), '')",
        "UPDATE total SET word = hex(zeroblob(500000)) WHERE id IN (SELECT 7 WHERE 0)",
    ] {
        assert_eq!(verdict(&mut device, ddl), None, "{ddl}");
    }
    device.write("UPDATE total SET word = hex(zeroblob(500000)) WHERE id = 7");
    let rebuild = "CREATE TABLE fresh (id INTEGER PRIMARY KEY, value NOT NULL, word, added DEFAULT 1);
        INSERT INTO fresh (id, value, word) SELECT id, value, lower(word) FROM total WHERE value NOT NULL;
        DROP TABLE total; ALTER TABLE fresh RENAME TO total";
    assert_eq!(verdict(&mut device, rebuild), None);
    assert_eq!(
        device.read("SELECT count(*), max(length(word)) FROM total"),
        ["50001|1000000"]
    );
}

/// The steps depend on the order in which SQLite meets the rows, which the devices got in opposite orders.
#[test]
fn readers_agree_on_the_very_step_at_which_a_migration_becomes_too_costly() {
    let schema = format!("{LEDGER} CREATE TABLE tag (word TEXT PRIMARY KEY, rank INTEGER);");
    let mut devices = [Device::new(&schema, &[A]), Device::new(&schema, &[])];
    let mut writes = Vec::from_iter(
        (0..60).map(|it| devices[0].make(&format!("INSERT INTO tag VALUES ('w{it}', {it})"))),
    );
    writes.push(devices[0].make(&format!(
        "{} INSERT INTO note SELECT $A, i, 'x' FROM series",
        series(5000)
    )));
    for device in &mut devices {
        writes
            .iter()
            .for_each(|it| assert_eq!(device.loss(it), None));
        writes.reverse();
    }
    assert_agree_at_the_limit(&mut devices, 1 << 20, 16, |rounds| {
        format!(
            "DELETE FROM total WHERE 0; INSERT INTO total (value) SELECT count(*) FROM (SELECT t0.rank FROM {} LIMIT {rounds}) AS q
             WHERE EXISTS (SELECT 1 FROM tag WHERE tag.rank + 0 > q.rank / 2); DELETE FROM total",
            joined("tag", 4)
        )
    });
}

/// Finds, to within `precision`, the number of rounds at which a migration begins to lose.
fn assert_agree_at_the_limit(
    devices: &mut [Device],
    most: u32,
    precision: u32,
    migration: impl Fn(u32) -> String,
) {
    let (mut applies, mut loses) = (0, most);
    while loses - applies > precision {
        let rounds = (applies + loses) / 2;
        let ddl = migration(rounds);
        let verdicts = Vec::from_iter(devices.iter_mut().map(|it| verdict(it, &ddl)));
        assert_eq!(verdicts, vec![verdicts[0]; devices.len()], "{rounds}");
        match verdicts[0] {
            None => applies = rounds,
            Some(_) => loses = rounds,
        }
    }
    assert!(applies > 0 && loses < most, "{applies}");
}

#[test]
fn an_endless_trigger_fails_its_own_statement() {
    let mut device = ledger();
    device.migrate(&format!(
        "CREATE TRIGGER t AFTER DELETE ON total BEGIN SELECT count(*) FROM {}; END",
        joined("digit", 20)
    ));
    device.commit();
    device.rows.start_capture().unwrap();
    assert_eq!(
        device
            .rows
            .execute("DELETE FROM total", &[])
            .unwrap_err()
            .name(),
        "TooCostly"
    );
    device.rows.rollback().unwrap();
    device.rows.begin().unwrap();
    device.migrate("DROP TRIGGER t");
    device.write("DELETE FROM total");
}

#[test]
fn an_endless_view_stops_neither_a_query_nor_a_search_index_for_ever() {
    let mut device = ledger();
    device.migrate(
        "CREATE VIEW endless AS WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT max(i) AS id, 'x' AS body FROM n;
         CREATE VIRTUAL TABLE found USING fts5(body, content = endless, content_rowid = id)",
    );
    device.commit();
    assert_eq!(
        device
            .rows
            .query("SELECT * FROM Endless", &[])
            .unwrap_err()
            .name(),
        "TooCostly"
    );
}

/// The hash of all the entries that an index over this view has held in memory. Each of 8 pages has a megabyte.
fn held_for_a_view(view: &str) -> i64 {
    let folder = tempfile::tempdir().unwrap();
    let connect = || rusqlite::Connection::open(folder.path().join("rows")).unwrap();
    let schema = "CREATE TABLE page (id INTEGER PRIMARY KEY, body)";
    let mut device = Device::on(connect(), schema, &[]);
    for id in 1..=8 {
        device.write(&format!(
            "INSERT INTO page VALUES ({id}, zeroblob(1 << 20))"
        ));
    }
    device.migrate(&format!(
        "CREATE VIEW text (id, body) AS {view};
         CREATE VIRTUAL TABLE found USING fts5(body UNINDEXED, content = text, content_rowid = id)"
    ));
    device.commit();
    assert_eq!(device.read("SELECT count(*) FROM found"), ["8"]);
    drop(device);
    let hash = "SELECT DISTINCT hash FROM circlestore__keys_of_found WHERE feed >= 0";
    connect().query_one(hash, [], |row| row.get(0)).unwrap()
}

/// Such a join could otherwise fill the memory at every commit.
#[test]
fn a_search_index_holds_no_more_text_if_its_join_lacks_a_condition() {
    assert_eq!(
        held_for_a_view("SELECT a.id, a.body FROM page a, page b, page c ORDER BY a.id"),
        held_for_a_view("SELECT id, body FROM page ORDER BY id")
    );
}

#[test]
fn a_search_index_has_every_reply_although_each_repeats_a_long_page() {
    let mut device = Device::new(
        "CREATE TABLE page (id INTEGER PRIMARY KEY, body);
         CREATE TABLE reply (id INTEGER PRIMARY KEY, page REFERENCES page, body);
         CREATE VIEW text AS SELECT reply.id, reply.body, page.body AS context FROM reply JOIN page ON page.id = page;
         CREATE VIRTUAL TABLE found USING fts5(body, context UNINDEXED, content = text, content_rowid = id)",
        &[],
    );
    let replies = Vec::from_iter((1..=160).map(|id| format!("({id}, 1, 'agreed')")));
    device.write(&format!(
        "INSERT INTO page VALUES (1, zeroblob(2000000)); INSERT INTO reply VALUES {}",
        replies.join(", ")
    ));
    device.commit();
    assert_eq!(device.read("SELECT count(*) FROM found('agreed')"), ["160"]);
}

/// SQLite lets a value pass its limit on lengths if it lies within its page, and a buffer from an earlier row
/// happens to have room. Devices differ in both.
#[test]
fn no_verdict_depends_on_a_devices_pages_or_on_the_memory_that_it_has_spare() {
    let with = |prepare: fn(&Connection)| {
        let connection = Connection::open_in_memory().unwrap();
        prepare(&connection);
        let mut device = Device::on(connection, LEDGER, &[]);
        device.write(&format!(
            "{} INSERT INTO digit SELECT i, printf('%.*c', iif(i = 1, 200, 1100), 'x') FROM series",
            series(10)
        ));
        device
    };
    let mut devices = [
        with(|_| {}),
        with(|it| it.pragma_update(None, "page_size", 1024).unwrap()),
        // Statements that stay prepared use up the connection's own small buffers.
        with(|it| (0..500).for_each(|_| std::mem::forget(it.prepare("VALUES (1), (2)")))),
    ];
    assert_agree_at_the_limit(&mut devices, 1 << 23, 1 << 16, |rounds| {
        format!(
            "INSERT INTO total (value) SELECT count(*) FROM (SELECT 1 FROM {} WHERE t0.word > '' LIMIT {rounds});
             DELETE FROM total",
            joined("digit", 7)
        )
    });
}

#[test]
fn measuring_a_querys_values_changes_none_of_its_results() {
    let mut device = ledger();
    device.migrate(
        "CREATE TABLE hex (id INTEGER PRIMARY KEY, word); CREATE UNIQUE INDEX coded ON hex (hex(word));
         INSERT INTO hex (word) SELECT word FROM digit WHERE n < 3 ON CONFLICT (hex(word)) DO UPDATE SET word = hex(word);
         WITH format (n) AS (SELECT n FROM digit WHERE n < 3)
         INSERT INTO total SELECT n, json_array(json_object('n', n), CAST(quote(n) AS char(9)),
           group_concat(n) FILTER (WHERE n > 0) OVER so_far, string_agg(n, '') OVER ())
         FROM format WINDOW so_far AS (ORDER BY n)",
    );
    assert_eq!(
        device.read("SELECT value FROM total WHERE id = 2"),
        [r#"[{"n":2},"2","1,2","12"]"#]
    );
}

#[test]
fn a_long_value_in_a_circle_does_not_make_a_query_dearer_that_has_its_tables_name_as_an_alias() {
    let mut devices = [ledger(), ledger()];
    devices[0].write("UPDATE note SET body = hex(zeroblob(100000))");
    assert_agree_at_the_limit(&mut devices, 1 << 24, 1 << 20, |rounds| {
        format!(
            "INSERT INTO total (value) SELECT count(*) FROM (SELECT 1 AS body FROM {} LIMIT {rounds}) AS note;
             DELETE FROM total",
            joined("digit", 8)
        )
    });
}

#[test]
fn replaying_a_circle_past_a_large_delete_is_work_in_proportion_to_its_rows() {
    let steps = |rows: usize| {
        let (mut member, mut joiner) = (Device::new(FAMILY, &[A]), Device::new(FAMILY, &[]));
        let log = [
            format!(
                "{} INSERT INTO parent SELECT i FROM series",
                series(rows as _)
            ),
            "INSERT INTO note SELECT $A, id, id FROM parent".into(),
            "DELETE FROM parent".into(),
        ];
        let log = log.map(|sql| member.write(&sql));
        log.iter().for_each(|entry| drop(joiner.fold(entry)));
        take_steps(joiner.rows.connection());
        crate::late_circles::fold_lagging(&mut joiner, 2, &log[1]);
        let steps = take_steps(joiner.rows.connection());
        joiner.rows.end_lag(A, joiner.position).unwrap();
        joiner.assert_agrees(&member, A);
        steps
    };
    let (few, many) = (steps(1000), steps(4000));
    assert!(few > 0 && many < 5 * few, "{few} and {many}");
}

/// How many steps the connection's prepared statements have taken since the last call.
#[allow(unsafe_code)]
fn take_steps(connection: &Connection) -> i32 {
    use rusqlite::ffi;
    let (mut statement, mut steps) = (std::ptr::null_mut(), 0);
    loop {
        // SAFETY: the connection is open, and no statement is finalised meanwhile.
        unsafe {
            statement = ffi::sqlite3_next_stmt(connection.handle(), statement);
            if statement.is_null() {
                return steps;
            }
            steps += ffi::sqlite3_stmt_status(statement, ffi::SQLITE_STMTSTATUS_VM_STEP, 1);
        }
    }
}

#[test]
fn a_query_whose_result_would_fill_the_memory_fails_by_name() {
    let device = Device::new("CREATE TABLE t (id TEXT PRIMARY KEY)", &[]);
    let large = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1100) SELECT zeroblob(1000000) FROM n";
    let error = device.rows.query(large, &[]).map(drop).unwrap_err();
    assert_eq!(error.name(), "TooCostly");
    assert_eq!(device.read("SELECT 1"), ["1"]);
}

#[test]
fn a_small_delete_does_not_hold_all_the_rows_that_it_reaches_in_memory() {
    let mut device = Device::new(
        "CREATE TABLE album (id TEXT PRIMARY KEY);
         CREATE TABLE photo (id INTEGER PRIMARY KEY, album TEXT REFERENCES album ON DELETE CASCADE, pixels BLOB)",
        &[],
    );
    device.write("INSERT INTO album VALUES ('a')");
    for _ in 0..32 {
        device.write("INSERT INTO photo (album, pixels) VALUES ('a', zeroblob(1 << 20))");
    }
    let delete = Entry::new(device.draft("DELETE FROM album").unwrap().parts);
    let (_, undo) = device.show(&delete);
    let held = postcard::to_stdvec(&undo).unwrap().len();
    assert!(
        held < 1 << 10,
        "the fold's outcome holds every row in memory"
    );
}
