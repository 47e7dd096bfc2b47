//! A migration gives no new row the key of a deleted one, which a late write may still name.

use circlestore_protocol::{Audience, MigrationTerms, Position};
use circlestore_rows::{Export, ImportMode, Loss, schema::Schema};

use crate::{
    device::{A, Device},
    load_plan::Publishing,
    replays::{Member, rebuilt},
};

const COLUMNS: &str = "id INTEGER PRIMARY KEY, name TEXT";
const SUPPLIES: &str = "CREATE TABLE supply (id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT);
    CREATE TABLE purchase (id TEXT PRIMARY KEY, supply INTEGER REFERENCES supply)";
const GLOVES: &str = "INSERT INTO supply (name) VALUES ('gloves')";
const MASKS: &str = "INSERT INTO supply (name) VALUES ('masks')";
const NO_GLOVES: &str = "DELETE FROM supply WHERE name = 'gloves'";

fn names(device: &Device) -> Vec<String> {
    device.read("SELECT name FROM supply WHERE name != 'soap'")
}

#[test]
fn a_migration_does_not_give_a_new_row_the_key_of_a_deleted_one() {
    let origins: [fn(&mut Member); 4] = [
        |it| it.migrate(GLOVES),
        |it| drop(it.write("INSERT INTO supply VALUES (1, 'gloves')")),
        |it| it.migrate("INSERT INTO supply (name) SELECT value FROM json_each('[\"gloves\"]')"),
        |it| {
            it.write("INSERT INTO supply (name) VALUES ('soap')");
            it.migrate(GLOVES);
        },
    ];
    for (index, origin) in origins.into_iter().enumerate() {
        for late in [NO_GLOVES, "UPDATE supply SET name = 'soap'"] {
            let mut member = Member::new(SUPPLIES);
            origin(&mut member);
            let entry = member.device.make(late);
            member.write(NO_GLOVES);
            member.migrate(MASKS);
            assert_eq!(member.fold(&entry), None);
            assert_eq!(names(&member.device), ["masks"], "{index}: {late}");
            member.assert_a_newcomer_agrees();
        }
    }
}

#[test]
fn a_late_reference_to_a_deleted_row_does_not_reach_a_migrations_new_one() {
    let mut member = Member::new(SUPPLIES);
    member.migrate(GLOVES);
    let late = member.device.make("INSERT INTO purchase VALUES ('a', 1)");
    member.write(NO_GLOVES);
    member.migrate(MASKS);
    assert_eq!(member.fold(&late), Some(Loss::ParentMissing));
}

#[test]
fn a_late_update_of_a_row_that_has_stayed_applies() {
    let mut member = Member::new(SUPPLIES);
    member.migrate(GLOVES);
    let late = member.device.make("UPDATE supply SET name = 'mittens'");
    member.migrate(MASKS);
    assert_eq!(member.fold(&late), None);
    let rows = member.device.read("SELECT * FROM supply");
    assert_eq!(rows, ["1|mittens", "2|masks"]);
}

#[test]
fn a_key_stays_retired_however_migrations_delete_its_row_or_rebuild_its_table() {
    let rebuild = rebuilt("supply", COLUMNS, "*");
    let sifting = rebuild.replace("FROM supply;", "FROM supply WHERE 0;");
    let into_fresh = MASKS.replace("supply", "fresh");
    let routes = [
        vec![format!("{NO_GLOVES}; {MASKS}")],
        vec![NO_GLOVES.into(), MASKS.into()],
        vec![NO_GLOVES.into(), "REPLACE INTO supply VALUES (NULL, 'masks')".into()],
        vec![NO_GLOVES.into(), rebuild.clone(), MASKS.into()],
        vec![NO_GLOVES.into(), format!("{rebuild} {MASKS}")],
        vec![NO_GLOVES.into(), format!("{MASKS}; {rebuild}")],
        vec![NO_GLOVES.into(), rebuild.replace("INSERT", &format!("{into_fresh}; INSERT"))],
        vec![sifting.clone(), MASKS.into()],
        vec![format!("{sifting} {MASKS}")],
        vec![
            NO_GLOVES.into(),
            format!(
                "CREATE TABLE fresh ({COLUMNS}); INSERT INTO fresh SELECT * FROM supply; {into_fresh}; DROP TABLE supply;
                 CREATE TABLE supply ({COLUMNS}); INSERT INTO supply SELECT * FROM fresh; DROP TABLE fresh"
            ),
        ],
        vec![
            format!("{NO_GLOVES}; ALTER TABLE supply RENAME TO fresh"),
            format!("{into_fresh}; ALTER TABLE fresh RENAME TO supply"),
        ],
    ];
    for migrations in routes {
        let mut member = Member::new(SUPPLIES);
        member.migrate(GLOVES);
        migrations.iter().for_each(|ddl| member.migrate(ddl));
        let rows = member.device.read("SELECT * FROM supply");
        assert_eq!(rows, ["2|masks"], "{migrations:?}");
        member.assert_a_newcomer_agrees();
    }
}

