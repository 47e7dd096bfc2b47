//! A write that was made before a migration does what it would have done then, or loses whole.
//!
//! Its writer converts it. In format 6 each reader did, and logs of that time must keep their verdicts. So these tests run
//! in both formats, and [`by_format`] marks where the outcomes differ.

use std::cell::Cell;

use circlestore_protocol::{Audience, Position, StoreFormat};
use circlestore_rows::{Draft, Loss, schema::Schema};

use crate::{
    device::{A, Entry},
    replays::{CIRCLE, Member, rebuilt},
};

thread_local! {
    static FORMAT: Cell<StoreFormat> = const { Cell::new(StoreFormat::NEWEST) };
}

fn in_both_formats(test: impl Fn()) {
    for format in [StoreFormat::SIX, StoreFormat::NEWEST] {
        FORMAT.set(format);
        test();
    }
}

fn by_format<T>(in_format_6: T, now: T) -> T {
    match FORMAT.get().rules().writers_convert_late_writes {
        true => now,
        false => in_format_6,
    }
}

/// For a write that the readers of format 6 told to be harmless, by an analysis that writers do not have.
fn lost_now() -> Option<Loss> {
    by_format(None, Some(Loss::SchemaChanged))
}

/// How many conflicts there are, apart from changes that applied and that a copy lacks.
fn unapplied(member: &Member) -> usize {
    let conflicts = member.device.conflicts().into_iter();
    conflicts.filter(|it| !it.starts_with("MissedCopy")).count()
}

fn member_of(schema: &str) -> Member {
    let member = Member::new(schema);
    let formats = [(Position::START, FORMAT.get())];
    member.device.rows.set_formats(&formats).unwrap();
    member
}

const SHIFTS: &str = "CREATE TABLE shift (day TEXT PRIMARY KEY, nurse TEXT NOT NULL, remark TEXT);
    CREATE TABLE tally (id TEXT PRIMARY KEY, shifts INTEGER);
    CREATE TABLE agency (name TEXT PRIMARY KEY)";
const WIDER_KEY: &str = "day TEXT, nurse TEXT NOT NULL, PRIMARY KEY (day, nurse)";

fn shifts() -> Member {
    let mut member = member_of(SHIFTS);
    member.write(
        "INSERT INTO shift VALUES ('sunday', 'ada', NULL); INSERT INTO tally VALUES ('all', 0)",
    );
    member
}

#[test]
fn a_late_insert_goes_through_the_copy_that_gave_its_table_another_key() {
    in_both_formats(|| {
        let mut member = shifts();
        let late = (member.device)
            .make("INSERT INTO shift VALUES ('monday', 'bea', NULL); UPDATE tally SET shifts = 1");
        member.migrate("UPDATE shift SET nurse = nurse || '!'");
        member.migrate(&rebuilt("shift", WIDER_KEY, "day, upper(nurse)"));
        member.migrate(&rebuilt(
            "shift",
            "nurse TEXT, day TEXT, PRIMARY KEY (nurse, day)",
            "nurse, day",
        ));
        assert_eq!(member.fold(&late), None);
        let shifts = member.device.read("SELECT * FROM shift ORDER BY nurse");
        assert_eq!(shifts, ["ADA!|sunday", "BEA!|monday"]);
        assert_eq!(member.device.conflicts(), [""; 0]);
        member.assert_a_newcomer_agrees();
    });
}

#[test]
fn the_author_of_an_insert_that_has_followed_a_copy_confirms_it_in_the_new_table() {
    let [mut author, mut reader] = [(); 2].map(|()| member_of(SHIFTS).device);
    reader.fold(&author.write("INSERT INTO shift VALUES ('sunday', 'ada', NULL)"));
    let late = author.make("INSERT INTO shift VALUES ('monday', 'bea', NULL)");
    let widen = rebuilt("shift", WIDER_KEY, "day, nurse");
    author.migrate(&widen);
    reader.migrate(&widen);
    let late = author.converted(&late);
    assert_eq!(reader.loss(&late), None);

    let (_, undo) = author.show(&late);
    let (position, write) = (author.position.next(), late.seen_by(&[]));
    let verdicts = author
        .rows
        .confirm_in_place(position, &write, undo)
        .unwrap();
    assert!(verdicts.unwrap().applied());
    author.assert_agrees(&reader, Audience::Store);
}

#[test]
fn a_late_update_of_a_column_that_is_referenced_again_loses_as_schema_changed() {
    in_both_formats(|| {
        let [free, bound] =
            ["", "REFERENCES van (plate)"].map(|it| format!("id PRIMARY KEY, plate {it}"));
        let mut member = member_of(&format!(
            "CREATE TABLE van (id PRIMARY KEY, plate UNIQUE); CREATE TABLE fine ({bound})"
        ));
        member.write("INSERT INTO van VALUES (1, 'AB 12')");
        member.migrate(&rebuilt("fine", &free, "*"));
        let late = member.device.make("UPDATE van SET plate = 'CD 34'");
        member.migrate(&rebuilt("fine", &bound, "*"));
        assert_eq!(member.fold(&late), Some(Loss::SchemaChanged));
    });
}

#[test]
fn a_late_change_that_cannot_follow_its_rows_to_where_they_were_copied_loses_whole() {
    in_both_formats(|| {
        let insert = "INSERT INTO shift VALUES ('monday', 'bea', NULL)";
        let remark = "UPDATE shift SET remark = 'late'";
        let widened = rebuilt("shift", WIDER_KEY, "day, nurse");
        let numbered = rebuilt("shift", "id INTEGER PRIMARY KEY, day TEXT", "NULL, day");
        let merged = "INSERT INTO agency SELECT DISTINCT nurse FROM shift";
        let moved = "INSERT INTO agency SELECT remark FROM shift WHERE remark NOT NULL";
        for (change, migrations) in [
            ("UPDATE shift SET nurse = 'bea'", &[&*widened][..]),
            ("DELETE FROM shift", &[&widened]),
            (
                "INSERT INTO shift VALUES ('monday', 'bea', 'not copied')",
                &[&widened],
            ),
            (insert, &[&numbered]),
            (insert, &[merged, "DROP TABLE shift"]),
            (remark, &[moved, "ALTER TABLE shift DROP COLUMN remark"]),
        ] {
            let mut member = shifts();
            let late = (member.device).make(&format!("{change}; UPDATE tally SET shifts = 1"));
            migrations.iter().for_each(|ddl| member.migrate(ddl));
            assert_eq!(member.fold(&late), Some(Loss::SchemaChanged), "{change}");
            assert_eq!(member.device.read("SELECT shifts FROM tally"), ["0"]);
            assert_eq!(member.device.conflicts().len(), 2);
        }
    });
}

#[test]
fn a_move_holds_across_a_migration_that_only_adds_values_unless_its_row_has_been_edited() {
    let schema = "CREATE TABLE med (audience TEXT NOT NULL REFERENCES circlestore_audiences, id TEXT NOT NULL,
        drug TEXT, unit TEXT, PRIMARY KEY (audience, id))";
    let backfill = "UPDATE med SET unit = 'mg' WHERE unit IS NULL;
        ALTER TABLE med ADD label TEXT; UPDATE med SET label = upper(drug)";
    for edit in [None, Some("unit = 'g'"), Some("label = 'other'")] {
        let mut member = member_of(schema);
        member.write("INSERT INTO med VALUES ($A, 'm', printf('%.100c', 'w'), NULL)");
        let moving =
            (member.device.rows).draft_move("med", &["m".into()], A.into(), Audience::Store);
        let moving = Entry::new(moving.unwrap().parts);
        let (_, shown) = member.device.show(&moving);
        member.device.rows.shown().undo(&shown).unwrap();
        member.migrate(backfill);
        let moving = member.device.converted(&Entry { shown, ..moving });
        if let Some(edit) = edit {
            member.write(&format!("UPDATE med SET {edit}"));
            let loss = member.device.show(&moving).0.loss();
            assert_eq!(loss, Some(Loss::ChangedSinceRead));
        } else {
            assert_eq!(member.fold(&moving), None);
            let rows = member
                .device
                .read("SELECT audience, unit, length(label) FROM med");
            assert_eq!(rows, ["store|mg|100"]);
            member.assert_a_newcomer_agrees();
        }
    }
}

