//! Append-only tables, authors, delete rules, and each way round them.

use circlestore_protocol::{Position, StoreFormat, UserId};
use circlestore_rows::{Draft, Loss, Restored, WritePurpose, schema::Schema};

use crate::{
    device::{A, B, BEN, CLEO, Device, Entry, MAY},
    late_circles::fold_lagging,
};

const SCHEMA: &str = "/* sets aside: protected rows */
    CREATE TABLE patient (id TEXT PRIMARY KEY, carer TEXT REFERENCES circlestore_users);
    CREATE TABLE ward ( /* delete: admins */ id TEXT PRIMARY KEY, name TEXT UNIQUE);
    CREATE TABLE event ( /* write: append */ /* merge: upsert */
      id TEXT PRIMARY KEY, what TEXT,
      patient TEXT REFERENCES patient ON DELETE CASCADE, witness TEXT REFERENCES patient ON DELETE SET NULL);
    CREATE TABLE topic (
      circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, PRIMARY KEY (circle, id));
    CREATE TABLE note ( /* write: author(author) */
      circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, body TEXT,
      author TEXT NOT NULL REFERENCES circlestore_users,
      patient TEXT REFERENCES patient ON DELETE CASCADE, topic TEXT,
      PRIMARY KEY (circle, id), FOREIGN KEY (circle, topic) REFERENCES topic ON DELETE CASCADE);
    CREATE TABLE dose ( /* write: append */ /* write: author(nurse) */ /* delete: managers */
      circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT,
      nurse TEXT REFERENCES circlestore_users, PRIMARY KEY (circle, id));
    CREATE TABLE status ( /* write: author(owner) */ /* merge: upsert */
      id TEXT PRIMARY KEY, owner TEXT REFERENCES circlestore_users, text TEXT);
    CREATE TABLE button (id TEXT PRIMARY KEY);
    CREATE TRIGGER wipe AFTER INSERT ON button BEGIN DELETE FROM event; END;";

const REFUSED: Option<Loss> = Some(Loss::NotPermitted);

fn entry(author: UserId, draft: Draft) -> Entry {
    Entry {
        author,
        ..Entry::new(draft.parts)
    }
}

impl Device {
    /// A write that nobody has judged yet.
    fn unchecked(&mut self, author: UserId, sql: &str) -> Entry {
        self.rows.set_user(Some(author));
        entry(author, self.draft(sql).unwrap())
    }

    /// Folds it whatever its own device says, as if that were dishonest. The two must agree.
    fn judge(&mut self, entry: &Entry) -> Option<Loss> {
        let (verdicts, undo) = self.show(entry);
        self.rows.shown().undo(&undo).unwrap();
        let loss = self.loss(entry);
        assert_eq!(verdicts.loss(), loss);
        loss
    }

    fn by(&mut self, author: UserId, sql: &str) -> Option<Loss> {
        let entry = self.unchecked(author, sql);
        self.judge(&entry)
    }

    fn logged(&mut self, author: UserId, sql: &str) -> Entry {
        let entry = self.unchecked(author, sql);
        self.fold(&entry);
        entry
    }
}

/// With Ben's note on patient `p`, in topic `t`.
fn noted() -> Device {
    let mut device = Device::new(SCHEMA, &[A, B]);
    let rows = "INSERT INTO patient (id) VALUES ('p'); INSERT INTO topic VALUES ($A, 't');
        INSERT INTO note (circle, id, body, patient, topic) VALUES ($A, 'n', 'well', 'p', 't')";
    assert_eq!(device.by(BEN, rows), None);
    device
}

#[test]
fn a_reference_to_users_takes_only_their_ids() {
    let mut device = noted();
    let set = |value: &str| format!("UPDATE patient SET carer = {value}");
    assert_eq!(device.by(BEN, &set(&format!("'{CLEO}'"))), None);
    assert_eq!(device.by(BEN, &set("NULL")), None);
    for stranger in ["'Cleo'", "'0909090909090909'", "x'0303030303030303'"] {
        assert_eq!(device.by(BEN, &set(stranger)), Some(Loss::ParentMissing));
    }
}