#[test]
fn a_cascade_retires_keys_and_so_does_a_table_whose_key_is_hidden_or_is_not_yet_numbered() {
    let shelf = "name TEXT, shelf TEXT REFERENCES shelf ON DELETE CASCADE";
    let numbered = format!("id INTEGER PRIMARY KEY, {shelf}");
    for (definition, row, rebuild) in [
        (numbered.clone(), "1, 'gloves', 'a'", String::new()),
        (shelf.into(), "'gloves', 'a'", String::new()),
        (
            format!("id INT PRIMARY KEY, {shelf}"),
            "1, 'gloves', 'a'",
            rebuilt("supply", &numbered, "*"),
        ),
    ] {
        let mut member = Member::new(&format!(
            "CREATE TABLE shelf (id TEXT PRIMARY KEY); CREATE TABLE supply ({definition})"
        ));
        member.migrate(&format!(
            "INSERT INTO shelf VALUES ('a'); INSERT INTO supply VALUES ({row})"
        ));
        let late = member.device.make(NO_GLOVES);
        member.write("DELETE FROM shelf");
        member.migrate(&format!("{rebuild} {MASKS}"));
        member.fold(&late);
        assert_eq!(names(&member.device), ["masks"], "{definition}");
    }
}

#[test]
fn new_tables_and_those_of_one_row_are_numbered_from_1_and_no_deleted_key_stops_the_numbering() {
    let mut member = Member::new(&format!(
        "{SUPPLIES}; CREATE TABLE setting (id INTEGER PRIMARY KEY CHECK (id = 1), name TEXT)"
    ));
    member.write(
        "INSERT INTO supply VALUES (7, 'gloves'), (9223372036854775807, 'gloves');
         INSERT INTO setting (name) VALUES ('old')",
    );
    member.write("DELETE FROM supply; DELETE FROM setting");
    member.migrate(&format!(
        "CREATE TABLE kind ({COLUMNS}); INSERT INTO kind SELECT * FROM supply; {MASKS};
         INSERT INTO kind (name) VALUES ('new'); INSERT INTO setting (name) VALUES ('new')"
    ));
    let keys = "SELECT kind.id, setting.id, supply.id FROM kind, setting, supply";
    assert_eq!(member.device.read(keys), ["1|1|8"]);
}

#[test]
fn a_delete_that_is_confirmed_in_place_retires_its_key_and_one_that_is_only_shown_does_not() {
    let [mut author, mut reader] = [(); 2].map(|()| Device::new(SUPPLIES, &[]));
    author.migrate(GLOVES);
    reader.migrate(GLOVES);
    let delete = author.make(NO_GLOVES);
    author.assert_agrees(&reader, Audience::Store);

    let (_, undo) = author.show(&delete);
    let (position, write) = (author.position.next(), delete.seen_by(&[]));
    let verdicts = author.rows.confirm_in_place(position, &write, undo);
    assert!(verdicts.unwrap().unwrap().applied());
    reader.fold(&delete);
    author.assert_agrees(&reader, Audience::Store);
}

#[test]
fn checkpoints_carry_retired_keys_until_their_table_is_dropped() {
    let versioned = "CREATE TABLE supply (id INTEGER PRIMARY KEY, name TEXT /* merge: first */)";
    for schema in [&format!("CREATE TABLE supply ({COLUMNS})"), versioned] {
        let (mut device, mut loader) = (Device::new(schema, &[]), Device::blank(&[]));
        device.write("INSERT INTO supply VALUES (1, 'soap'), (2, 'gloves'), (3, 'soap')");
        device.write("DELETE FROM supply WHERE id = 3");
        let full = device.publish(Audience::Store, None);
        loader.load(&full, ImportMode::Install).unwrap();
        let mut newcomer = Device::blank(&[]);
        newcomer.load(&full, ImportMode::Install).unwrap();
        newcomer.migrate(MASKS);
        assert_eq!(newcomer.read("SELECT max(id) FROM supply"), ["4"]);

        let mut advance = |device: &mut Device| {
            let from = loader.position;
            let export = Export::new(
                Audience::Store,
                Some(from),
                device.position,
                Position::START,
            );
            let delta = Publishing::new(Audience::Store, export.with_slices_of(1)).close(device);
            loader.load(&delta, ImportMode::Advance(from)).unwrap();
            loader.assert_agrees(device, Audience::Store);
        };
        device.write("INSERT INTO supply VALUES (9, 'gloves')");
        device.write("DELETE FROM supply");
        advance(&mut device);
        device.migrate("DROP TABLE supply");
        advance(&mut device);

        let mut untouched = Device::new(schema, &[]);
        untouched.position = Position(device.position.0 - 1);
        untouched.migrate("DROP TABLE supply");
        // Each forgets a deleted row, after which nothing shows how many it has had.
        for device in [&mut device, &mut untouched] {
            device.migrate("CREATE TABLE t (id TEXT PRIMARY KEY)");
            device.write("INSERT INTO t VALUES ('a')");
            device.write("DELETE FROM t");
            device.forget_all();
        }
        device.assert_agrees(&untouched, Audience::Store);
    }
}