const ACCOUNTS: &str = "CREATE TABLE account ( /* merge: upsert */
      id TEXT PRIMARY KEY, dollars INTEGER /* merge: sum */, carer TEXT /* merge: first */);
    CREATE TABLE agency (name TEXT PRIMARY KEY)";

/// The verdict on a write that misses another and then a migration, and what `column` then holds.
fn overtaken(
    first: &str,
    late: &str,
    rival: &str,
    ddl: &str,
    column: &str,
) -> (Option<Loss>, String) {
    let mut member = member_of(ACCOUNTS);
    let insert = member
        .device
        .make("INSERT INTO account VALUES ('a', 3, NULL)");
    member.write(&format!("INSERT INTO account VALUES ('a', {first}, NULL)"));
    let late = match late {
        "" => insert,
        _ => member.device.make(&format!("UPDATE account SET {late}")),
    };
    member.write(&format!(
        "UPDATE account SET {rival}; INSERT INTO agency VALUES ('ADA')"
    ));
    member.migrate(ddl);
    let loss = member.fold(&late);
    let held = member.device.read(&format!("SELECT {column} FROM account"));
    (loss, held.concat())
}

#[test]
fn a_late_write_to_a_column_with_a_merge_rule_does_not_overwrite_what_a_migration_made_of_it() {
    in_both_formats(|| {
        let lost = |held: &str| (Some(Loss::SchemaChanged), held.to_owned());
        let copy =
            "ALTER TABLE account ADD cents INTEGER; UPDATE account SET cents = dollars * 100;";
        let moved = format!("{copy} ALTER TABLE account DROP dollars");
        let (add, rival) = ("dollars = dollars + 3", "dollars = 15");
        assert_eq!(overtaken("10", add, rival, &moved, "cents"), lost("1500"));
        assert_eq!(overtaken("10", "", rival, &moved, "cents"), lost("1500"));
        assert_eq!(
            overtaken("10", add, rival, copy, "cents"),
            by_format((None, "1800".into()), lost("1500"))
        );
        let moved = "ALTER TABLE account ADD nurse TEXT; UPDATE account SET nurse = upper(carer);
            ALTER TABLE account DROP carer";
        let claimed = overtaken("10", "carer = 'ben'", "carer = 'ada'", moved, "nurse");
        assert_eq!(claimed, lost("ADA"));
    });
}

#[test]
fn a_late_insert_is_not_merged_into_a_row_that_would_keep_what_a_migration_made_of_its_old_values()
{
    let done = "ALTER TABLE dose ADD done INTEGER NOT NULL DEFAULT 0;
        UPDATE dose SET done = 1 WHERE status = 'given'";
    let moved = format!("{done}; ALTER TABLE dose DROP status");
    let lowered = format!("UPDATE dose SET status = lower(status); {done}");
    let lost = Some(Loss::SchemaChanged);
    for (late, ddl, loss, rows) in [
        ("'a', 'due'", &*moved, lost, &["a|1"][..]),
        ("'a', NULL", &moved, lost, &["a|1"]),
        ("'a', 'DUE'", &lowered, lost, &["a|given|1"]),
        ("'a', 'due'", done, None, &["a|due|1"]),
        ("'b', 'due'", &moved, None, &["a|1", "b|0"]),
    ] {
        let mut member =
            Member::new("CREATE TABLE dose (/* merge: upsert */ id TEXT PRIMARY KEY, status TEXT)");
        let insert = (member.device).make(&format!("INSERT INTO dose VALUES ({late})"));
        member.write("INSERT INTO dose VALUES ('a', 'given')");
        member.migrate(ddl);
        assert_eq!(member.fold(&insert), loss, "{late} across {ddl}");
        assert_eq!(member.device.read("SELECT * FROM dose ORDER BY id"), rows);
        assert_eq!(unapplied(&member), usize::from(loss.is_some()));
    }
}

#[test]
fn a_late_claim_loses_to_a_value_that_a_migration_took_from_another_table() {
    in_both_formats(|| {
        let ddl = "UPDATE account SET carer = (SELECT min(name) FROM agency)";
        let claimed = overtaken("10", "carer = 'ben'", "dollars = 1", ddl, "carer");
        let loss = by_format(Loss::ChangedSinceRead, Loss::SchemaChanged);
        assert_eq!(claimed, (Some(loss), "ADA".into()));
    });
}

#[test]
fn a_late_write_to_an_empty_sum_is_not_added_to_the_constant_that_a_migration_filled_in() {
    in_both_formats(|| {
        let filled = |first, constant| {
            let ddl = format!("UPDATE account SET dollars = {constant} WHERE dollars IS NULL");
            overtaken(first, "dollars = 3", "carer = 'ada'", &ddl, "dollars")
        };
        assert_eq!(filled("NULL", 10), (Some(Loss::SchemaChanged), "10".into()));
        assert_eq!(filled("NULL", 0), (None, "3".into()));
        assert_eq!(filled("1", 10), (None, "3".into()));
    });
}

#[test]
fn a_migration_cannot_leave_a_merge_rule_behind_by_accident() {
    let plain = "id TEXT PRIMARY KEY, dollars INTEGER, carer TEXT";
    let ruled = "/* merge: upsert */ id TEXT PRIMARY KEY, dollars INTEGER /* merge: sum */, carer TEXT /* merge: first */";
    for values in [
        "id, coalesce(dollars, (SELECT count(*) FROM agency)), carer",
        "lower(id), dollars, carer",
    ] {
        let mut device = member_of(ACCOUNTS).device;
        let errors = device.try_migrate(&rebuilt("account", plain, values));
        assert!(errors.unwrap_err().to_string().contains("merge rule"));
        device.migrate(&rebuilt("account", ruled, values));
    }
}

#[test]
fn a_late_update_of_a_deleted_row_is_not_converted_from_values_that_are_gone() {
    in_both_formats(|| {
        let mut member = member_of(&format!(
            "CREATE TABLE dose ({CIRCLE}, id TEXT, pills INTEGER, each INTEGER, PRIMARY KEY (circle, id))"
        ));
        member.write("INSERT INTO dose VALUES ($A, 'd', 1, 50)");
        let late = member.device.make("UPDATE dose SET pills = 2");
        member.write("DELETE FROM dose");
        member.migrate("ALTER TABLE dose ADD mg INTEGER; UPDATE dose SET mg = pills * [each]; ALTER TABLE dose DROP pills");
        member.fold(&late);
        let kept = r#"SchemaChanged|dose|{"id":"d","pills (dropped)":2}"#;
        assert_eq!(member.device.conflicts(), [kept]);
        member.assert_a_newcomer_agrees();
    });
}

#[test]
fn a_key_that_a_migration_makes_is_not_one_that_a_device_has_made_meanwhile() {
    for (format, loss) in [
        (StoreFormat::FIRST, Some(Loss::DuplicateKey)),
        (StoreFormat::NEWEST, None),
    ] {
        let mut member = member_of("CREATE TABLE supply (id INTEGER PRIMARY KEY, name TEXT)");
        let rows = &mut member.device.rows;
        rows.set_formats(&[(Position::START, format)]).unwrap();
        rows.set_device_number(1);
        member.write("INSERT INTO supply (name) VALUES ('from Ada')");
        let late = (member.device).make("INSERT INTO supply SELECT id + 1, 'from Ben' FROM supply");
        member.migrate("INSERT INTO supply (name) VALUES ('one'), ('two')");
        assert_eq!(member.fold(&late), loss);
        member.assert_a_newcomer_agrees();
    }
}

const PRICES: &str = "CREATE TABLE price (id TEXT PRIMARY KEY, amount INTEGER, earlier INTEGER,
      takings INTEGER /* merge: sum */);
    CREATE TABLE exchange (rate INTEGER PRIMARY KEY)";
const REPRICE: &str = "UPDATE price SET amount = 7";
const SELL: &str = "UPDATE price SET takings = takings + 3";
const STOCK: &str = "INSERT INTO price (id, amount) VALUES ('milk', 9)";

