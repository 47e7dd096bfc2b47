//! A migration gives no new row the key of a deleted one, which a late write may still name.

use circlestore_protocol::{Audience, MigrationTerms, Position};
use circlestore_rows::{Export, ImportMode, Loss};

use crate::{
    device::Device,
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