/// Logs have such writes and migrations, and must replay to the rows and the digests that their readers have.
#[test]
fn older_writes_and_migrations_retire_no_key_and_follow_none() {
    let migrate_as_before = |device: &mut Device, ddl| {
        let terms = MigrationTerms::Chained {
            destroy: false,
            follows: Default::default(),
            salt: *b"rev1+r2 and more",
        };
        device.position = device.position.next();
        let outcome = device.rows.migrate_under(device.position, ddl, terms);
        outcome.unwrap().unwrap();
    };
    let mut device = Device::new(SUPPLIES, &[]);
    let formats = [(Position::START, circlestore_protocol::StoreFormat::SIX)];
    device.rows.set_formats(&formats).unwrap();
    let empty = device.rows.digest(Audience::Store).unwrap();
    device.write("INSERT INTO supply VALUES (5, 'gloves')");
    let mut delete = device.make(NO_GLOVES);
    delete.parts[0].1.as_mut().unwrap().retires_keys = false;
    device.fold(&delete);
    assert_eq!(device.rows.digest(Audience::Store).unwrap(), empty);

    migrate_as_before(&mut device, GLOVES);
    migrate_as_before(&mut device, NO_GLOVES);
    device.migrate(GLOVES);
    assert_eq!(device.read("SELECT id FROM supply"), ["1"]);
    device.write(NO_GLOVES);
    migrate_as_before(&mut device, MASKS);
    assert_eq!(device.read("SELECT id FROM supply"), ["1"]);
}

const KINDS: &str = "CREATE TABLE kind (id INTEGER PRIMARY KEY, name TEXT);
    CREATE TABLE item (name TEXT PRIMARY KEY, kind INTEGER)";
const SEED: &str = "INSERT INTO kind (name) VALUES ('tool'), ('food')";

#[test]
fn a_table_that_is_seeded_again_gets_the_keys_that_sqlite_gives_or_its_migration_is_not_queued() {
    let (empty, recreate) = (
        "DELETE FROM kind",
        format!("DROP TABLE kind; CREATE TABLE kind ({COLUMNS})"),
    );
    let rebuild = rebuilt("kind", COLUMNS, "*");
    for (earlier, ddl, is_refused) in [
        ("", format!("{empty}; {SEED}"), true),
        (
            "",
            format!("{empty}; DELETE FROM sqlite_sequence; {SEED}"),
            true,
        ),
        ("", format!("{empty}; {rebuild} {SEED}"), true),
        (
            "",
            format!("{empty}; ALTER TABLE kind RENAME id TO no; {SEED}"),
            true,
        ),
        (
            "",
            format!("{empty}; INSERT INTO kind VALUES (1, 'tool'), (NULL, 'food')"),
            true,
        ),
        (
            "",
            format!("{empty}; INSERT INTO kind (name, id) SELECT 'food', NULL"),
            true,
        ),
        (
            "",
            format!("{empty}; INSERT INTO kind DEFAULT VALUES"),
            true,
        ),
        ("", format!("{empty} WHERE id = 2; {SEED}"), true),
        (empty, SEED.into(), true),
        ("", SEED.into(), false),
        ("", format!("{SEED}; {empty} WHERE id = 1"), false),
        (
            "",
            format!("{empty}; INSERT INTO kind VALUES (1, NULL), (2, 'food')"),
            false,
        ),
        (
            "",
            format!("{empty}; INSERT INTO kind (name, id) SELECT NULL, 2"),
            false,
        ),
        ("", format!("{recreate}; {SEED}; {empty}; {SEED}"), false),
        ("", rebuilt("kind", COLUMNS, "NULL, name"), false),
        (&recreate, SEED.into(), false),
        ("DELETE FROM kind WHERE id = 1", SEED.into(), false),
        (
            "DELETE FROM kind; INSERT INTO kind VALUES (2, 'food')",
            SEED.into(),
            false,
        ),
    ] {
        let (mut device, sqlite) = (
            Device::new(KINDS, &[]),
            rusqlite::Connection::open_in_memory().unwrap(),
        );
        sqlite.execute_batch(KINDS).unwrap();
        for ddl in [SEED, earlier].into_iter().filter(|it| !it.is_empty()) {
            device.migrate(ddl);
            sqlite.execute_batch(ddl).unwrap();
        }
        let ddl = format!("{ddl}; INSERT INTO item VALUES ('bread', 2)");
        let position = device.position.next();
        let mut refusal = |ddl: &str| {
            let ddl = Schema::prepare_migration(ddl, 0);
            let error = device.rows.preview_migration(&[], &ddl, position).err();
            error.map(|it| it.to_string().contains("keys: continue"))
        };
        assert_eq!(refusal(&ddl), is_refused.then_some(true), "{ddl}");
        assert_eq!(refusal(&format!("{ddl} /* keys: continue */")), None);
        if !is_refused {
            let keys = "SELECT group_concat(id) FROM kind";
            sqlite.execute_batch(&ddl).unwrap();
            device.migrate(&ddl);
            let expected: String = sqlite.query_one(keys, [], |it| it.get(0)).unwrap();
            assert_eq!(device.read(keys), [expected], "{ddl}");
        }
    }
}