#[test]
fn only_its_author_changes_a_row_and_nobody_signs_as_another() {
    let mut device = noted();
    assert_eq!(device.read("SELECT author FROM note"), [BEN.to_string()]);
    for attempt in [
        "UPDATE note SET body = 'ill'",
        "UPDATE note SET author = circlestore_user()",
        "DELETE FROM note",
        "REPLACE INTO note (circle, id) VALUES ($A, 'n')",
        "DELETE FROM note; INSERT INTO note (circle, id) VALUES ($A, 'n')",
        "DELETE FROM topic",
        "REPLACE INTO topic VALUES ($A, 't')",
        &format!("INSERT INTO note (circle, id, author) VALUES ($A, 'o', '{BEN}')"),
    ] {
        assert_eq!(device.by(CLEO, attempt), REFUSED, "{attempt}");
        assert_eq!(device.by(MAY, attempt), REFUSED, "{attempt}");
    }
    assert_eq!(
        device.by(BEN, &format!("UPDATE note SET author = '{CLEO}'")),
        REFUSED
    );
    assert_eq!(device.by(BEN, "UPDATE note SET body = 'better'"), None);
    assert_eq!(device.by(BEN, "DELETE FROM topic"), None);
}

#[test]
fn an_append_only_table_refuses_each_route_to_an_update_or_a_delete() {
    let mut device = noted();
    let rows = "INSERT INTO patient (id) VALUES ('q'), ('w'); INSERT INTO event VALUES ('e', 'fell', 'q', 'w')";
    assert_eq!(device.by(BEN, rows), None);
    for attempt in [
        "UPDATE event SET what = 'sat'",
        "DELETE FROM event",
        "REPLACE INTO event VALUES ('e', 'sat', 'q', 'w')",
        "DELETE FROM patient WHERE id = 'q'",
        "DELETE FROM patient WHERE id = 'w'",
        "INSERT INTO button VALUES ('b')",
    ] {
        let mut entry = device.unchecked(BEN, attempt);
        entry.by_admin = true;
        assert_eq!(device.judge(&entry), REFUSED, "{attempt}");
    }
}

#[test]
fn an_upsert_counts_as_an_update_unless_it_changes_nothing() {
    let mut device = noted();
    let event = |what: &str| format!("INSERT INTO event (id, what) VALUES ('e', '{what}')");
    let status = |text: &str| format!("INSERT INTO status (id, text) VALUES ('s', '{text}')");
    let entries = [
        (BEN, event("fell")),
        (CLEO, event("fell")),
        (CLEO, event("sat")),
        (BEN, status("in")),
        (CLEO, status("out")),
        (BEN, status("away")),
    ]
    .map(|(author, sql)| device.unchecked(author, &sql));
    let losses = entries.map(|entry| device.judge(&entry));
    assert_eq!(losses, [None, None, REFUSED, None, REFUSED, None]);
}

#[test]
fn a_delete_rule_alone_decides_who_deletes() {
    let mut device = noted();
    let rows =
        "INSERT INTO ward VALUES ('w', 'East'); INSERT INTO dose (circle, id) VALUES ($A, 'd')";
    assert_eq!(device.by(BEN, rows), None);
    assert_eq!(device.by(CLEO, "UPDATE ward SET name = 'West'"), None);
    assert_eq!(device.by(MAY, "DELETE FROM ward"), REFUSED);
    assert_eq!(
        device.by(BEN, "REPLACE INTO ward VALUES ('x', 'West')"),
        REFUSED
    );
    assert_eq!(device.by(BEN, "DELETE FROM dose"), REFUSED);
    assert_eq!(
        device.by(MAY, "UPDATE dose SET nurse = circlestore_user()"),
        REFUSED
    );
    assert_eq!(device.by(MAY, "DELETE FROM dose"), None);
    let mut delete = device.unchecked(BEN, "DELETE FROM ward");
    delete.by_admin = true;
    assert_eq!(device.judge(&delete), None);
}