/// The verdict on a write that misses these migrations, and the amounts that there are then. The same
/// statement must apply if it is made after them.
fn after_missing(late: &str, migrations: &[&str]) -> (Option<Loss>, String) {
    let mut member = member_of(PRICES);
    member.write("INSERT INTO price VALUES ('tea', 5, 4, 10); INSERT INTO exchange VALUES (100)");
    let entry = member.device.make(late);
    migrations.iter().for_each(|ddl| member.migrate(ddl));
    let loss = member.fold(&entry);
    let amounts = member.device.read("SELECT amount FROM price ORDER BY id");
    if loss.is_some() {
        member.write(late);
    } else {
        assert_eq!(unapplied(&member), 0, "{migrations:?}");
    }
    member.assert_a_newcomer_agrees();
    (loss, amounts.join(" "))
}

#[test]
fn a_late_value_loses_if_its_column_was_converted_by_a_statement_that_cannot_be_repeated() {
    in_both_formats(|| {
        let conversions = [
            "UPDATE price SET $X = $X * (SELECT rate FROM exchange)",
            "UPDATE price SET $X = price.$X * rate FROM exchange",
            "UPDATE price SET $X = $X * 100 WHERE EXISTS (SELECT 1 FROM exchange)",
            "UPDATE price SET ($X, earlier) = ($X * 100, 0)",
            "UPDATE price SET $X = (SELECT p.$X * rate FROM price p, exchange WHERE p.id = price.id)",
            "INSERT INTO price (id) VALUES ('tea') ON CONFLICT DO UPDATE SET $X = $X * 100",
            "REPLACE INTO price (id, $X) SELECT id, $X * 100 FROM price",
            "CREATE TEMP TABLE t AS SELECT id, $X * 100 AS cents FROM price;
             UPDATE price SET $X = (SELECT cents FROM t WHERE t.id = price.id)",
            "CREATE TEMP TABLE t AS SELECT id, $X * rate AS cents FROM price, exchange;
             DELETE FROM price; INSERT INTO price (id, $X) SELECT * FROM t",
            "ALTER TABLE price ADD cents INTEGER; UPDATE price SET cents = $X * rate FROM exchange;
             UPDATE price SET $X = cents",
        ];
        for (late, column) in [(SELL, "takings"), (REPRICE, "amount"), (STOCK, "amount")] {
            for ddl in conversions.map(|it| it.replace("$X", column)) {
                let (loss, _) = after_missing(late, &[&ddl]);
                assert_eq!(loss, Some(Loss::SchemaChanged), "{late} after {ddl}");
            }
        }
    });
}

#[test]
fn a_late_value_passes_a_backfill_or_a_seed_that_does_not_convert_its_column() {
    in_both_formats(|| {
        for ddl in [
            "ALTER TABLE price ADD cents INTEGER; UPDATE price SET cents = amount * (SELECT rate FROM exchange)",
            "UPDATE price SET amount = coalesce(amount, (SELECT rate FROM exchange))",
            "UPDATE price SET amount = (SELECT max(amount) FROM price) WHERE amount IS NULL AND id > ''",
            "INSERT INTO price (id) SELECT 'salt' WHERE NOT EXISTS (SELECT 1 FROM price WHERE id = 'salt')",
            "DELETE FROM price WHERE id = 'salt'; REPLACE INTO price (id) VALUES ('sugar')",
        ] {
            for late in [REPRICE, SELL, STOCK] {
                assert_eq!(after_missing(late, &[ddl]).0, None, "{late} after {ddl}");
            }
        }
        let steered = "UPDATE price SET earlier = earlier * rate FROM exchange WHERE amount > 0";
        for (late, loss) in [(REPRICE, lost_now()), (SELL, None), (STOCK, None)] {
            assert_eq!(after_missing(late, &[steered]).0, loss, "{late}");
        }
        let reset = "UPDATE price SET amount = 1 WHERE amount IN (SELECT rate FROM exchange)";
        assert_eq!(after_missing(SELL, &[reset]).0, None);
        for late in [REPRICE, STOCK] {
            assert_eq!(after_missing(late, &[reset]).0, lost_now());
        }
    });
}

#[test]
fn a_computed_value_does_not_replace_an_edit_that_a_later_migration_has_moved() {
    for (edit, loss, row) in [
        (None, None, "200|9"),
        (
            Some("UPDATE dose SET x = 23"),
            Some(Loss::SchemaChanged),
            "23|6",
        ),
    ] {
        let mut member = member_of("CREATE TABLE dose (id PRIMARY KEY, a INTEGER, b INTEGER)");
        member.write("INSERT INTO dose VALUES (1, 3, 6)");
        let late = member.device.make("UPDATE dose SET a = 2, b = 9");
        member.migrate(
            "ALTER TABLE dose ADD x INTEGER; UPDATE dose SET x = a * 100; ALTER TABLE dose DROP a",
        );
        if let Some(edit) = edit {
            member.write(edit);
        }
        member.migrate("UPDATE dose SET b = x, x = b");
        assert_eq!(member.fold(&late), loss);
        assert_eq!(member.device.read("SELECT b, x FROM dose"), [row]);
    }
}

#[test]
fn a_late_value_follows_a_conversion_that_passes_through_another_column() {
    in_both_formats(|| {
        let there = "ALTER TABLE price ADD cents INTEGER; UPDATE price SET cents = amount * 100;";
        let back = "UPDATE price SET amount = cents; ALTER TABLE price DROP cents";
        let converted = (None, "700".to_owned());
        assert_eq!(after_missing(REPRICE, &[there, back]), converted);
        assert_eq!(
            after_missing(REPRICE, &[&[there, back].concat()]),
            converted
        );

        let [there, back] = [there, back].map(|it| it.replace("amount", "takings"));
        let (loss, _) = after_missing(SELL, &[&there, &back]);
        assert_eq!(loss, Some(Loss::SchemaChanged));
        let swap = "UPDATE price SET amount = earlier, earlier = amount";
        let lost = (Some(Loss::SchemaChanged), "4".to_owned());
        assert_eq!(after_missing(REPRICE, &[swap]), lost);
    });
}

#[test]
fn a_late_change_loses_if_a_migration_has_left_only_copies_where_the_app_looks() {
    in_both_formats(|| {
        let new_keys = "INSERT INTO price SELECT upper(id), amount, earlier, takings FROM price;
            DELETE FROM price WHERE id <> upper(id)";
        let new_table = "ALTER TABLE price RENAME TO backup;
            CREATE TABLE price (id TEXT PRIMARY KEY, amount INTEGER);
            INSERT INTO price SELECT id, amount FROM backup";
        for ddl in [new_keys, new_table] {
            for late in [REPRICE, STOCK, "DELETE FROM price"] {
                let lost = (Some(Loss::SchemaChanged), "5".to_owned());
                assert_eq!(after_missing(late, &[ddl]), lost, "{late} after {ddl}");
            }
        }
    });
}

#[test]
fn a_late_value_loses_whatever_name_its_column_was_converted_under() {
    in_both_formats(|| {
        let mut applied = Vec::new();
        for ddl in [
            "UPDATE price SET amount = x.cents FROM (SELECT id, amount * 100 AS cents FROM price) x WHERE x.id = price.id",
            "WITH x AS (SELECT id AS i, amount * 100 AS p FROM price) UPDATE price SET amount = (SELECT p FROM x WHERE i = id)",
            "WITH x (i, a, b, c) AS (SELECT * FROM price) UPDATE price SET amount = a * 100 FROM x WHERE i = id",
            "UPDATE price SET amount = earlier * (SELECT rate FROM exchange) WHERE earlier + 1 = amount",
            "UPDATE price SET amount = rate FROM exchange WHERE rate = amount * 20",
            "CREATE TEMP TABLE t AS SELECT id, amount * rate AS cents FROM price, exchange;
             UPDATE price SET amount = (SELECT cents FROM t WHERE t.id = price.id)",
            "ALTER TABLE price ADD cents INTEGER; UPDATE price SET cents = amount * rate FROM exchange;
             UPDATE price SET amount = cents WHERE EXISTS (SELECT 1 FROM exchange)",
            "ALTER TABLE price ADD cents INTEGER AS (amount * 100);
             UPDATE price SET amount = cents WHERE EXISTS (SELECT 1 FROM exchange)",
            "INSERT INTO price (id, earlier) SELECT id, amount * 100 FROM price WHERE true
             ON CONFLICT DO UPDATE SET amount = excluded.earlier",
        ] {
            for late in [REPRICE, STOCK] {
                if after_missing(late, &[ddl]).0 != Some(Loss::SchemaChanged) {
                    applied.push((late, ddl));
                }
            }
        }
        assert!(applied.is_empty(), "{applied:#?}");
    });
}