#[test]
fn a_migration_that_deletes_and_inserts_is_queued_if_sqlite_numbers_alike_or_it_names_no_key() {
    let counted = "id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT";
    let [plain, counting] = [COLUMNS, counted].map(|it| rebuilt("kind", it, "*"));
    let (empty, again) = ("DELETE FROM kind", &*format!("DELETE FROM kind; {SEED}"));
    let by_name = "DELETE FROM kind WHERE name = 'food'; INSERT INTO kind (name) VALUES (7)";
    let put_back = "CREATE TABLE spare (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO spare SELECT * FROM kind;
        DELETE FROM kind; INSERT INTO kind SELECT * FROM spare; DROP TABLE spare";
    let seeded_copy = plain.replace("DROP", "INSERT INTO fresh (name) VALUES ('toy'); DROP");
    let reset = "DELETE FROM sqlite_sequence WHERE name =";
    let renamed = "ALTER TABLE kind RENAME TO sort";
    // The keys are `None` if it is refused. They are SQLite's unless it says otherwise.
    #[rustfmt::skip]
    let cases: [(&str, &str, &str, Option<&str>); 20] = [
        (counted, "", again, Some("3,4")),
        (counted, empty, SEED, Some("3,4")),
        (counted, again, again, Some("5,6")),
        (counted, "", by_name, Some("1,3")),
        (counted, "", &format!("{reset} 'other'; {again}"), Some("3,4")),
        (counted, renamed, &format!("ALTER TABLE sort RENAME TO kind; {again}"), Some("3,4")),
        (COLUMNS, &counting, again, Some("3,4")),
        (counted, "", &format!("{reset} 'kind'; {again}"), None),
        (counted, "", &format!("{empty}; UPDATE sqlite_sequence SET seq = 0; {SEED}"), None),
        (counted, &format!("{empty}; DELETE FROM sqlite_sequence"), SEED, None),
        (counted, &plain, again, None),
        (counted, "", &format!("{empty}; {counting} {SEED}"), None),
        (counted, empty, &format!("{counting} {SEED}"), None),
        (COLUMNS, "", &format!("{put_back}; {SEED}"), Some("1,2,3,4")),
        (COLUMNS, "", &format!("DELETE FROM kind WHERE name = 'tool'; {plain} {SEED}"), Some("2,3,4")),
        (COLUMNS, "", &seeded_copy, Some("1,2,3")),
        (COLUMNS, "", &format!("{empty}; {seeded_copy}"), None),
        (COLUMNS, "", by_name, Some("1,3, unlike SQLite")),
        (COLUMNS, "", &format!("{by_name}; INSERT INTO item VALUES ('bread', 2)"), None),
        (COLUMNS, "", &format!("{empty} WHERE id > 0; {SEED}"), None),
    ];
    for (columns, earlier, ddl, expected) in cases {
        let schema = KINDS.replace(COLUMNS, columns);
        let sqlite = rusqlite::Connection::open_in_memory().unwrap();
        let mut device = Device::new(&schema, &[]);
        sqlite.execute_batch(&schema).unwrap();
        for ddl in [SEED, earlier].into_iter().filter(|it| !it.is_empty()) {
            device.migrate(ddl);
            sqlite.execute_batch(ddl).unwrap();
        }
        let (prepared, position) = (Schema::prepare_migration(ddl, 0), device.position.next());
        let keys = match device.rows.preview_migration(&[], &prepared, position) {
            Err(error) if error.to_string().contains("keys: continue") => None,
            outcome => {
                outcome.unwrap();
                let select = "SELECT group_concat(id) FROM kind";
                sqlite.execute_batch(ddl).unwrap();
                device.migrate(ddl);
                let theirs: String = sqlite.query_one(select, [], |it| it.get(0)).unwrap();
                let ours = device.read(select).concat();
                Some(if ours == theirs {
                    ours
                } else {
                    ours + ", unlike SQLite"
                })
            }
        };
        assert_eq!(
            keys.as_deref(),
            expected,
            "{columns}: {earlier}, then {ddl}"
        );
    }
}