#[test]
fn nobody_moves_or_retries_what_she_could_not_write() {
    let mut device = Device::new(SCHEMA, &[A, B]);
    let note = "INSERT INTO note (circle, id) VALUES ($A, 'n')";
    let late = device.unchecked(CLEO, note);
    assert_eq!(device.by(BEN, note), None);
    assert_eq!(device.judge(&late), Some(Loss::DuplicateKey));
    for (author, loss) in [(CLEO, REFUSED), (BEN, None)] {
        let draft = device
            .rows
            .draft_move("note", &["n".into()], A.into(), B.into());
        assert_eq!(device.judge(&entry(author, draft.unwrap())), loss);
    }

    // To name a lost change, as a restore names a row that was set aside, gives it no standing.
    let mut named = device
        .rows
        .resolver()
        .draft_restoration(late.id, None)
        .unwrap();
    let part = named.parts.get_mut(&A.into()).unwrap();
    part.changes.clear();
    part.terms.purpose = WritePurpose::Restore(Some(Restored {
        position: Position(2),
        named: std::iter::once(0..1).collect(),
        padding: vec![0; Restored::padding_for(1, 1)],
        repeats: Vec::new(),
    }));
    assert_eq!(device.judge(&entry(MAY, named.clone())), REFUSED);
    assert_eq!(device.judge(&entry(CLEO, named)), None);
}

#[test]
fn an_older_schema_leaves_deletes_that_reach_protected_rows_to_admins_until_it_accepts_them() {
    const CONSENT: &str = "/* sets aside: protected rows */";
    let with_a_note = || {
        let mut device = Device::new(&SCHEMA.replace(CONSENT, ""), &[A]);
        device.write(&format!(
            "INSERT INTO patient (id) VALUES ('p');
             INSERT INTO note (circle, id, author, patient) VALUES ($A, 'n', '{BEN}', 'p')"
        ));
        let delete = entry(CLEO, device.draft("DELETE FROM patient").unwrap());
        (device, delete)
    };
    let is_set_aside = |device: &Device| device.read("SELECT id FROM note").is_empty();

    let (mut device, delete) = with_a_note();
    assert_eq!(device.loss(&delete), REFUSED);
    assert!(!is_set_aside(&device));
    device.migrate(CONSENT);
    assert_eq!(device.loss(&delete), None);
    assert!(is_set_aside(&device));

    let (mut device, mut delete) = with_a_note();
    delete.by_admin = true;
    assert_eq!(device.loss(&delete), None);

    // An entry of format 8 keeps its verdict.
    let (mut device, delete) = with_a_note();
    (device
        .rows
        .set_formats(&[(Position::START, StoreFormat::EIGHT)]))
    .unwrap();
    assert_eq!(device.loss(&delete), None);
}

#[test]
fn a_delete_in_the_store_sets_a_guarded_row_aside_and_anyone_restores_it_as_its_authors() {
    let mut device = noted();
    let delete = device.logged(CLEO, "DELETE FROM patient");
    assert!(device.read("SELECT id FROM note").is_empty());

    let dismissal = device
        .rows
        .resolver()
        .draft_dismissal(delete.id, None)
        .unwrap();
    assert_eq!(device.judge(&entry(CLEO, dismissal)), REFUSED);
    let restore = device
        .rows
        .resolver()
        .draft_restoration(delete.id, None)
        .unwrap();
    let mut without_the_row = restore.clone();
    without_the_row.parts.retain(|of, _| *of == A.into());
    for part in without_the_row.parts.values_mut() {
        if let WritePurpose::Restore(Some(restored)) = &mut part.terms.purpose {
            restored.named.clear();
        }
    }
    assert_eq!(device.judge(&entry(CLEO, without_the_row)), REFUSED);
    assert_eq!(device.judge(&entry(CLEO, restore)), None);
    assert_eq!(device.read("SELECT author FROM note"), [BEN.to_string()]);
}

#[test]
fn its_author_or_a_manager_dismisses_a_guarded_row() {
    for user in [BEN, MAY] {
        let mut device = noted();
        let delete = device.logged(CLEO, "DELETE FROM patient");
        let dismissal = device
            .rows
            .resolver()
            .draft_dismissal(delete.id, None)
            .unwrap();
        assert_eq!(device.judge(&entry(user, dismissal)), None);
        assert!(device.conflicts().is_empty());
    }
}