#[test]
fn an_upsert_of_one_column_makes_only_the_late_values_of_that_column_lose() {
    in_both_formats(|| {
        let upsert = "INSERT INTO price (id, amount) SELECT id, amount * 100 FROM price WHERE true
            ON CONFLICT (id) DO UPDATE SET amount = excluded.amount";
        let lost = Some(Loss::SchemaChanged);
        for (late, loss, amounts) in [
            (SELL, None, "500"),
            ("UPDATE price SET earlier = 1", None, "500"),
            ("DELETE FROM price", None, ""),
            (REPRICE, lost, "500"),
            (STOCK, lost, "500"),
        ] {
            let expected = (loss, amounts.to_owned());
            assert_eq!(after_missing(late, &[upsert]), expected, "{late}");
        }
    });
}

#[test]
fn a_table_made_from_a_query_does_not_take_a_missing_column_for_a_string() {
    for table in ["TABLE", "TEMP TABLE", "TABLE IF NOT EXISTS"] {
        let through = |column: &str| {
            let ddl = format!(
                r#"CREATE {table} "t" AS SELECT "day", upper("{column}") AS "n" FROM "shift";
                UPDATE shift SET nurse = (SELECT n FROM t WHERE t.day = shift.day); DROP TABLE t"#
            );
            Schema::prepare_migration(&ddl, 0)
        };
        let errors = shifts().device.try_migrate(&through("nures")).unwrap_err();
        assert!(errors.to_string().contains("nures"), "{errors}");
        let mut member = shifts();
        member.migrate(&through("nurse"));
        assert_eq!(member.device.read("SELECT nurse FROM shift"), ["ADA"]);
    }
}

#[test]
fn a_late_value_loses_if_two_migrations_together_have_converted_its_column() {
    in_both_formats(|| {
        let migrations = [
            "CREATE TABLE copy (id PRIMARY KEY, cents); INSERT INTO copy SELECT id, amount * 100 FROM price",
            "UPDATE price SET amount = (SELECT cents FROM copy WHERE copy.id = price.id)",
        ];
        let (loss, _) = after_missing(REPRICE, &migrations);
        assert_eq!(loss, Some(Loss::SchemaChanged), "applied unconverted");
    });
}

const COPY_OUT: [&str; 2] = [
    "CREATE TABLE copy (id PRIMARY KEY, cents); INSERT INTO copy SELECT id, amount * 100 FROM price",
    "ALTER TABLE price ADD cents INTEGER; UPDATE price SET cents = amount * 100",
];
const BRING_BACK: [&str; 2] = [
    "UPDATE price SET amount = copy.cents FROM copy WHERE copy.id = price.id",
    "UPDATE price SET amount = cents; ALTER TABLE price DROP cents",
];

/// Logs have such writes, and must replay to the rows that their readers have.
#[test]
fn a_late_value_still_applies_after_migrations_that_are_not_revised() {
    FORMAT.set(StoreFormat::SIX);
    use circlestore_protocol::{Identity, Migration, MigrationTerms};
    for route in 0..2 {
        let mut device = member_of(PRICES).device;
        device.write("INSERT INTO price VALUES ('tea', 5, 4, 10)");
        let migrate = |device: &mut crate::device::Device, ddl| {
            device.migrate(ddl);
            let terms = MigrationTerms::Chained {
                destroy: true,
                follows: Default::default(),
                salt: Default::default(),
            };
            let admin = Identity::from_seed(Default::default());
            let signed = Migration::sign(Default::default(), &admin, ddl, terms);
            device.rows.originals().keep_original(&signed).unwrap();
        };
        migrate(&mut device, COPY_OUT[route]);
        let late = device.make(REPRICE);
        migrate(&mut device, BRING_BACK[route]);
        assert_eq!(device.loss(&late), None);
        assert_eq!(device.read("SELECT amount FROM price"), ["7"]);
    }
}

#[test]
fn a_value_that_misses_only_the_second_half_of_a_conversion_is_converted_or_loses() {
    in_both_formats(|| {
        let both = "UPDATE price SET amount = 7, cents = 700";
        for (route, late, loss, amount) in [
            (0, REPRICE, Some(Loss::SchemaChanged), "500"),
            (0, STOCK, Some(Loss::SchemaChanged), "500"),
            (1, REPRICE, Some(Loss::SchemaChanged), "500"),
            (1, both, None, "700"),
        ] {
            let mut member = member_of(PRICES);
            member.write("INSERT INTO price VALUES ('tea', 5, 4, 10)");
            member.migrate(COPY_OUT[route]);
            let entry = member.device.make(late);
            member.migrate(BRING_BACK[route]);
            assert_eq!(member.fold(&entry), loss, "{late}");
            assert_eq!(member.device.read("SELECT amount FROM price"), [amount]);
            member.assert_a_newcomer_agrees();
        }
    });
}

#[test]
fn a_late_value_still_passes_an_overwrite_that_is_no_conversion_or_is_under_the_earlier_rules() {
    FORMAT.set(StoreFormat::SIX);
    let recount = "UPDATE price SET amount = (SELECT rate FROM exchange)";
    assert_eq!(after_missing(REPRICE, &[recount]), (None, "7".into()));

    let mut device = member_of(PRICES).device;
    device.write("INSERT INTO price VALUES ('tea', 5, 4, 10)");
    let entry = device.make(REPRICE);
    device.migrate(COPY_OUT[0]);
    device.migrate(BRING_BACK[0]);
    assert_eq!(device.loss(&entry), None);
}