#[test]
fn seeding_again_is_refused_while_the_earlier_migrations_are_still_queued() {
    let mut device = Device::new("CREATE TABLE other (id TEXT PRIMARY KEY)", &[]);
    let (position, first) = (device.position.next(), format!("{KINDS}; {SEED}"));
    let again = format!("DELETE FROM kind; {SEED}");
    for queue in [
        vec![&*first, &again],
        vec![&first, "DELETE FROM kind", SEED],
    ] {
        let mut queue = Vec::from_iter(queue.iter().map(|it| Schema::prepare_migration(it, 0)));
        let ddl = queue.pop().unwrap();
        let refusal = device.rows.preview_migration(&queue, &ddl, position).err();
        assert!(
            refusal.is_some_and(|it| it.to_string().contains("keys: continue")),
            "{ddl}"
        );
    }
}

#[test]
fn a_late_reference_reaches_no_new_row_by_whatever_route_its_parents_rows_were_copied() {
    let union = "SELECT * FROM supply UNION SELECT * FROM supply";
    let copy = |query: &str| format!("CREATE TABLE fresh ({COLUMNS}); INSERT INTO fresh {query};");
    let (swap, anew) = (
        "DROP TABLE supply; ALTER TABLE fresh RENAME TO supply;",
        format!(
            "DROP TABLE supply; CREATE TABLE SUPPLY ({COLUMNS}); INSERT INTO supply SELECT * FROM fresh; DROP TABLE fresh;"
        ),
    );
    let mut reached = Vec::new();
    for ddl in [
        format!("{} {anew}", copy(union)),
        format!("{} {anew} {MASKS}", copy(union)),
        format!("{}\n{swap}", copy(union)),
        format!("{}\n{swap}", copy("SELECT * FROM supply")),
        format!(
            "{} {swap}",
            copy(&format!("WITH kept AS ({union}) SELECT * FROM kept"))
        ),
        format!(
            "{} {swap} {MASKS}",
            copy("SELECT s.* FROM supply s, json_each('[1]')")
        ),
    ] {
        let mut member = Member::new(SUPPLIES);
        member.migrate(GLOVES);
        let late = member.device.make("INSERT INTO purchase VALUES ('a', 1)");
        member.write(NO_GLOVES);
        ddl.lines().for_each(|it| member.migrate(it));
        member.migrate(MASKS);
        reached.extend(member.fold(&late).is_none().then_some(ddl));
        member.assert_a_newcomer_agrees();
    }
    assert_eq!(reached, [""; 0]);
}

#[test]
fn a_late_reference_reaches_no_row_that_a_copy_got_before_it_took_its_parents_name() {
    let create = format!("CREATE TABLE fresh ({COLUMNS});");
    let fill = "INSERT INTO fresh SELECT * FROM supply;";
    let (copy, masks) = (format!("{create} {fill}"), MASKS.replace("supply", "fresh"));
    let swap = "DROP TABLE supply; ALTER TABLE fresh RENAME TO supply";
    let refill = format!(
        "DROP TABLE supply; CREATE TABLE supply ({COLUMNS}); INSERT INTO supply SELECT * FROM fresh"
    );
    let add_column = "ALTER TABLE fresh ADD size TEXT";
    // Each line is a migration. The last may be refused, and then a single one does its work.
    for (ddl, is_refused) in [
        (format!("{copy} {masks}\n{swap}"), true),
        (format!("{copy}\n{masks}\n{swap}"), true),
        (format!("{create} {masks}\n{fill} {swap}"), true),
        (format!("{copy} {masks}\n{add_column}\n{swap}"), true),
        (
            format!("{copy} REPLACE INTO fresh VALUES (NULL, 'masks')\n{swap}"),
            true,
        ),
        (format!("{copy} {masks}\n{refill}; DROP TABLE fresh"), true),
        (format!("{copy} {masks}\n{refill}"), true),
        (format!("{copy}\n{refill}"), true),
        (format!("{copy} {masks}; {swap}"), false),
        (format!("{copy}\n{swap}"), false),
        (format!("{copy}\n{add_column}\n{swap}"), false),
        (format!("{copy}\n{masks}; {swap}"), false),
        (format!("{create}\n{fill}\n{swap}"), false),
        (format!("{copy}\n{refill}; DROP TABLE fresh"), false),
        (
            format!("{copy} INSERT INTO fresh VALUES (9, 'masks')\n{swap}"),
            false,
        ),
    ] {
        let mut member = Member::new(SUPPLIES);
        member.migrate(GLOVES);
        let late = member.device.make("INSERT INTO purchase VALUES ('a', 1)");
        member.write(NO_GLOVES);
        let mut was_refused = false;
        for migration in ddl.lines() {
            was_refused = is_refused_for_a_copy(&mut member.device, &[], migration);
            if was_refused {
                let at_once = format!("DROP TABLE fresh; {copy} {masks}; {swap}");
                assert!(!is_refused_for_a_copy(&mut member.device, &[], &at_once));
                member.migrate(&at_once);
            } else {
                member.migrate(migration);
            }
        }
        member.migrate(MASKS);
        assert!(
            member.fold(&late).is_some(),
            "the late reference has reached another row: {ddl}"
        );
        assert_eq!(was_refused, is_refused, "{ddl}");
    }
}