#[test]
fn a_circle_that_is_replayed_judges_each_write_by_the_rules_of_its_time() {
    let mut member = Device::new(SCHEMA, &[A]);
    let migrations = [
        "ALTER TABLE note SET RULES /* write: anyone */",
        "ALTER TABLE note SET RULES /* write: append */ /* delete: managers */;",
    ];
    let edit = |body: &str| format!("UPDATE note SET body = '{body}'");
    let mut log = vec![
        Ok(member.logged(
            BEN,
            "INSERT INTO note (circle, id) VALUES ($A, 'n'), ($A, 'o')",
        )),
        Ok(member.logged(CLEO, &edit("refused"))),
    ];
    member.migrate(migrations[0]);
    log.extend([Err(0), Ok(member.logged(CLEO, &edit("allowed")))]);
    member.migrate(migrations[1]);
    log.extend([Err(1), Ok(member.logged(BEN, &edit("too late")))]);
    log.push(Ok(member.logged(MAY, "DELETE FROM note WHERE id = 'o'")));
    assert_eq!(member.read("SELECT id, body FROM note"), ["n|allowed"]);

    let mut joiner = Device::new(SCHEMA, &[]);
    for step in &log {
        match step {
            Ok(entry) => drop(joiner.fold(entry)),
            Err(number) => joiner.migrate(migrations[*number]),
        }
    }
    for (position, step) in (1..).zip(&log) {
        (step.iter()).for_each(|entry| fold_lagging(&mut joiner, position, entry));
    }
    joiner.rows.end_lag(A, joiner.position).unwrap();
    joiner.assert_agrees(&member, A);
}

#[test]
fn a_rule_that_overtakes_a_spanning_write_sets_its_circles_part_aside() {
    let mut device = noted();
    let both = "INSERT INTO patient (id) VALUES ('q'); UPDATE note SET body = 'late'";
    let late = device.unchecked(BEN, both);
    device.migrate("ALTER TABLE note SET RULES /* write: append */");
    assert_eq!(device.show(&late).0.loss(), Some(Loss::SchemaChanged));
    // Only in format 6 could its store part apply.
    let formats = [(Position::START, circlestore_protocol::StoreFormat::SIX)];
    device.rows.set_formats(&formats).unwrap();
    assert_eq!(device.loss(&late), None);
    assert_eq!(device.read("SELECT body FROM note"), ["well"]);
    assert_eq!(
        device.read("SELECT error FROM circlestore_conflicts"),
        ["NotPermitted"]
    );
}

#[test]
fn a_rebuild_keeps_the_rules_unless_it_states_others() {
    let rebuild = |rules: &str| {
        format!(
            "CREATE TABLE new ( {rules} text TEXT, writer TEXT REFERENCES circlestore_users, id TEXT PRIMARY KEY);
             INSERT INTO new SELECT text, owner, id FROM status; DROP TABLE status; ALTER TABLE new RENAME TO status"
        )
    };
    for (rules, loss) in [
        ("", REFUSED),
        ("/* write: author(writer) */", REFUSED),
        ("/* delete: admins */", None),
    ] {
        let mut device = noted();
        device.migrate(&rebuild(rules));
        assert_eq!(device.by(BEN, "INSERT INTO status (id) VALUES ('s')"), None);
        assert_eq!(
            device.by(CLEO, "UPDATE status SET text = 'out'"),
            loss,
            "{rules}"
        );
    }
}

#[test]
fn a_migration_can_give_a_table_an_author() {
    let mut device = noted();
    device.migrate(
        "ALTER TABLE topic ADD COLUMN starter TEXT REFERENCES circlestore_users;
         ALTER TABLE topic SET RULES /* write: author(starter) */ /* delete: managers */",
    );
    assert_eq!(
        device.by(CLEO, "INSERT INTO topic (circle, id) VALUES ($A, 'u')"),
        None
    );
    assert_eq!(
        device.read("SELECT id, starter FROM topic"),
        ["t|null".into(), format!("u|{CLEO}")]
    );
    assert_eq!(
        device.by(BEN, "UPDATE topic SET starter = circlestore_user()"),
        REFUSED
    );
}