#[test]
fn a_late_value_loses_to_a_conversion_that_only_looks_like_filling_nulls() {
    in_both_formats(|| {
        let cents = "(SELECT id, amount * 100 AS amount FROM price)";
        let copy = "CREATE TABLE copy (id PRIMARY KEY, cents); INSERT INTO copy SELECT id, amount * 100 FROM price;";
        let fill = "UPDATE price SET amount = (SELECT cents FROM copy WHERE copy.id = price.id) WHERE amount IS NULL";
        let mut routes = vec![
            vec![format!("UPDATE price SET amount = coalesce(x.amount, 0) FROM {cents} x WHERE x.id = price.id")],
            vec![format!("UPDATE price AS p SET amount = ifnull(price.amount, p.amount) FROM {cents} price WHERE p.id = price.id")],
            vec!["UPDATE price SET amount = price.amount * 100 FROM (SELECT NULL AS amount) x WHERE x.amount IS NULL".into()],
            vec![format!("INSERT INTO price (id, amount) SELECT * FROM {cents} WHERE true
                ON CONFLICT DO UPDATE SET amount = coalesce(excluded.amount, amount)")],
            vec!["ALTER TABLE price RENAME amount TO dollars; ALTER TABLE price ADD amount INTEGER;
                UPDATE price SET amount = dollars * (SELECT rate FROM exchange)".into()],
        ];
        routes.push(vec![
            "ALTER TABLE price ADD cents INTEGER; UPDATE price SET cents = amount * 100;
            UPDATE price SET amount = NULL WHERE EXISTS (SELECT 1 FROM exchange);
            UPDATE price SET amount = coalesce(amount, cents)"
                .into(),
        ]);
        for clear in [
            "UPDATE price SET amount = NULL WHERE id IN (SELECT id FROM copy);",
            "UPDATE price SET amount = NULL WHERE id > '';",
        ] {
            routes.push(vec![[copy, clear, fill].concat()]);
            routes.push(vec![[copy, clear].concat(), fill.into()]);
            routes.push(vec![copy.into(), [clear, fill].concat()]);
            routes.push(vec![copy.into(), clear.into(), fill.into()]);
        }
        let mut applied = Vec::new();
        for route in &routes {
            let migrations = Vec::from_iter(route.iter().map(String::as_str));
            for late in [REPRICE, STOCK] {
                if after_missing(late, &migrations).0 != Some(Loss::SchemaChanged) {
                    applied.push((late, route));
                }
            }
        }
        assert!(applied.is_empty(), "{applied:#?}");

        // A log whose migrations have no mark keeps its verdicts.
        let mut device = member_of(PRICES).device;
        device.write("INSERT INTO price VALUES ('tea', 5, 4, 10)");
        let entry = device.make(REPRICE);
        device.migrate(&routes[0][0]);
        assert_eq!(device.loss(&entry), lost_now());
    });
}

#[test]
fn a_late_value_passes_a_statement_that_is_shown_to_fill_only_nulls() {
    in_both_formats(|| {
        let fills = [
            "UPDATE price AS p SET amount = coalesce(p.amount, x.amount) FROM (SELECT max(amount) AS amount FROM price) x",
            "UPDATE price SET amount = (SELECT max(amount) FROM price) WHERE price.amount IS NULL",
            "INSERT INTO price (id, amount) SELECT id, amount FROM price WHERE true
             ON CONFLICT DO UPDATE SET amount = coalesce(amount, excluded.amount)",
        ];
        assert_eq!(after_missing(REPRICE, &fills), (None, "7".into()));
        let then_convert = format!("{}; UPDATE price SET amount = amount * 100", fills[1]);
        assert_eq!(
            after_missing(REPRICE, &[&then_convert]),
            (None, "700".into())
        );
    });
}

#[test]
fn a_late_value_loses_if_its_conversion_mixes_in_a_copy_that_cannot_be_made_again() {
    in_both_formats(|| {
        let routes: [&[&str]; 8] = [
            &["ALTER TABLE price ADD cents INTEGER; UPDATE price SET cents = amount * rate FROM exchange;
               UPDATE price SET amount = cents WHERE id > ''"],
            &["UPDATE price SET earlier = amount * rate FROM exchange;
               UPDATE price SET amount = coalesce(earlier, amount)"],
            &["ALTER TABLE price ADD cents INTEGER; UPDATE price SET cents = amount * rate FROM exchange",
              "UPDATE price SET amount = cents WHERE cents IS NOT NULL"],
            &["ALTER TABLE price ADD cents AS (amount * 100); CREATE TABLE copy AS SELECT id, cents FROM price",
              BRING_BACK[0]],
            &[COPY_OUT[0], "DELETE FROM price", REFILL],
            &["ALTER TABLE price RENAME amount TO dollars; ALTER TABLE price ADD amount INTEGER",
              "UPDATE price SET amount = dollars * rate FROM exchange"],
            &["ALTER TABLE price RENAME TO old; CREATE TABLE price (id TEXT PRIMARY KEY, amount INTEGER)",
              "INSERT INTO price SELECT id, amount * 100 FROM old"],
            &["ALTER TABLE price ADD cents AS (amount * 100); CREATE TABLE copy AS SELECT id, cents FROM price;
               ALTER TABLE price DROP cents; ALTER TABLE price DROP amount; ALTER TABLE price ADD amount INTEGER",
              BRING_BACK[0]],
        ];
        let mut applied = Vec::new();
        for route in routes {
            for late in [REPRICE, STOCK] {
                if after_missing(late, route).0 != Some(Loss::SchemaChanged) {
                    applied.push((late, route));
                }
            }
        }
        assert!(applied.is_empty(), "{applied:#?}");
    });
}

const REFILL: &str = "REPLACE INTO price (id, amount) SELECT id, cents FROM copy";

#[test]
fn a_late_update_loses_if_its_column_or_its_name_now_has_values_that_it_could_not_change() {
    in_both_formats(|| {
        let renamed =
            "ALTER TABLE price RENAME amount TO dollars; ALTER TABLE price ADD amount INTEGER";
        let routes = [
            [
                renamed,
                "UPDATE price SET amount = dollars * 100 WHERE amount IS NULL",
            ],
            [
                "UPDATE price SET earlier = amount * 100 WHERE id > ''",
                "UPDATE price SET amount = earlier WHERE id > ''",
            ],
        ];
        for route in routes {
            let lost = (Some(Loss::SchemaChanged), "500".to_owned());
            assert_eq!(after_missing(REPRICE, &route), lost, "{route:?}");
            assert_eq!(after_missing(STOCK, &route), (None, "900 500".into()));
        }
    });
}

#[test]
fn a_late_value_loses_if_a_copy_that_its_author_had_seen_comes_back() {
    in_both_formats(|| {
        let cleared = format!("UPDATE price SET amount = NULL; {}", BRING_BACK[0]);
        for back in [REFILL, &cleared] {
            let mut member = member_of(PRICES);
            member.write("INSERT INTO price VALUES ('tea', 5, 4, 10)");
            member.migrate(COPY_OUT[0]);
            let entry = member.device.make(REPRICE);
            member.migrate(back);
            assert_eq!(member.fold(&entry), Some(Loss::SchemaChanged), "{back}");
            member.write(REPRICE);
            member.assert_a_newcomer_agrees();
        }
    });
}

#[test]
fn a_late_value_loses_if_its_column_is_copied_and_then_computed_from_others() {
    in_both_formats(|| {
        let backup = "CREATE TABLE backup AS SELECT * FROM price;";
        let convert = "UPDATE price SET amount = amount * 100 WHERE earlier > 0";
        for route in [&[backup, convert][..], &[&[backup, convert].concat()]] {
            assert_eq!(
                after_missing(REPRICE, route),
                (lost_now(), by_format("700", "500").into())
            );
        }
    });
}

const UPPER_KEYS: &str = "INSERT INTO price SELECT upper(id), amount, earlier, takings FROM price";
const DROP_LOWER_KEYS: &str = "DELETE FROM price WHERE id <> upper(id)";

#[test]
fn a_late_change_loses_however_many_steps_have_replaced_its_rows_by_copies() {
    in_both_formats(|| {
        let definition = "id TEXT PRIMARY KEY, amount INTEGER, earlier INTEGER, takings INTEGER";
        let sifting = rebuilt("price", definition, "*")
            .replace("FROM price;", "FROM price WHERE id = upper(id);");
        let routes: [&[&str]; 5] = [
            &[UPPER_KEYS, DROP_LOWER_KEYS],
            &[
                "CREATE TABLE copy AS SELECT upper(id) AS id, amount FROM price",
                "DELETE FROM price",
                "INSERT INTO price (id, amount) SELECT * FROM copy; DROP TABLE copy",
            ],
            &[&format!("{UPPER_KEYS}; {sifting}")],
            &[&sifting.replace(
                "DROP TABLE",
                &format!(
                    "{}; DROP TABLE",
                    UPPER_KEYS.replace("INTO price", "INTO fresh")
                ),
            )],
            &[
                "CREATE TABLE copy AS SELECT * FROM price; ALTER TABLE price RENAME TO backup;
               CREATE VIEW price AS SELECT * FROM copy",
            ],
        ];
        for migrations in routes {
            for late in [REPRICE, STOCK, "DELETE FROM price"] {
                let mut member = member_of(PRICES);
                member.write("INSERT INTO price VALUES ('tea', 5, 4, 10)");
                let entry = member.device.make(late);
                migrations.iter().for_each(|ddl| member.migrate(ddl));
                let loss = member.fold(&entry);
                assert_eq!(
                    loss,
                    Some(Loss::SchemaChanged),
                    "{late} after {migrations:?}"
                );
                member.assert_a_newcomer_agrees();
            }
        }
    });
}

#[test]
fn a_late_change_loses_if_its_rows_were_copied_and_then_went_with_their_parents() {
    in_both_formats(|| {
        let schema = "CREATE TABLE shop (id TEXT PRIMARY KEY);
            CREATE TABLE shelf (id TEXT PRIMARY KEY, shop TEXT REFERENCES shop ON DELETE CASCADE);
            CREATE TABLE bin (place TEXT NOT NULL REFERENCES circlestore_audiences, id TEXT NOT NULL, PRIMARY KEY (place, id));
            CREATE TABLE item (id TEXT PRIMARY KEY, shelf TEXT REFERENCES shelf ON DELETE CASCADE, place TEXT, bin TEXT,
              FOREIGN KEY (place, bin) REFERENCES bin (place, id) ON DELETE CASCADE);
            CREATE TABLE unrelated (id TEXT PRIMARY KEY)";
        let copy = "INSERT INTO item (id) SELECT upper(id) FROM item";
        let sifting =
            rebuilt("shop", "id TEXT PRIMARY KEY", "*").replace("FROM shop;", "FROM shop WHERE 0;");
        let lost = Some(Loss::SchemaChanged);
        let routes: [(&[&str], _); 7] = [
            (&[copy, "DELETE FROM shelf"], lost),
            (&[copy, "DELETE FROM shop"], lost),
            (&[copy, "DELETE FROM bin"], lost),
            (&[copy, &sifting], lost),
            (&[&format!("{copy}; DELETE FROM shop")], lost),
            (&[copy, "DELETE FROM unrelated"], lost_now()),
            (&["DELETE FROM shop WHERE 0", copy], lost_now()),
        ];
        for (migrations, expected) in routes {
            for late in ["DELETE FROM item", "UPDATE item SET shelf = NULL"] {
                let mut member = member_of(schema);
                member.write(
                    "INSERT INTO shop VALUES ('a'); INSERT INTO shelf VALUES ('b', 'a');
                     INSERT INTO bin VALUES ('store', 'c'); INSERT INTO item VALUES ('tea', 'b', 'store', 'c')",
                );
                let entry = member.device.make(late);
                migrations.iter().for_each(|ddl| member.migrate(ddl));
                assert_eq!(member.fold(&entry), expected, "{late} after {migrations:?}");
                member.assert_a_newcomer_agrees();
            }
        }
    });
}

#[test]
fn a_late_delete_loses_just_if_the_view_with_its_tables_name_has_come_to_show_a_copy() {
    in_both_formats(|| {
        let copy = "CREATE TABLE copy AS SELECT * FROM price";
        let layered =
            "ALTER TABLE price RENAME TO cost; CREATE VIEW live AS SELECT * FROM main.cost;
            CREATE VIEW price AS SELECT * FROM live";
        let turned = "CREATE TABLE copy AS SELECT * FROM cost; DROP VIEW live; CREATE VIEW live AS SELECT * FROM copy";
        let aliased = "ALTER TABLE price RENAME TO cost; CREATE VIEW price AS SELECT *, amount AS cost FROM copy";
        for (migrations, expected) in [
            ([layered, turned], Some(Loss::SchemaChanged)),
            ([copy, aliased], Some(Loss::SchemaChanged)),
            ([copy, layered], lost_now()),
        ] {
            assert_eq!(
                loss_of_a_late_delete(&migrations),
                expected,
                "{migrations:?}"
            );
        }
    });
}

fn loss_of_a_late_delete(migrations: &[&str]) -> Option<Loss> {
    let mut member = member_of(PRICES);
    member.write("INSERT INTO price VALUES ('tea', 5, 4, 10)");
    let entry = member.device.make("DELETE FROM price");
    migrations.iter().for_each(|ddl| member.migrate(ddl));
    let loss = member.fold(&entry);
    member.assert_a_newcomer_agrees();
    loss
}

#[test]
fn a_late_delete_loses_if_the_view_with_its_tables_name_shows_both_the_table_and_a_copy() {
    in_both_formats(|| {
        let copy = "CREATE TABLE copy AS SELECT * FROM price";
        for view in [
            "SELECT id FROM cost UNION SELECT id FROM copy",
            "SELECT copy.* FROM cost, copy",
            "SELECT * FROM copy WHERE id NOT IN (SELECT id FROM cost WHERE 0)",
            "WITH cost AS (SELECT * FROM copy) SELECT * FROM cost",
        ] {
            let rename = format!("ALTER TABLE price RENAME TO cost; CREATE VIEW price AS {view}");
            let loss = loss_of_a_late_delete(&[copy, &rename]);
            assert_eq!(loss, Some(Loss::SchemaChanged), "{view}");
        }
    });
}

#[test]
fn a_late_delete_loses_if_the_view_with_its_tables_name_is_older_than_the_copy_that_it_shows() {
    in_both_formats(|| {
        let routes = [
            [
                "CREATE TABLE copy (id TEXT PRIMARY KEY); ALTER TABLE price RENAME TO cost; CREATE VIEW price AS SELECT * FROM copy",
                "INSERT INTO copy SELECT id FROM cost",
            ],
            [
                "ALTER TABLE price RENAME TO cost; CREATE VIEW live AS SELECT * FROM cost; CREATE VIEW price AS SELECT * FROM live",
                "DROP VIEW live; CREATE TABLE live AS SELECT * FROM cost",
            ],
        ];
        for migrations in routes {
            let loss = loss_of_a_late_delete(&migrations);
            assert_eq!(loss, Some(Loss::SchemaChanged), "{migrations:?}");
        }
    });
}

#[test]
fn a_late_delete_loses_if_a_copy_of_its_row_has_got_its_key_by_an_update() {
    in_both_formats(|| {
        let loss = loss_of_a_late_delete(&[
            "CREATE TABLE copy AS SELECT * FROM price; DELETE FROM price",
            "INSERT INTO price (id) VALUES (''); UPDATE price SET id = (SELECT upper(id) FROM copy)",
        ]);
        assert_eq!(loss, Some(Loss::SchemaChanged));
    });
}

#[test]
fn a_late_delete_applies_if_its_row_is_still_the_one_that_apps_see() {
    in_both_formats(|| {
        let backup = "CREATE TABLE backup AS SELECT * FROM price";
        let routes: [&[&str]; 3] = [
            &[backup, "DELETE FROM price WHERE amount < 0"],
            &[
                "INSERT INTO price (id) SELECT rate FROM exchange WHERE 0",
                "DELETE FROM price WHERE 0",
                backup,
            ],
            &[
                backup,
                "ALTER TABLE price RENAME TO cost; CREATE VIEW price AS SELECT * FROM cost",
            ],
        ];
        for (migrations, loss) in routes.into_iter().zip([None, lost_now(), lost_now()]) {
            assert_eq!(loss_of_a_late_delete(migrations), loss);
        }
    });
}

#[test]
fn a_migrations_new_keys_follow_those_that_its_statement_gives() {
    for (rows, expected) in [
        ("(2, 'a'), (NULL, 'b')", "2 3"),
        (
            "(NULL, 'a'), ('10', 'b'), (NULL, 'c'), (NULL, 'd')",
            "1 10 11 12",
        ),
        ("(NULL, 'a'), (2, 'b'), (NULL, 'c'), (4, 'd')", "1 2 3 4"),
        ("(9, 'a'), (1, 'b'), (NULL, 'c')", "9 1 10"),
        ("('0.1e1', 'a'), (NULL, 'b')", "1 2"),
    ] {
        for verb in ["INSERT", "INSERT OR IGNORE", "REPLACE"] {
            let mut member = member_of(SUPPLIES);
            member.migrate(&format!("{verb} INTO supply VALUES {rows}"));
            let keys = member.device.read("SELECT id FROM supply ORDER BY name");
            assert_eq!(keys.join(" "), expected, "{verb} {rows}");
        }
    }
}

const SUPPLIES: &str = "CREATE TABLE supply (id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT)";

/// Logs have such migrations, and must replay to the rows that their readers have.
#[test]
fn a_migration_that_is_revised_only_once_keeps_its_keys_and_its_verdicts() {
    FORMAT.set(StoreFormat::SIX);
    use circlestore_protocol::{Identity, Migration, MigrationTerms};
    let mut device = member_of(&format!("{PRICES}; {SUPPLIES}")).device;
    device.write("INSERT INTO price VALUES ('tea', 5, 4, 10)");
    let late = device.make("DELETE FROM price");
    let terms = MigrationTerms::Chained {
        destroy: false,
        follows: Default::default(),
        salt: *b"rev1 and no more",
    };
    let mixed = "INSERT INTO supply VALUES (10, 'a'), (NULL, 'b')";
    for ddl in [UPPER_KEYS, DROP_LOWER_KEYS, mixed] {
        device.position = device.position.next();
        let outcome = device.rows.migrate_under(device.position, ddl, terms);
        outcome.unwrap().unwrap();
        let admin = Identity::from_seed(Default::default());
        let signed = Migration::sign(Default::default(), &admin, ddl, terms);
        device.rows.originals().keep_original(&signed).unwrap();
    }
    assert_eq!(device.loss(&late), None);
    assert_eq!(
        device.read("SELECT id FROM supply ORDER BY name"),
        ["10", "2"]
    );
}

const MOVE_REMARKS: &str = "ALTER TABLE shift ADD note TEXT; UPDATE shift SET note = upper(remark);
    ALTER TABLE shift DROP remark";
const DROP_NOTES: &str = "ALTER TABLE shift DROP note";

#[test]
fn a_late_value_is_kept_if_the_column_that_it_moved_to_has_been_dropped_too() {
    in_both_formats(|| {
        let at_once = format!("{MOVE_REMARKS}; {DROP_NOTES}");
        let columns = "day TEXT PRIMARY KEY, nurse TEXT NOT NULL, remark TEXT";
        let after_a_rebuild = rebuilt("shift", columns, "*") + "ALTER TABLE shift DROP remark";
        for migrations in [
            &[MOVE_REMARKS, DROP_NOTES][..],
            &[&at_once],
            &[&after_a_rebuild],
        ] {
            for sql in [
                "UPDATE shift SET remark = 'ill'",
                "UPDATE shift SET remark = 'ill', nurse = 'bea'",
                "INSERT INTO shift VALUES ('monday', 'bea', 'ill')",
            ] {
                let mut member = shifts();
                let late = (member.device).make(&format!("{sql}; UPDATE tally SET shifts = 1"));
                migrations.iter().for_each(|ddl| member.migrate(ddl));
                assert_eq!(member.fold(&late), None);
                assert_eq!(member.device.read("SELECT shifts FROM tally"), ["1"]);
                let conflicts = member.device.conflicts();
                assert!(
                    matches!(&conflicts[..], [it] if it.starts_with("ColumnDropped") && it.to_lowercase().contains("ill")),
                    "{sql} after {migrations:?}: {conflicts:?}"
                );
                member.assert_a_newcomer_agrees();
            }
        }
    });
}

#[test]
fn a_late_value_that_has_only_passed_through_a_dropped_column_leaves_no_conflict() {
    in_both_formats(|| {
        let back =
            format!("ALTER TABLE shift ADD memo TEXT; UPDATE shift SET memo = note; {DROP_NOTES}");
        let at_once = format!("{MOVE_REMARKS}; {back}");
        for migrations in [&[MOVE_REMARKS, &*back][..], &[&*at_once][..]] {
            let mut member = shifts();
            let late = member.device.make("UPDATE shift SET remark = 'ill'");
            migrations.iter().for_each(|ddl| member.migrate(ddl));
            assert_eq!(member.fold(&late), None);
            assert_eq!(member.device.read("SELECT memo FROM shift"), ["ILL"]);
            assert_eq!(member.device.conflicts(), [""; 0]);
        }
    });
}

#[test]
fn a_late_value_keeps_its_verdict_after_a_drop_that_is_revised_only_twice() {
    FORMAT.set(StoreFormat::SIX);
    use circlestore_protocol::{Identity, Migration, MigrationTerms};
    let mut device = shifts().device;
    let late = device.make("UPDATE shift SET remark = 'ill'");
    let terms = MigrationTerms::Chained {
        destroy: false,
        follows: Default::default(),
        salt: *b"rev1+r2, no more",
    };
    for ddl in [MOVE_REMARKS, DROP_NOTES] {
        device.position = device.position.next();
        let outcome = device.rows.migrate_under(device.position, ddl, terms);
        outcome.unwrap().unwrap();
        let admin = Identity::from_seed(Default::default());
        let signed = Migration::sign(Default::default(), &admin, ddl, terms);
        device.rows.originals().keep_original(&signed).unwrap();
    }
    assert_eq!(device.loss(&late), Some(Loss::Malformed));
}

/// What a write to one dose comes to, with a rival's before the migration and another after it. `is_exact` says whether
/// its device has read the first, or has only loaded what there was afterwards.
fn dose_after(
    late: &str,
    [before, ddl, after]: [&str; 3],
    is_exact: bool,
) -> (Option<Loss>, String) {
    let mut member = member_of(
        "CREATE TABLE dose (id TEXT PRIMARY KEY, amount INTEGER, unit TEXT, remark TEXT)",
    );
    member.write("INSERT INTO dose VALUES ('d', 5, 'mg', NULL)");
    let set = |it| format!("UPDATE dose SET {it}");
    let mut entry = member.device.make(&set(late));
    if !before.is_empty() {
        member.write(&set(before));
    }
    if is_exact {
        entry = member.device.make(&set(late));
    }
    member.migrate(ddl);
    let met = is_exact.then_some(member.device.position);
    let entry = (member.device).converted_with(&entry, met);
    if !after.is_empty() {
        member.write(&set(after));
    }
    (
        member.fold(&entry),
        member.device.read("SELECT * FROM dose").concat(),
    )
}

#[test]
fn a_late_update_is_converted_with_the_rest_of_its_row_unless_that_has_changed() {
    let ddl = "UPDATE dose SET amount = amount * 1000, unit = 'mg' WHERE unit = 'g'";
    let lost = Some(Loss::SchemaChanged);
    for (before, after, is_exact, loss, row) in [
        ("", "", true, None, "d|5000|mg|null"),
        ("amount = 6", "remark = 'x'", true, None, "d|6000|mg|x"),
        ("", "amount = 7", true, lost, "d|7|mg|null"),
        ("", "unit = 'ml'", true, lost, "d|5|ml|null"),
        // The row afterwards does not show what the migration has met.
        ("", "", false, lost, "d|5|mg|null"),
    ] {
        let outcome = dose_after("unit = 'g'", [before, ddl, after], is_exact);
        assert_eq!(outcome, (loss, row.into()), "{before}, {after}");
    }
    let both = dose_after("amount = 2, unit = 'g'", ["", ddl, ""], false);
    assert_eq!(both, (None, "d|2000|mg|null".into()));
}

#[test]
fn a_late_update_does_not_take_back_a_newer_value_of_a_column_that_was_made_from_its_own() {
    let ddl = IS_LARGE;
    let lost = Some(Loss::SchemaChanged);
    let outcome = |late, after| dose_after(late, ["", ddl, after], true);
    assert_eq!(outcome("amount = 10", ""), (None, "d|10|mg|null|1".into()));
    for is_exact in [true, false] {
        let outcome = |late| dose_after(late, ["", ddl, "is_large = 1"], is_exact);
        assert_eq!(outcome("amount = 6"), (lost, "d|5|mg|null|1".into()));
        assert_eq!(outcome("remark = 'x'"), (None, "d|5|mg|x|1".into()));
    }
}

const IS_LARGE: &str =
    "ALTER TABLE dose ADD is_large INTEGER; UPDATE dose SET is_large = amount > 9 AND unit = 'mg'";

#[test]
fn after_a_load_an_input_that_has_been_changed_back_does_not_pass_for_unchanged() {
    let events = ["unit = 'ml'", IS_LARGE, "unit = 'mg'"];
    assert_eq!(
        dose_after("amount = 10", events, false),
        (Some(Loss::SchemaChanged), "d|5|mg|null|0".into())
    );
    // The migration reads nothing else of the row.
    assert_eq!(
        dose_after("amount = 10, unit = 'g'", events, false),
        (None, "d|10|g|null|0".into())
    );
}

#[test]
fn a_reader_converts_no_write() {
    let mut member = member_of(PRICES);
    member.write("INSERT INTO price VALUES ('tea', 5, 4, 10)");
    let late = member.device.make(REPRICE);
    member.migrate("UPDATE price SET amount = amount * 100");
    assert_eq!(member.device.loss(&late), Some(Loss::SchemaChanged));
    let kept = r#"SchemaChanged|price|{"id":"tea","amount":7}"#;
    assert_eq!(member.device.conflicts(), [kept]);
}

#[test]
fn a_late_write_is_converted_although_a_delete_elsewhere_would_have_read_its_row() {
    let schema = "CREATE TABLE tag (name TEXT PRIMARY KEY);
        CREATE TABLE dose (id TEXT PRIMARY KEY, amount INTEGER, name TEXT, shown AS (lower(name)));
        CREATE TABLE stock (id TEXT PRIMARY KEY, amount INTEGER)";
    for unused in [
        "name NOT IN (SELECT name FROM dose)",
        "NOT EXISTS (SELECT 1 FROM dose WHERE shown = 'b')",
        "NOT EXISTS (SELECT 1 FROM dose NATURAL JOIN tag)",
    ] {
        for (late, amounts) in [
            ("UPDATE dose SET amount = 6, name = 'b'", "6000"),
            ("INSERT INTO dose VALUES ('e', 6, 'b')", "5000 6000"),
            (
                "DELETE FROM dose; INSERT INTO stock VALUES ('s', 1)",
                "1000",
            ),
            ("UPDATE dose SET name = 'b'", "5000"),
        ] {
            let mut member = member_of(schema);
            member.write(
                "INSERT INTO tag VALUES ('a'), ('b'); INSERT INTO dose VALUES ('d', 5, 'a')",
            );
            let write = member.device.make(late);
            member.migrate(&format!(
                "DELETE FROM tag WHERE {unused}; UPDATE dose SET amount = amount * 1000; UPDATE stock SET amount = amount * 1000"
            ));
            assert_eq!(member.fold(&write), None, "{late}, beside {unused}");
            let all = "SELECT amount FROM dose UNION ALL SELECT amount FROM stock ORDER BY 1";
            assert_eq!(member.device.read(all).join(" "), amounts);
        }
    }
}

/// As [`after_missing`], for a device that converts its write at each migration.
fn after_meeting_each(late: &str, migrations: &[&str]) -> (Option<Loss>, String) {
    let mut member = member_of(PRICES);
    member.write("INSERT INTO price VALUES ('tea', 5, 4, 10); INSERT INTO exchange VALUES (100)");
    let mut draft = member.device.draft(late).unwrap();
    for ddl in migrations {
        let (_, shown) = member.device.show(&Entry::new(draft.parts.clone()));
        member.device.rows.shown().undo(&shown).unwrap();
        member.migrate(ddl);
        let (late_writes, met_by) = (member.device.rows.late_writes(), member.device.position);
        if late_writes.is_late(&draft) {
            late_writes
                .convert(
                    &mut draft,
                    &shown,
                    Some(met_by),
                    (Default::default(), &mut Default::default()),
                )
                .unwrap();
        }
        draft = Draft::decode(&draft.encode()).unwrap();
    }
    let loss = member.device.loss(&Entry::new(draft.parts));
    assert_eq!(unapplied(&member), usize::from(loss.is_some()));
    let amounts = member.device.read("SELECT amount FROM price ORDER BY id");
    (loss, amounts.join(" "))
}

#[test]
fn a_late_write_fares_the_same_whether_it_meets_migrations_together_or_one_by_one() {
    let scale = "UPDATE price SET amount = amount * 100";
    let delete = "DELETE FROM price WHERE id = 'salt'";
    let backfill = "ALTER TABLE price ADD factor INTEGER; UPDATE price SET factor = (SELECT rate FROM exchange)";
    let mix = "UPDATE price SET amount = amount * factor";
    let replace = "ALTER TABLE price DROP amount; ALTER TABLE price RENAME cents TO amount";
    let as_its_default =
        "ALTER TABLE price ADD cents INTEGER DEFAULT 9; UPDATE price SET cents = amount";
    let shift = "UPDATE price SET cents = cents + (SELECT rate FROM exchange)";
    let copy = "CREATE TABLE copy AS SELECT * FROM price";
    let switch = "ALTER TABLE price RENAME TO old; ALTER TABLE copy RENAME TO price";
    let lost = Some(Loss::SchemaChanged);
    for (late, migrations, loss, amounts) in [
        (STOCK, &[delete, scale][..], None, "900 500"),
        (STOCK, &[scale, delete], None, "900 500"),
        (REPRICE, &[scale, delete, scale, copy], None, "70000"),
        (STOCK, &[backfill, scale], None, "900 500"),
        (STOCK, &[COPY_OUT[1], replace], None, "900 500"),
        (REPRICE, &[COPY_OUT[1], replace], None, "700"),
        // Each of these would leave the value wrong, or where no app looks.
        (STOCK, &[backfill, mix], lost, "500"),
        (REPRICE, &[scale, copy, delete, scale], lost, "50000"),
        (STOCK, &[COPY_OUT[1], RESCALE], lost, "5"),
        (STOCK, &[as_its_default, shift], lost, "5"),
        (REPRICE, &[scale, copy, switch], lost, "500"),
        (
            "DELETE FROM price",
            &[UPPER_KEYS, DROP_LOWER_KEYS],
            lost,
            "5",
        ),
    ] {
        let expected = (loss, amounts.to_owned());
        assert_eq!(after_missing(late, migrations), expected, "{migrations:?}");
        assert_eq!(
            after_meeting_each(late, migrations),
            expected,
            "{migrations:?}"
        );
    }
}

#[test]
fn a_converted_update_keeps_a_reference_whose_parent_was_missing_when_it_was_last_shown() {
    for (afterwards, ward) in [
        ("undo", "w"),
        ("INSERT INTO ward VALUES ('w')", "null"),
        ("UPDATE bed SET size = 1", "null"),
    ] {
        let mut member = member_of(
            "CREATE TABLE ward (id TEXT PRIMARY KEY);
             CREATE TABLE bed (id TEXT PRIMARY KEY, size INTEGER, ward TEXT REFERENCES ward ON DELETE SET NULL)",
        );
        member.write("INSERT INTO ward VALUES ('v'), ('w'); INSERT INTO bed VALUES ('b', 2, 'v')");
        let mut late = member.device.make("UPDATE bed SET ward = 'w'");
        let delete = member.write("DELETE FROM ward WHERE id = 'w'");
        late.shown = member.device.show(&late).1;
        member.device.rows.shown().undo(&late.shown).unwrap();
        member.migrate("UPDATE bed SET size = size * 100");
        match afterwards {
            "undo" => drop(member.device.undo(&delete, crate::device::BEN)),
            sql => drop(member.write(sql)),
        }
        assert_eq!(member.fold(&late), None);
        assert_eq!(member.device.read("SELECT ward FROM bed"), [ward]);
    }
}

const RESCALE: &str = "UPDATE price SET cents = cents * (SELECT rate FROM exchange)";

#[test]
fn a_lost_insert_is_not_restored_if_its_value_has_moved_to_a_column_that_a_join_has_rescaled() {
    // With the default, the move leaves the new column of this row as it was.
    for default in ["", "DEFAULT 900"] {
        let mut member = member_of(PRICES);
        let lost = member.device.make(STOCK);
        member.write("INSERT INTO price (id) VALUES ('milk'); INSERT INTO exchange VALUES (100)");
        assert_eq!(member.fold(&lost), Some(Loss::DuplicateKey));
        member.write("DELETE FROM price");
        let refusal = |member: &mut Member| {
            let resolver = member.device.rows.resolver();
            let draft = resolver.draft_restoration(lost.id, None);
            draft.err().map(|it| it.name())
        };
        member.migrate(&format!(
            "ALTER TABLE price ADD cents INTEGER {default}; UPDATE price SET cents = amount * 100;
             ALTER TABLE price DROP amount"
        ));
        assert_eq!(refusal(&mut member), None);
        member.migrate(RESCALE);
        assert_eq!(refusal(&mut member), Some("CannotRestore"), "{default}");
    }
}

#[test]
fn a_late_insert_loses_if_its_value_meets_a_backfill_by_way_of_another_column() {
    let migrations = [
        "ALTER TABLE price ADD factor INTEGER; UPDATE price SET factor = (SELECT rate FROM exchange)",
        "ALTER TABLE price ADD cents INTEGER; UPDATE price SET cents = amount * factor",
        "UPDATE price SET amount = cents",
    ];
    let lost = (Some(Loss::SchemaChanged), "500".to_owned());
    assert_eq!(after_missing(STOCK, &migrations), lost);
    assert_eq!(after_meeting_each(STOCK, &migrations), lost);
}