#[test]
fn a_late_reference_reaches_no_new_row_of_a_copy_that_was_made_in_several_steps() {
    let copy = |from: &str, to: &str| {
        format!("CREATE TABLE {to} ({COLUMNS}); INSERT INTO {to} SELECT * FROM {from};")
    };
    let (first, second) = (copy("supply", "mid"), copy("mid", "fresh"));
    let (direct, masks) = (copy("supply", "fresh"), MASKS.replace("supply", "fresh"));
    let swap = "DROP TABLE supply; ALTER TABLE fresh RENAME TO supply";
    let refill = |from| format!("DROP TABLE supply; {}", copy(from, "supply"));
    let mut reached = Vec::new();
    // Each line is a migration.
    for ddl in [
        format!("{first}\n{second}\n{swap}"),
        format!("{first}\n{second} DROP TABLE mid\n{swap}"),
        format!("{first}\n{second} {swap}"),
        format!("{first}\n{second}\n{}", refill("fresh")),
        format!("{first}\n{second} {}", refill("fresh")),
        format!(
            "{first}\nALTER TABLE mid RENAME TO kept; {}",
            refill("kept")
        ),
        format!(
            "{first} {}\nALTER TABLE mid RENAME TO fresh\n{swap}",
            MASKS.replace("supply", "mid")
        ),
        format!("{direct}\nWITH one AS (SELECT 1) {masks}\n{swap}"),
        format!("{direct}\nINSERT INTO main.\"FRESH\" (name) SELECT 'masks'\n{swap}"),
        format!(
            "{direct} {masks}\n{} DROP TABLE fresh; ALTER TABLE next RENAME TO fresh\n{swap}",
            copy("fresh", "next")
        ),
    ] {
        let mut member = Member::new(SUPPLIES);
        member.migrate(GLOVES);
        let late = member.device.make("INSERT INTO purchase VALUES ('a', 1)");
        member.write(NO_GLOVES);
        for migration in ddl.lines() {
            if is_refused_for_a_copy(&mut member.device, &[], migration) {
                break;
            }
            member.migrate(migration);
        }
        member.migrate(MASKS);
        reached.extend(member.fold(&late).is_none().then_some(ddl));
    }
    assert_eq!(reached, [""; 0]);
}

fn is_refused_for_a_copy(device: &mut Device, queue: &[String], ddl: &str) -> bool {
    let (prepared, position) = (Schema::prepare_migration(ddl, 0), device.position.next());
    match device.rows.preview_migration(queue, &prepared, position) {
        Err(error) if error.to_string().contains("by way of a copy") => true,
        outcome => outcome.map(|_| false).expect(ddl),
    }
}

#[test]
fn a_queued_copy_with_new_rows_may_replace_only_a_table_that_nothing_references() {
    let copy = format!(
        "CREATE TABLE fresh ({COLUMNS}); INSERT INTO fresh SELECT * FROM supply; INSERT INTO fresh (name) VALUES ('masks')"
    );
    let queue = [Schema::prepare_migration(&copy, 0)];
    let swap = "DROP TABLE supply; ALTER TABLE fresh RENAME TO supply";
    let unreferenced = SUPPLIES.replace(" REFERENCES supply", "");
    for (schema, is_refused) in [(SUPPLIES, true), (&unreferenced, false)] {
        let mut device = Device::new(schema, &[]);
        assert_eq!(is_refused_for_a_copy(&mut device, &queue, swap), is_refused);
    }
}

