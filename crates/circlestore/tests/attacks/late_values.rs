//! What a late write's author meant shows in the rows after a migration, or is kept in the conflicts.

use rusqlite::Connection;

use crate::{
    backups::outcome,
    lost_predecessors::{CIRCLE, Pair, write},
};

const DOSES: &str = "CREATE TABLE measure (name TEXT PRIMARY KEY, mg INTEGER);
    CREATE TABLE dose (id TEXT PRIMARY KEY, amount INTEGER, unit TEXT, mobile TEXT, landline TEXT, twice INTEGER AS (amount * 2));";
const A_DOSE: &str = "INSERT INTO measure VALUES ('g', 1000), ('mg', 1); INSERT INTO dose VALUES ('a', 5, 'mg', 'm', 'l');";
const ONE_PHONE: &str =
    "ALTER TABLE dose ADD phone; UPDATE dose SET phone = coalesce(mobile, landline);
    ALTER TABLE dose DROP mobile; ALTER TABLE dose DROP landline;";

/// Each with whether every uncontested write must pass it.
const STEPS: [(&str, bool); 8] = [
    (
        "UPDATE dose SET amount = amount * (SELECT mg FROM measure WHERE name = unit); UPDATE dose SET unit = 'mg' WHERE unit = 'g';",
        false,
    ),
    (
        "ALTER TABLE dose ADD factor; UPDATE dose SET factor = mg FROM measure WHERE name = unit;
      UPDATE dose SET unit = 'mg' WHERE unit = 'g';",
        false,
    ),
    (ONE_PHONE, false),
    (
        "UPDATE dose SET amount = amount * 1000, unit = 'mg' WHERE unit = 'g';",
        true,
    ),
    (
        "DELETE FROM dose WHERE id = 'none'; UPDATE dose SET amount = amount + length(unit);",
        true,
    ),
    (
        "ALTER TABLE dose ADD billed; UPDATE dose SET billed = twice;",
        true,
    ),
    (
        "ALTER TABLE dose ADD rate; UPDATE dose SET rate = 2 * (SELECT max(mg) FROM measure);",
        true,
    ),
    ("UPDATE dose SET amount = amount * 10;", true),
];
/// Each with what its conflict must hold.
const WRITES: [(&str, &str); 5] = [
    ("UPDATE dose SET unit = 'g';", r#":"g""#),
    ("UPDATE dose SET amount = 7;", ":7"),
    ("UPDATE dose SET landline = 'new';", r#":"new""#),
    ("UPDATE dose SET mobile = 'new';", r#":"new""#),
    (
        "INSERT INTO dose VALUES ('b', 3, 'g', NULL, 'new');",
        r#":"new""#,
    ),
];

#[test]
fn a_late_write_does_what_it_would_have_done_in_sqlite_before_the_migration_or_is_kept() {
    for seed in 0..60 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (mut steps, (sql, content)) = (STEPS, WRITES[seed as usize % WRITES.len()]);
        rng.shuffle(&mut steps);
        let steps = &steps[..rng.usize(1..3)];
        let ddl = String::from_iter(steps.iter().map(|it| it.0));
        let mut it = Pair::new(DOSES, A_DOSE);
        let late = write(&it.ben, sql);
        assert_eq!(it.migrate(&ddl), "applied");
        it.sync();
        if outcome(&it.ben, late) != "applied" {
            assert!(steps.iter().any(|it| !it.1), "{sql} has lost to {ddl}");
            assert!(
                it.read("SELECT content FROM circlestore_conflicts")
                    .contains(content),
                "{sql} {ddl}"
            );
            continue;
        }
        let in_sqlite = |sql: &str| {
            let plain = Connection::open_in_memory().unwrap();
            plain
                .execute_batch(&[DOSES, A_DOSE, sql, &ddl].concat())
                .unwrap();
            let text = |sql: &str| {
                plain
                    .query_one(sql, [], |it| it.get::<_, String>(0))
                    .unwrap()
            };
            // A late row goes without a backfill.
            let columns = text(
                "SELECT group_concat(name) FROM pragma_table_info('dose') WHERE name <> 'rate'",
            );
            let select =
                format!("SELECT json_group_array(json_array({columns}) ORDER BY id) FROM dose");
            (text(&select), select)
        };
        let (expected, select) = in_sqlite(sql);
        assert_eq!(it.read(&select), expected, "{sql} {ddl}");
        assert_ne!(
            in_sqlite("").0,
            expected,
            "{sql} has left no trace after {ddl}"
        );
    }
}

#[test]
fn a_converted_write_that_loses_keeps_what_its_author_wrote() {
    for (sql, meanwhile) in [
        (
            "UPDATE dose SET landline = 'his', mobile = 'other'",
            "DELETE FROM dose",
        ),
        (
            "INSERT INTO dose VALUES ('b', 1, 'g', 'other', 'his')",
            "INSERT INTO dose (id) VALUES ('b')",
        ),
    ] {
        let mut it = Pair::new(DOSES, A_DOSE);
        let late = write(&it.ben, sql);
        it.migrate(ONE_PHONE);
        write(&it.ada, meanwhile);
        it.sync();
        assert!(
            it.read("SELECT content FROM circlestore_conflicts")
                .contains("his"),
            "{sql}"
        );
        assert!(
            it.ben
                .outbox_item(late)
                .unwrap()
                .unwrap()
                .content
                .contains("his"),
            "{sql}"
        );
    }
}

#[test]
fn an_undo_repeats_a_statement_that_reads_a_generated_column() {
    let mut it = Pair::new(DOSES, A_DOSE);
    let delete = write(&it.ada, "DELETE FROM dose");
    it.migrate("ALTER TABLE dose ADD billed; UPDATE dose SET billed = twice");
    it.migrate("ALTER TABLE dose ADD more");
    assert_eq!(it.ada.undo_delete(delete, None).unwrap().left, Some(0));
    it.sync();
    assert_eq!(it.read("SELECT billed FROM dose"), "10");
}

fn charts() -> Pair {
    let schema = format!(
        "CREATE TABLE chart ({CIRCLE}, id, amount, times, diagnosis, PRIMARY KEY (circle, id));
         CREATE TABLE entry ({CIRCLE}, chart, body, PRIMARY KEY (circle, chart),
           FOREIGN KEY (circle, chart) REFERENCES chart ON UPDATE CASCADE)"
    );
    Pair::new(
        &schema,
        "INSERT INTO chart VALUES ($, 'rsoa', 5, 2, 'secret'); INSERT INTO entry VALUES ($, 'rsoa', 'secret')",
    )
}

impl Pair {
    fn remove_ben_for_a_while(&mut self) {
        let users = [self.ben.user().unwrap()];
        self.ada.remove_members(self.team, &users).unwrap();
        self.sync();
        self.ada.add_members(self.team, &users, false).unwrap();
        self.sync();
    }
}

#[test]
fn a_rejected_key_update_keeps_nobody_elses_values_and_can_be_retried() {
    let mut it = charts();
    let update = write(&it.ben, "UPDATE chart SET id = 'rosa'");
    it.remove_ben_for_a_while();
    let content = it.ben.outbox_item(update).unwrap().unwrap().content;
    assert!(
        content.contains("rosa") && !content.contains("secret"),
        "{content}"
    );
    it.ben.retry(update).unwrap();
    it.sync();
    assert_eq!(
        it.read("SELECT id, diagnosis, chart, body FROM chart, entry"),
        "rosa secret rosa secret"
    );
}

#[test]
fn a_retry_that_a_migration_bars_blames_no_change_of_the_row() {
    let mut it = charts();
    let update = write(&it.ben, "UPDATE chart SET amount = 7");
    it.migrate("ALTER TABLE chart ADD daily; UPDATE chart SET daily = amount * times");
    it.remove_ben_for_a_while();
    assert_eq!(it.ben.retry(update).unwrap_err().name(), "CannotRetry");
}