#[test]
fn rules_that_cannot_hold_are_refused() {
    for table in [
        "/* write: author(nobody) */ id TEXT PRIMARY KEY",
        "/* write: author(by) */ id TEXT PRIMARY KEY, \"by\" TEXT",
        "id TEXT PRIMARY KEY, who INTEGER REFERENCES circlestore_users",
        "id TEXT PRIMARY KEY, who TEXT REFERENCES circlestore_users (name)",
        "/* delete: admin */ id TEXT PRIMARY KEY",
        "/* write: append, delete: admins */ id TEXT PRIMARY KEY",
        "/* write: append */ /* write: anyone */ id TEXT PRIMARY KEY",
    ] {
        let errors = Schema::check(&format!("CREATE TABLE t ({table})")).expect_err(table);
        assert_eq!(errors.name(), "UnsupportedSchema");
    }
    for migration in [
        "ALTER TABLE status DROP COLUMN owner",
        "ALTER TABLE status SET RULES /* write anyone */",
        "DROP TABLE status; CREATE TABLE status (id TEXT PRIMARY KEY)",
        "CREATE TABLE new (id TEXT PRIMARY KEY, owner TEXT); INSERT INTO new SELECT id, owner FROM status;
         DROP TABLE status; ALTER TABLE new RENAME TO status",
    ] {
        let errors = noted().try_migrate(migration).expect_err(migration);
        assert_eq!(errors.name(), "UnsupportedSchema");
    }
}

/// Only managers delete a `note`. A `folder` has no rule of its own.
const FILED_NOTES: &str = "CREATE TABLE patient (id TEXT PRIMARY KEY);
    CREATE TABLE folder (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT,
        patient TEXT REFERENCES patient ON DELETE CASCADE, PRIMARY KEY (circle, id));
    CREATE TABLE note ( /* delete: managers */ /* merge: upsert */
        circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, body TEXT, folder TEXT,
        patient TEXT REFERENCES patient ON DELETE CASCADE, seen_by TEXT REFERENCES patient ON DELETE SET NULL,
        PRIMARY KEY (circle, id), FOREIGN KEY (circle, folder) REFERENCES folder ON DELETE CASCADE)";
const FILED_ROWS: &str = "INSERT INTO patient VALUES ('p'), ('q');
    INSERT INTO folder VALUES ($A, 'full', 'p'), ($A, 'empty', 'p');
    INSERT INTO note (circle, id, folder, patient) VALUES ($A, 'n', 'full', 'p')";

#[test]
fn a_member_cannot_have_a_protected_row_set_aside_by_naming_a_parent_that_never_existed() {
    for (format, notes) in [(StoreFormat::NEWEST, 1), (StoreFormat::SIX, 0)] {
        for table in ["note", "folder"] {
            let [mut reader, mut liar] = [(); 2].map(|()| Device::new(FILED_NOTES, &[A]));
            reader
                .rows
                .set_formats(&[(Position::START, format)])
                .unwrap();
            liar.fold(&reader.write(FILED_ROWS));
            liar.write("INSERT INTO patient VALUES ('made up')");
            let sql = format!(
                "UPDATE {table} SET patient = 'made up'; INSERT INTO patient VALUES ('other')"
            );
            reader.fold(&liar.unchecked(BEN, &sql));
            assert_eq!(
                reader.read("SELECT id FROM note").len(),
                notes,
                "{table} in format {format}"
            );
        }
    }
}

#[test]
fn a_new_parent_takes_the_right_to_delete_the_row_and_all_that_hangs_on_it() {
    for (author, sql, verdict) in [
        (BEN, "UPDATE note SET patient = 'q'", REFUSED),
        (BEN, "UPDATE note SET folder = 'empty'", REFUSED),
        (
            BEN,
            "UPDATE folder SET patient = 'q' WHERE id = 'full'",
            REFUSED,
        ),
        (
            BEN,
            "REPLACE INTO note (circle, id, patient) VALUES ($A, 'n', 'q')",
            REFUSED,
        ),
        (
            BEN,
            "UPDATE folder SET patient = 'q' WHERE id = 'empty'",
            None,
        ),
        (BEN, "UPDATE note SET body = 'well', seen_by = 'q'", None),
        (BEN, "UPDATE note SET patient = NULL", None),
        (MAY, "UPDATE note SET patient = 'q', folder = 'empty'", None),
    ] {
        let mut device = Device::new(FILED_NOTES, &[A]);
        device.write(FILED_ROWS);
        assert_eq!(device.by(author, sql), verdict, "{sql}");
    }
}