#[test]
fn the_ledgers_of_migration_tools_can_be_emptied_and_filled_again() {
    for (columns, row) in [
        (
            "id INTEGER PRIMARY KEY AUTOINCREMENT, version_id INTEGER NOT NULL",
            "(version_id) VALUES (2)",
        ),
        (
            r#""index" integer not null primary key autoincrement, is_locked integer"#,
            "(is_locked) VALUES (0)",
        ),
        (
            "version uint64, dirty bool",
            "(version, dirty) VALUES (2, 0)",
        ),
        ("version INTEGER PRIMARY KEY", "VALUES (2)"),
        (
            "version_num VARCHAR(32) NOT NULL PRIMARY KEY",
            "VALUES ('b')",
        ),
    ] {
        let schema = format!(r#"CREATE TABLE IF NOT EXISTS "ledger" ({columns})"#);
        let mut device = Device::new(&schema, &[]);
        let ddl = format!("DELETE FROM ledger; INSERT INTO ledger {row}");
        for _ in 0..2 {
            let (prepared, position) = (Schema::prepare_migration(&ddl, 0), device.position.next());
            device
                .rows
                .preview_migration(&[], &prepared, position)
                .unwrap();
            device.migrate(&ddl);
        }
    }
}

#[test]
fn an_author_an_insider_an_outsider_and_a_loader_retire_the_same_keys() {
    let schema = "CREATE TABLE supply (id INTEGER PRIMARY KEY, name TEXT UNIQUE, part_of INTEGER REFERENCES supply ON DELETE CASCADE);
        CREATE TABLE tool (id INTEGER PRIMARY KEY, supply INTEGER REFERENCES supply);
        CREATE TABLE loan (circle TEXT NOT NULL REFERENCES circlestore_circles, id INTEGER,
          supply INTEGER REFERENCES supply ON DELETE CASCADE, PRIMARY KEY (circle, id))";
    let rows = "INSERT INTO supply VALUES (1, 'soap', NULL), (2, 'kit', NULL), (5, 'gloves', 2);
        INSERT INTO loan VALUES ($A, 70, 5)";
    for (rival, sql, next_key) in [
        ("", "DELETE FROM supply WHERE id = 2", "6"),
        ("", "DELETE FROM loan; DELETE FROM supply WHERE id = 5", "6"),
        ("", "REPLACE INTO supply VALUES (3, 'gloves', NULL)", "6"),
        (
            "",
            "REPLACE INTO supply VALUES (5, 'gloves', 2), (3, 'soap', NULL)",
            "6",
        ),
        (
            "",
            "INSERT INTO supply VALUES (9, 'x', NULL); DELETE FROM supply WHERE id != 1",
            "6",
        ),
        (
            "INSERT INTO supply VALUES (9, 'x', 2)",
            "DELETE FROM supply WHERE id = 2",
            "10",
        ),
        // The write loses in the store, or only in the circle.
        (
            "INSERT INTO tool VALUES (1, 5)",
            "DELETE FROM supply WHERE id = 2",
            "6",
        ),
        (
            "INSERT INTO loan VALUES ($A, 80, NULL)",
            "DELETE FROM supply WHERE id = 5; INSERT INTO loan VALUES ($A, 80, 1)",
            "6",
        ),
    ] {
        let mut devices = [&[A][..], &[A], &[]].map(|it| Device::new(schema, it));
        let first = devices[0].make(rows);
        devices.iter_mut().for_each(|it| drop(it.fold(&first)));
        let [author, insider, outsider] = &mut devices;
        let (mut loader, from) = (Device::blank(&[]), outsider.position);
        let full = outsider.publish(Audience::Store, None);
        loader.load(&full, ImportMode::Install).unwrap();

        let entry = author.make(sql);
        if rival.is_empty() {
            let (_, undo) = author.show(&entry);
            let (position, write) = (author.position.next(), entry.seen_by(&[A]));
            // A delete that reaches a circle is not confirmed in place.
            match author
                .rows
                .confirm_in_place(position, &write, undo.clone())
                .unwrap()
            {
                Some(_) => author.position = position,
                None => {
                    author.rows.shown().undo(&undo).unwrap();
                    assert_eq!(author.loss(&entry), None);
                }
            }
        } else {
            let rival = insider.write(rival);
            outsider.fold(&rival);
            author.fold(&rival);
            author.fold(&entry);
        }
        insider.fold(&entry);
        outsider.fold(&entry);
        let delta = outsider.publish(Audience::Store, Some(from));
        loader.load(&delta, ImportMode::Advance(from)).unwrap();
        for device in devices.iter_mut().chain([&mut loader]) {
            device.migrate(MASKS);
            let key = device.read("SELECT id FROM supply WHERE name = 'masks'");
            assert_eq!(key, [next_key], "{sql}");
        }
        (devices.iter()).for_each(|it| it.assert_agrees(&loader, Audience::Store));
    }
}

#[test]
fn a_migration_that_loses_retires_no_key() {
    let [mut device, mut other] = [(); 2].map(|()| Device::new(SUPPLIES, &[]));
    let rows = device
        .write("INSERT INTO supply VALUES (4, 'gloves'); INSERT INTO purchase VALUES ('a', 4)");
    other.fold(&rows);
    device.try_migrate(NO_GLOVES).unwrap_err();
    device.assert_agrees(&other, Audience::Store);
}

#[test]
fn a_late_reference_reaches_no_new_row_of_a_table_that_has_taken_its_parents_name_and_rows() {
    let copy = |rows| rebuilt("supply", COLUMNS, "supply.*").replace("FROM supply;", rows);
    let joined = copy("FROM supply LEFT JOIN purchase ON 0;");
    let sifted = copy("FROM supply JOIN purchase ON 0;");
    let renamed_away = format!(
        "PRAGMA legacy_alter_table = ON; ALTER TABLE supply RENAME TO old; CREATE TABLE supply ({COLUMNS});
         INSERT INTO supply SELECT * FROM old UNION SELECT * FROM old; {MASKS}; DROP TABLE old"
    );
    let copy = &*format!("CREATE TABLE fresh ({COLUMNS}); INSERT INTO fresh SELECT * FROM supply");
    let swap = "DROP TABLE supply; ALTER TABLE fresh RENAME TO supply";
    for migrations in [
        vec![NO_GLOVES, &joined, MASKS],
        vec![NO_GLOVES, &joined, &joined, MASKS],
        vec![NO_GLOVES, &format!("{joined} {MASKS}")],
        vec![NO_GLOVES, &renamed_away],
        vec![&sifted, MASKS],
        vec![NO_GLOVES, copy, swap, MASKS],
        vec![NO_GLOVES, copy, &format!("{swap}; {MASKS}")],
        vec![
            NO_GLOVES,
            copy,
            "INSERT INTO fresh VALUES (9, 'x'); DELETE FROM fresh",
            swap,
            MASKS,
        ],
    ] {
        let (mut member, mut loader) = (Member::new(SUPPLIES), Device::blank(&[]));
        member.migrate(GLOVES);
        let late = member.device.make("INSERT INTO purchase VALUES ('a', 1)");
        let full = member.device.publish(Audience::Store, None);
        loader.load(&full, ImportMode::Install).unwrap();
        for ddl in &migrations {
            let from = member.device.position;
            member.migrate(ddl);
            let delta = member.device.publish(Audience::Store, Some(from));
            loader.load(&delta, ImportMode::Advance(from)).unwrap();
            loader.assert_agrees(&member.device, Audience::Store);
        }
        let holder = member.device.read("SELECT name FROM supply WHERE id = 1");
        assert_eq!(holder, [""; 0], "{migrations:?}");
        // Its writer may have noticed that its parent's table has given way to another.
        let loss = member.fold(&late);
        assert!(
            matches!(loss, Some(Loss::ParentMissing | Loss::SchemaChanged)),
            "{migrations:?}"
        );
        member.assert_a_newcomer_agrees();
    }
}

#[test]
fn a_late_delete_reaches_no_new_row_after_its_text_key_has_become_a_number() {
    let mut member = Member::new("CREATE TABLE supply (id TEXT PRIMARY KEY, name TEXT)");
    member.write("INSERT INTO supply VALUES ('1', 'gloves')");
    let late = member.device.make(NO_GLOVES);
    member.write(NO_GLOVES);
    member.migrate(&rebuilt("supply", COLUMNS, "*"));
    member.migrate(MASKS);
    member.fold(&late);
    assert_eq!(names(&member.device), ["masks"]);
}

/// SQLite's FAQ and some frameworks rebuild a table by copying it out and back.
#[test]
fn a_parent_may_be_rebuilt_by_way_of_a_backup_in_one_migration() {
    let back = format!(
        "DROP TABLE supply; CREATE TABLE supply ({COLUMNS}, note TEXT);
         INSERT INTO supply (id, name) SELECT id, name FROM backup; DROP TABLE backup"
    );
    let mut refused = Vec::new();
    for out in [
        format!("CREATE TABLE backup ({COLUMNS}); INSERT INTO backup SELECT * FROM supply"),
        format!("CREATE TEMP TABLE backup ({COLUMNS}); INSERT INTO backup SELECT * FROM supply"),
        "CREATE TABLE backup AS SELECT * FROM supply".to_owned(),
        "CREATE TABLE backup AS SELECT * FROM supply WHERE name != ''".to_owned(),
        "CREATE TABLE backup AS SELECT min(id) AS id, name FROM supply GROUP BY name".to_owned(),
    ] {
        let (mut member, ddl) = (Member::new(SUPPLIES), format!("{out}; {back}"));
        member.migrate(GLOVES);
        let late = member.device.make("INSERT INTO purchase VALUES ('a', 1)");
        member.write(NO_GLOVES);
        if is_refused_for_a_copy(&mut member.device, &[], &ddl) {
            refused.push(out);
            continue;
        }
        member.migrate(&ddl);
        member.migrate(MASKS);
        assert!(member.fold(&late).is_some(), "{out}");
    }
    assert_eq!(refused, [""; 0]);
}
