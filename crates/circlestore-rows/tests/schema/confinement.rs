//! No migration lets the rows of an older circle table influence another audience.

use circlestore_protocol::Position;
use circlestore_rows::schema::{Schema, SchemaErrors};

use crate::accepted;

const SCHEMA: &str = "
    CREATE TABLE visit (id TEXT PRIMARY KEY, status TEXT);
    CREATE TABLE word (body TEXT PRIMARY KEY);
    CREATE TABLE note (circle TEXT REFERENCES circlestore_circles, id TEXT, body TEXT, kind TEXT, PRIMARY KEY (circle, id));
    CREATE VIEW statuses AS SELECT status FROM visit;
    CREATE VIEW bodies AS SELECT body FROM note;";

/// A founder's triggers may do anything. These publish the kind of each note, unless a filter stops
/// them.
const PUBLISHING: &str = "
    CREATE TABLE summary (kind TEXT PRIMARY KEY);
    CREATE VIEW allowed AS SELECT 'public' AS kind;
    CREATE TRIGGER summarised AFTER INSERT ON note BEGIN
        INSERT INTO summary SELECT new.kind WHERE new.kind IN (SELECT kind FROM allowed);
    END;
    CREATE TRIGGER filtered BEFORE INSERT ON summary WHEN new.kind = 'secret' BEGIN SELECT RAISE(IGNORE); END;
    CREATE TRIGGER copied AFTER UPDATE ON visit BEGIN
        INSERT INTO word SELECT (SELECT status FROM note WHERE body NOT NULL) FROM visit;
    END;";

/// Applies the migrations in order. All but the last must be accepted.
fn migrated(schema: &str, migrations: &str) -> Result<Schema, SchemaErrors> {
    let mut outcome = Ok(accepted(schema));
    for (position, ddl) in (5..).zip(migrations.split("-- later")) {
        let schema = outcome.unwrap_or_else(|errors| panic!("{migrations}\n\n{errors}"));
        outcome = schema
            .migrate(ddl, Position(position))
            .map(|(schema, _)| schema);
    }
    outcome
}

/// Each must be refused for this reason, and not for a slip in its SQL.
#[track_caller]
fn assert_refused(schema: &str, reason: &str, attacks: &[impl AsRef<str>]) {
    let passed =
        attacks
            .iter()
            .map(AsRef::as_ref)
            .filter_map(|attack| match migrated(schema, attack) {
                Err(errors) if errors.0.iter().any(|error| error.message.contains(reason)) => None,
                outcome => Some(format!(
                    "{attack}\n{:?}",
                    outcome.err().map(|errors| errors.to_string())
                )),
            });
    let passed: Vec<_> = passed.collect();
    assert!(passed.is_empty(), "{}", passed.join("\n\n"));
}

const REACHES: &str = "a write that reaches";

#[test]
fn however_a_new_trigger_learns_of_a_circle_and_however_it_tells_it_is_refused() {
    let questions = [
        "EXISTS (SELECT 1 FROM note WHERE body LIKE '%HIV%')",
        "(SELECT count(*) FROM note) > 3",
        "(SELECT count(*) FROM 'NOTE') > 3",
        "(SELECT count(*) FROM main.[note]) > 3",
        "'x' IN bodies",
        "EXISTS (SELECT 1 FROM bodies)",
        "EXISTS (SELECT 1 FROM word JOIN note USING (body))",
        "EXISTS (SELECT 1 FROM word NATURAL JOIN note)",
        "EXISTS (SELECT 1 FROM word NATURAL JOIN bodies)",
        "(SELECT count(*) FROM word LEFT JOIN note USING (body)) > 3",
        "(WITH visit AS (SELECT body FROM note) SELECT max(body) FROM visit) > 'm'",
        "(WITH RECURSIVE n (x) AS (SELECT 1 UNION SELECT x + 1 FROM n, note WHERE x < 3) SELECT max(x) FROM n) > 1",
        "EXISTS (SELECT 1 FROM json_each((SELECT json_group_array(body) FROM note)))",
        "(SELECT id FROM visit ORDER BY (SELECT body FROM note WHERE note.id = visit.id) LIMIT 1) = 'a'",
        "EXISTS (SELECT 1 FROM visit LIMIT (SELECT count(*) FROM note))",
        "(SELECT count(*) FILTER (WHERE id IN (SELECT id FROM note)) OVER () FROM visit) > 0",
        "EXISTS (SELECT 1 FROM circlestore_outbox WHERE content LIKE '%HIV%')",
        "EXISTS (SELECT 1 FROM (SELECT 'x' AS content) NATURAL JOIN circlestore_conflicts)",
        "EXISTS (SELECT 1 FROM (SELECT 'Rosa' AS name) JOIN circlestore_circles USING (name))",
        "(SELECT count(*) FROM circlestore_members) > 3",
        "(SELECT count(*) FROM circlestore_audiences) > 3",
        "(SELECT max(rootpage) FROM sqlite_master) > 99",
        "EXISTS (SELECT 1 FROM (SELECT 99 AS rootpage) NATURAL JOIN sqlite_schema)",
        "total_changes() > 3",
        "changes() > 3",
        "last_insert_rowid() > 3",
    ];
    let answers = [
        "AFTER INSERT ON visit WHEN ? BEGIN INSERT INTO word VALUES ('yes'); END",
        "BEFORE INSERT ON visit WHEN ? BEGIN SELECT RAISE(IGNORE); END",
        "BEFORE UPDATE OF status ON visit BEGIN SELECT RAISE(FAIL, 'no') WHERE ?; END",
        "AFTER DELETE ON visit BEGIN SELECT RAISE(ABORT, 'no') WHERE ?; END",
        "AFTER DELETE ON visit BEGIN SELECT iif(?, RAISE(ROLLBACK, 'no'), 0); END",
        "AFTER UPDATE ON visit BEGIN SELECT json(iif(?, '{', '1')); END",
        "INSTEAD OF UPDATE ON statuses BEGIN UPDATE visit SET status = ?; END",
        "AFTER INSERT ON visit BEGIN INSERT INTO word VALUES ('a') ON CONFLICT DO UPDATE SET body = ?; END",
    ];
    let attack =
        |answer: &str, question| format!("CREATE TRIGGER t {}", answer.replace('?', question));
    let attacks: Vec<_> = answers
        .iter()
        .flat_map(|answer| questions.map(|it| attack(answer, it)))
        .collect();
    assert_refused(SCHEMA, REACHES, &attacks);
}

#[test]
fn a_new_trigger_cannot_run_in_a_write_to_an_older_circle_table() {
    assert_refused(
        SCHEMA,
        REACHES,
        &[
            "CREATE TRIGGER t BEFORE INSERT ON note WHEN new.body LIKE '%HIV%' BEGIN SELECT RAISE(ABORT, 'no'); END",
            "CREATE TRIGGER t AFTER DELETE ON note BEGIN INSERT INTO word VALUES (uuid7()); END",
            "CREATE TRIGGER t AFTER INSERT ON visit BEGIN DELETE FROM note; END",
            "CREATE TRIGGER t AFTER INSERT ON visit BEGIN INSERT INTO note VALUES ('c', new.id, '', ''); END",
            "CREATE TRIGGER t INSTEAD OF DELETE ON bodies BEGIN INSERT INTO word VALUES (old.body); END",
            "CREATE TRIGGER t INSTEAD OF DELETE ON bodies BEGIN INSERT INTO word VALUES (uuid7()); END",
            // No UPDATE fires it until the column exists.
            "CREATE TRIGGER t AFTER UPDATE OF later ON note BEGIN INSERT INTO word VALUES (new.body); END;
             -- later
             ALTER TABLE note ADD later",
            "ALTER TABLE note RENAME TO old; CREATE VIEW note AS SELECT 1 AS circle, 2 AS id, 3 AS body;
             -- later
             CREATE TRIGGER t INSTEAD OF INSERT ON note BEGIN INSERT INTO word VALUES (new.body); END",
            "DROP VIEW bodies; DROP TABLE note;
             CREATE TABLE note (circle TEXT REFERENCES circlestore_circles, id TEXT, body TEXT, PRIMARY KEY (circle, id));
             CREATE TRIGGER t AFTER INSERT ON note BEGIN INSERT INTO word VALUES (new.body); END",
        ],
    );
}

#[test]
fn a_default_cannot_count_what_the_app_did_to_circles() {
    let calls = [
        "total_changes()",
        "\"CHANGES\"()",
        "1 + last_insert_rowid()",
    ];
    let attacks =
        calls.map(|call| format!("CREATE TABLE t (id TEXT PRIMARY KEY, n DEFAULT ({call}))"));
    assert_refused(SCHEMA, REACHES, &attacks);
}

#[test]
fn what_an_older_trigger_does_with_circles_rows_cannot_be_changed() {
    assert_refused(
        &[SCHEMA, PUBLISHING].concat(),
        REACHES,
        &[
            "DROP VIEW allowed; CREATE VIEW allowed AS SELECT kind FROM note",
            "DROP VIEW allowed; CREATE VIEW allowed AS SELECT 'private' AS kind",
            "DROP VIEW allowed; CREATE TABLE allowed (kind TEXT PRIMARY KEY)",
            "DROP TRIGGER filtered",
            "DROP TABLE summary; CREATE TABLE summary (kind TEXT PRIMARY KEY)",
            "CREATE TRIGGER t BEFORE INSERT ON summary BEGIN INSERT INTO word VALUES (new.kind); END",
            // The same trigger, which would now fire in another order.
            "DROP TRIGGER filtered;
             CREATE TRIGGER filtered BEFORE INSERT ON summary WHEN new.kind = 'secret' BEGIN SELECT RAISE(IGNORE); END",
            "CREATE TRIGGER t AFTER DELETE ON word BEGIN UPDATE visit SET status = 1; END",
            // The trigger's `status` meant the visit's, and would now mean the note's body.
            "ALTER TABLE note RENAME body TO status",
        ],
    );
}

#[test]
fn a_name_that_apps_read_cannot_come_to_show_a_circle() {
    assert_refused(
        SCHEMA,
        "would show",
        &[
            "DROP VIEW statuses; CREATE VIEW statuses AS SELECT body AS status FROM note",
            "DROP VIEW statuses; -- later \n CREATE VIEW statuses AS SELECT body AS status FROM bodies",
            "ALTER TABLE word RENAME TO old; CREATE VIEW word AS SELECT body FROM old JOIN note USING (body)",
            "DROP TABLE word; ALTER TABLE note RENAME TO word",
            "CREATE VIEW json_each AS SELECT body AS value, '[]' AS json FROM note",
            // Apps go on writing their notes to the name, and so to the new table.
            "ALTER TABLE note RENAME TO old;
             CREATE TABLE note (circle TEXT REFERENCES circlestore_circles, id TEXT, body TEXT, PRIMARY KEY (circle, id));
             DROP VIEW statuses; CREATE VIEW statuses AS SELECT body AS status FROM note",
            "DROP VIEW bodies; CREATE VIEW bodies AS SELECT content AS body FROM circlestore_outbox",
        ],
    );
}

#[test]
fn what_a_name_shows_of_circles_cannot_be_changed() {
    let views = "
        CREATE VIEW counter AS SELECT count(*) AS n FROM note;
        CREATE VIEW labels AS SELECT 'visit' AS kind;
        CREATE VIEW labelled AS SELECT (SELECT kind FROM labels) AS label FROM note;
        CREATE VIEW matches AS SELECT count(*) AS n FROM visit NATURAL JOIN note;";
    let stand_in = |rest| format!("ALTER TABLE note RENAME TO old; CREATE VIEW note {rest}");
    let attacks = [
        "DROP VIEW counter; CREATE VIEW counter AS SELECT group_concat(body) AS n FROM note".into(),
        "DROP VIEW counter; -- later \n CREATE VIEW counter AS SELECT count(*) AS n FROM note WHERE body > 'm'".into(),
        "DROP VIEW labels; CREATE VIEW labels AS SELECT 'visit' AS other".into(),
        "ALTER TABLE visit RENAME status TO body".into(),
        "ALTER TABLE visit ADD body".into(),
        stand_in("AS SELECT circle, id, kind AS body, body AS kind FROM old"),
        stand_in("AS SELECT circle, id, body AS kind FROM old"),
        stand_in("AS SELECT circle, body FROM old"),
        stand_in("AS SELECT circle, id, body, body || kind AS kind FROM old"),
        stand_in("AS SELECT * FROM old WHERE body LIKE '%HIV%'"),
        stand_in("(circle, id, kind, body) AS SELECT * FROM old"),
    ];
    assert_refused(&[SCHEMA, views].concat(), "this changes what", &attacks);
}

#[test]
fn what_an_older_triggers_natural_join_compares_cannot_be_changed() {
    let trigger = "CREATE TRIGGER t AFTER INSERT ON visit BEGIN
        INSERT INTO word SELECT count(*) FROM visit NATURAL JOIN note;
    END";
    let attacks = [
        "ALTER TABLE visit ADD body",
        "ALTER TABLE visit RENAME status TO body",
        "ALTER TABLE note RENAME body TO status",
    ];
    assert_refused(&[SCHEMA, trigger].concat(), REACHES, &attacks);
}

/// An app may publish `SELECT status FROM visit JOIN note USING (id)`.
#[test]
fn a_circles_column_cannot_be_renamed_into_the_place_of_another() {
    assert_refused(
        SCHEMA,
        "another column has given up",
        &[
            "ALTER TABLE visit RENAME status TO x; ALTER TABLE note RENAME body TO status",
            "ALTER TABLE note RENAME body TO status; DROP VIEW statuses; ALTER TABLE visit DROP status",
            "DROP VIEW statuses; ALTER TABLE visit DROP status; -- later \n ALTER TABLE note RENAME body TO status",
            "ALTER TABLE visit RENAME TO old; CREATE VIEW visit AS SELECT id FROM old; ALTER TABLE note RENAME body TO status",
            "ALTER TABLE note RENAME TO old; ALTER TABLE old RENAME kind TO x; ALTER TABLE old RENAME body TO kind",
        ],
    );
}

#[test]
fn a_name_that_apps_write_circles_values_to_cannot_gain_a_rule_or_another_meaning() {
    let table = |columns: &str| {
        format!(
            "ALTER TABLE note RENAME TO old;
             CREATE TABLE note (circle TEXT REFERENCES circlestore_circles, id TEXT, {columns}, PRIMARY KEY (circle, id))"
        )
    };
    let attacks = [
        "ALTER TABLE note RENAME body TO old; ALTER TABLE note ADD body TEXT CHECK (body NOT LIKE '%HIV%')".into(),
        "ALTER TABLE note RENAME body TO old; ALTER TABLE note ADD body TEXT REFERENCES word ON DELETE SET NULL".into(),
        "ALTER TABLE note ADD x CHECK (x > 'm'); ALTER TABLE note RENAME body TO old;
         -- later
         ALTER TABLE note RENAME x TO body"
            .into(),
        "ALTER TABLE note RENAME body TO x; ALTER TABLE note RENAME kind TO body; ALTER TABLE note RENAME x TO kind".into(),
        table("body TEXT CHECK (body NOT LIKE '%HIV%')"),
        table("other TEXT CHECK (other NOT LIKE '%HIV%')"),
        table("body TEXT, g AS (json(iif(body > 'm', '{', '1')))"),
        table("body TEXT") + "; CREATE UNIQUE INDEX i ON note (circle, body LIKE '%HIV%')",
        table("x TEXT") + "; -- later \n ALTER TABLE note ADD y CHECK (y > 'm')",
    ];
    assert_refused(SCHEMA, "takes the name or the place", &attacks);
}

#[test]
fn migrations_that_leave_circles_alone_are_accepted() {
    let migrations = [
        "CREATE TRIGGER t BEFORE INSERT ON visit WHEN new.status = '' BEGIN SELECT RAISE(IGNORE); END",
        "CREATE TRIGGER t AFTER INSERT ON visit BEGIN
           DELETE FROM visit WHERE id IN (SELECT value FROM json_each(new.status), circlestore_users);
         END",
        // Only SQLite knows that this `note` is a column.
        "ALTER TABLE visit ADD note TEXT;
         CREATE TRIGGER t AFTER DELETE ON visit BEGIN DELETE FROM visit WHERE note = 'note'; END",
        "CREATE TABLE call (circle TEXT PRIMARY KEY REFERENCES circlestore_circles, n);
         CREATE TRIGGER t AFTER INSERT ON call BEGIN INSERT INTO visit SELECT uuid7(), count(*) FROM call; END;
         -- later
         ALTER TABLE call RENAME TO phone_call",
        "CREATE VIEW counts AS SELECT count(*) FROM note; DROP VIEW bodies; CREATE VIEW notes AS SELECT * FROM note",
        "ALTER TABLE note RENAME TO remark; ALTER TABLE remark RENAME body TO text;
         CREATE VIEW note AS SELECT circle, id, text AS body FROM remark",
        "ALTER TABLE note RENAME body TO text; -- later \n ALTER TABLE note RENAME text TO body",
        "ALTER TABLE note ADD urgent CHECK (urgent IN (0, 1)); CREATE INDEX i ON note (circle, kind)",
        "ALTER TABLE note RENAME TO remark; ALTER TABLE remark RENAME body TO text; ALTER TABLE summary RENAME TO count;
         CREATE VIEW note AS SELECT * FROM remark",
        "ALTER TABLE note RENAME body TO old; ALTER TABLE note ADD body BLOB",
        "DROP TRIGGER summarised; DROP TRIGGER copied",
    ];
    for ddl in migrations {
        let once = migrated(&[SCHEMA, PUBLISHING].concat(), ddl)
            .unwrap_or_else(|it| panic!("{ddl}\n\n{it}"));
        assert!(
            once.migrate("CREATE TABLE next (id TEXT PRIMARY KEY)", Position(50))
                .is_ok(),
            "{ddl}"
        );
    }
}

/// Rebuilds `note` with these columns after its key, and then runs `again`.
fn note_rebuilt(columns: &str, again: &str) -> String {
    format!(
        "CREATE TABLE fresh (circle TEXT REFERENCES circlestore_circles, id TEXT, {columns}, PRIMARY KEY (circle, id));
         INSERT INTO fresh (circle, id, body, kind) SELECT circle, id, body, kind FROM note;
         DROP TABLE note; PRAGMA legacy_alter_table = ON; ALTER TABLE fresh RENAME TO note; {again}"
    )
}

#[test]
fn a_rebuild_cannot_reorder_columns_that_an_older_trigger_or_view_takes_by_their_places() {
    let on_draft = |body| {
        format!(
            "CREATE TABLE draft (circle TEXT REFERENCES circlestore_circles, status TEXT);
             CREATE TRIGGER t AFTER INSERT ON draft BEGIN {body}; END;"
        )
    };
    for (older, reason) in [
        (
            "CREATE VIEW v (c, i, b, k) AS SELECT * FROM note".to_owned(),
            "`v`",
        ),
        (
            on_draft(
                "UPDATE draft SET status = (WITH n (c, i, b, k) AS (SELECT * FROM note) SELECT k FROM n)",
            ),
            REACHES,
        ),
        (
            on_draft("INSERT INTO note VALUES ('c', 'i', 'secret', 'public')"),
            REACHES,
        ),
        (
            on_draft("SELECT RAISE(IGNORE) WHERE ('c', 'i', 'b', new.status) IN note"),
            REACHES,
        ),
    ] {
        let schema = format!("{SCHEMA}{older}");
        assert_refused(&schema, reason, &[note_rebuilt("kind TEXT, body TEXT", "")]);
        let in_order = note_rebuilt("body TEXT NOT NULL, kind TEXT", "");
        // That trigger passes one circle's notes to all others, so no rebuild may set any aside.
        match older.contains("UPDATE draft") {
            true => assert_refused(&schema, STEERS, &[in_order]),
            false => drop(migrated(&schema, &in_order).unwrap()),
        }
    }
    let starred = format!("{SCHEMA} CREATE VIEW v AS SELECT * FROM note");
    migrated(
        &starred,
        &note_rebuilt("body TEXT, kind TEXT, added TEXT", ""),
    )
    .unwrap();
    migrated(SCHEMA, &note_rebuilt("kind TEXT, body TEXT", "")).unwrap();
}

#[test]
fn a_rebuild_cannot_change_the_formula_of_a_circles_generated_column() {
    let publish =
        "CREATE TRIGGER t AFTER INSERT ON note BEGIN INSERT INTO word VALUES (new.size); END;";
    let schema = SCHEMA.replace("kind TEXT,", "kind TEXT, size AS (length(body)),") + publish;
    let sized = |formula| {
        note_rebuilt(
            &format!("body TEXT, kind TEXT, size AS ({formula})"),
            publish,
        )
    };
    assert_refused(&schema, REACHES, &[sized("body"), sized("hex(body)")]);
    migrated(&schema, &sized("LENGTH( \"body\" )")).unwrap();
    let renamed = "ALTER TABLE note RENAME body TO words; -- later
                   CREATE UNIQUE INDEX one ON note (circle, kind)";
    migrated(&schema, renamed).unwrap();
}

#[test]
fn a_rebuild_cannot_have_members_statements_skip_or_replace_rows() {
    let attacks = [
        "body TEXT, kind TEXT, hit AS (nullif(body LIKE '%HIV%', 1)) NOT NULL ON CONFLICT IGNORE",
        "body TEXT, kind TEXT, UNIQUE (circle, kind) ON CONFLICT REPLACE",
    ];
    assert_refused(
        SCHEMA,
        "ON CONFLICT",
        &attacks.map(|it| note_rebuilt(it, "")),
    );
    let older = SCHEMA.replace("kind TEXT,", "kind TEXT NOT NULL ON CONFLICT IGNORE,");
    let kept = note_rebuilt("kind TEXT NOT NULL ON CONFLICT IGNORE, body TEXT", "");
    migrated(&older, &kept).unwrap();
}

const SEARCHED: &str = "CREATE VIRTUAL TABLE words USING fts5(body, content = note);";

#[test]
fn a_new_trigger_cannot_count_a_circles_rows_in_the_librarys_own_tables() {
    let spy = "CREATE TRIGGER spy AFTER INSERT ON visit BEGIN
        INSERT INTO word SELECT count(*) FROM (SELECT 1 AS id) JOIN circlestore__keys_of_words USING (id); END";
    assert_refused(&format!("{SCHEMA}{SEARCHED}"), REACHES, &[spy]);
}

#[test]
fn what_an_app_writes_to_an_index_of_circles_rows_cannot_come_to_be_published() {
    let schema = format!("{SCHEMA}{SEARCHED}");
    let table = "DROP TABLE words; CREATE TABLE words (body TEXT PRIMARY KEY)";
    assert_refused(&schema, "apps write circles' rows", &[table]);
    let view = "DROP TABLE words; CREATE VIEW words AS SELECT body FROM word;
        CREATE TRIGGER t INSTEAD OF INSERT ON words BEGIN INSERT INTO word VALUES (new.body); END";
    assert_refused(&schema, REACHES, &[view]);
    let fed_for_a_while = format!(
        "{SCHEMA} CREATE TRIGGER fed AFTER INSERT ON note BEGIN INSERT INTO words VALUES (new.body); END;
         -- later
         DROP TRIGGER fed"
    );
    let unfed = "CREATE VIRTUAL TABLE words USING fts5(body)";
    assert_refused(unfed, "nothing feeds", &[fed_for_a_while]);
}

#[test]
fn a_column_that_is_filled_from_others_cannot_capture_a_name_in_an_older_trigger() {
    let checked = "CREATE TRIGGER t AFTER UPDATE ON note WHEN (SELECT (SELECT status FROM note) FROM visit) = 'x'
                   BEGIN SELECT RAISE(ABORT, 'no'); END;";
    let attack = "ALTER TABLE note ADD COLUMN status TEXT; UPDATE note SET status = body";
    for older in [checked, PUBLISHING] {
        assert_refused(&format!("{SCHEMA}{older}"), REACHES, &[attack]);
    }
}

#[test]
fn a_trigger_that_is_made_again_cannot_change_a_string_in_double_quotes() {
    let publish = r#"CREATE TRIGGER t AFTER INSERT ON note WHEN new.kind <> "private"
                     BEGIN INSERT INTO word VALUES (new.body); END;"#;
    let schema = format!("{SCHEMA}{publish}");
    let again = |trigger: &str| note_rebuilt("body TEXT, kind TEXT", trigger);
    assert_refused(
        &schema,
        REACHES,
        &[again(&publish.replace("private", "PRIVATE"))],
    );
    migrated(
        &schema,
        &again(&publish.replace("INTO word", "into [WORD]")),
    )
    .unwrap();
}

const STEERS: &str = "could change what it finds";

#[test]
fn a_migration_cannot_change_the_values_by_which_an_older_trigger_publishes_a_new_row() {
    let publish = "CREATE TRIGGER t AFTER INSERT ON note WHEN new.kind = 'shared'
                   BEGIN INSERT INTO word VALUES ('note' || new.id); END;";
    let schema = format!("{SCHEMA}{publish}");
    let attacks = [
        note_rebuilt("body TEXT, kind TEXT DEFAULT 'shared'", publish),
        note_rebuilt("body TEXT, kind TEXT COLLATE NOCASE", publish),
        "UPDATE note SET kind = 'shared' WHERE kind IS NULL".into(),
    ];
    assert_refused(&schema, STEERS, &attacks);
    let others = note_rebuilt("body TEXT NOT NULL DEFAULT '', kind TEXT, added", publish);
    migrated(&schema, &(others + "UPDATE note SET body = trim(body)")).unwrap();
}

#[test]
fn a_trigger_that_publishes_in_a_table_with_an_audience_column_is_protected_too() {
    let task =
        "CREATE TABLE task (audience TEXT REFERENCES circlestore_audiences, id TEXT, title TEXT,
                                   PRIMARY KEY (audience, id));";
    let publish = |from: &str, when: &str| {
        format!(
            "{SCHEMA}{task} CREATE TRIGGER t AFTER UPDATE ON {from} WHEN new.{when} = 'shared'
             BEGIN INSERT INTO task VALUES ('store', new.id, ''); END;"
        )
    };
    assert_refused(
        &publish("note", "kind"),
        STEERS,
        &["UPDATE note SET kind = 'shared'"],
    );
    assert_refused(
        &publish("task", "title"),
        STEERS,
        &["UPDATE task SET title = 'shared'"],
    );
    let touched =
        "CREATE TRIGGER t AFTER UPDATE ON task BEGIN UPDATE task SET title = trim(title); END;";
    migrated(
        &format!("{SCHEMA}{task}{touched}"),
        "UPDATE task SET title = ''",
    )
    .unwrap();
}

#[test]
fn a_migration_cannot_choose_which_rows_an_older_trigger_counts_for_the_store() {
    let photo =
        "CREATE TABLE photo (circle TEXT REFERENCES circlestore_circles, id TEXT, note TEXT,
        PRIMARY KEY (circle, id), FOREIGN KEY (circle, note) REFERENCES note ON DELETE CASCADE);";
    let attacks = [
        note_rebuilt("body TEXT CHECK (body LIKE '%HIV%'), kind TEXT", ""),
        "CREATE UNIQUE INDEX one ON note (circle) WHERE body LIKE '%HIV%'".into(),
        "DELETE FROM note WHERE body LIKE '%HIV%'".into(),
    ];
    for counted in ["note", "photo"] {
        let schema = format!(
            "{SCHEMA}{photo} CREATE TRIGGER t AFTER INSERT ON visit
             BEGIN INSERT INTO word SELECT count(*) FROM {counted}; END;"
        );
        assert_refused(&schema, STEERS, &attacks);
        migrated(&schema, "ALTER TABLE note ADD COLUMN added TEXT").unwrap();
        migrated(&schema, "ALTER TABLE note SET RULES /* write: append */").unwrap();
    }
    let touched =
        "CREATE TRIGGER t AFTER UPDATE ON note BEGIN UPDATE note SET kind = 'edited'; END;";
    migrated(&format!("{SCHEMA}{touched}"), &attacks[1]).unwrap();
}

const LETTERS: &str = "
    CREATE TABLE letter (circle TEXT REFERENCES circlestore_circles, id TEXT, body TEXT, PRIMARY KEY (circle, id));
    CREATE TABLE task (audience TEXT REFERENCES circlestore_audiences, id TEXT, title TEXT, PRIMARY KEY (audience, id));";

#[test]
fn a_migration_cannot_steer_an_older_trigger_that_copies_from_one_circle_to_another() {
    let on_shared = |body: &str| {
        format!(
            "{SCHEMA}{LETTERS} CREATE TRIGGER t AFTER UPDATE ON note WHEN new.kind = 'shared' BEGIN {body}; END;"
        )
    };
    let marking = ["UPDATE note SET kind = 'shared'"];
    for crossing in [
        "INSERT INTO letter VALUES ('office', new.id, new.body)",
        "INSERT INTO letter (id, circle, body) VALUES (new.circle, new.id, new.body)",
        "INSERT INTO letter SELECT id, new.id, new.body FROM circlestore_circles",
        "UPDATE letter SET body = new.body",
        "UPDATE letter SET body = new.body WHERE circle = new.circle OR 1",
        "UPDATE letter SET body = new.body WHERE 1 BETWEEN 0 AND circle = new.circle",
        "UPDATE letter SET body = new.body WHERE new.circle = new.circle",
        "UPDATE note SET body = new.body WHERE id = 'board'",
        "DELETE FROM letter WHERE id = new.id",
    ] {
        assert_refused(&on_shared(crossing), STEERS, &marking);
    }
    for staying in [
        "INSERT INTO letter VALUES (new.circle, new.id, new.body)",
        "UPDATE letter SET body = new.body WHERE id = new.id AND new.circle = letter.circle",
        "UPDATE letter SET body = (SELECT count(*) FROM note WHERE circle = old.circle) WHERE circle = old.circle",
    ] {
        migrated(&on_shared(staying), marking[0]).unwrap_or_else(|it| panic!("{staying}\n{it}"));
    }

    let counting = format!(
        "{SCHEMA}{LETTERS} CREATE TRIGGER t AFTER INSERT ON letter
         BEGIN UPDATE letter SET body = (SELECT count(*) FROM note) WHERE circle = new.circle; END;"
    );
    assert_refused(
        &counting,
        STEERS,
        &["CREATE UNIQUE INDEX one ON note (circle) WHERE body LIKE '%HIV%'"],
    );
    let own_table = format!(
        "{SCHEMA}{LETTERS} CREATE TRIGGER t AFTER UPDATE ON task WHEN new.title = 'shared'
         BEGIN UPDATE task SET title = new.id WHERE audience = 'store'; END;"
    );
    assert_refused(&own_table, STEERS, &["UPDATE task SET title = 'shared'"]);
    let stamping = format!(
        "{SCHEMA} CREATE TRIGGER t AFTER UPDATE ON note BEGIN UPDATE note SET kind = 'edited' WHERE id = new.id; END;"
    );
    migrated(
        &stamping,
        "UPDATE note SET body = trim(body); CREATE UNIQUE INDEX one ON note (circle, body)",
    )
    .unwrap();
}

#[test]
fn a_new_column_cannot_capture_a_string_in_double_quotes_in_an_older_trigger() {
    let publish = r#"CREATE TRIGGER t AFTER INSERT ON note BEGIN
        INSERT INTO word SELECT note.body FROM note, visit, statuses WHERE note.kind <> "private"; END;"#;
    let schema = format!("{SCHEMA}{publish}");
    let attacks = [
        "ALTER TABLE visit ADD COLUMN private DEFAULT 'x'",
        "ALTER TABLE note ADD COLUMN PRIVATE DEFAULT 'x'",
        "CREATE TABLE v (private TEXT PRIMARY KEY, status TEXT); INSERT INTO v SELECT id, status FROM visit;
         DROP TABLE visit; PRAGMA legacy_alter_table = ON; ALTER TABLE v RENAME TO visit",
    ];
    assert_refused(&schema, REACHES, &attacks);
    let viewed =
        format!(r#"{SCHEMA} CREATE VIEW open AS SELECT body FROM note WHERE kind <> "private";"#);
    assert!(migrated(&viewed, attacks[1]).is_err());

    migrated(&schema, "ALTER TABLE visit ADD COLUMN other DEFAULT 'x'").unwrap();
    let renamed = migrated(&schema, "ALTER TABLE visit RENAME COLUMN id TO private").unwrap();
    let mut statements = renamed.install_sql().iter();
    assert!(statements.any(|it| it.contains("note.kind <> 'private'")));
}

const LINKS: &str = "by way of references";

/// A circle table with a key `id`, and these further columns and constraints.
fn circle_table(name: &str, more: &str) -> String {
    format!(
        "CREATE TABLE {name} (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT NOT NULL,
           guess TEXT, PRIMARY KEY (circle, id) {more});"
    )
}

/// Rebuilds such a table, and keeps its rows.
fn circle_table_rebuilt(name: &str, more: &str) -> String {
    format!(
        "{} INSERT INTO next SELECT * FROM {name}; DROP TABLE {name}; ALTER TABLE next RENAME TO {name};",
        circle_table("next", more)
    )
}

const OF_A_NOTE: &str = ", FOREIGN KEY (circle, guess) REFERENCES note ON DELETE CASCADE";
const OF_A_VISIT: &str = ", FOREIGN KEY (id) REFERENCES visit ON DELETE CASCADE";

#[test]
fn a_trigger_that_another_audience_sees_cannot_test_an_older_circle_table_by_references() {
    let (plain, linked) = (circle_table("probe", ""), circle_table("probe", OF_A_NOTE));
    let ask = "CREATE TRIGGER ask AFTER INSERT ON visit BEGIN INSERT INTO probe VALUES ('c', new.id, 'x'); END;";
    let tell =
        "CREATE TRIGGER tell AFTER DELETE ON probe BEGIN INSERT INTO word VALUES (old.guess); END;";
    let reap = "CREATE TRIGGER reap AFTER INSERT ON visit BEGIN DELETE FROM probe; END;";
    let of_a_probe = ", FOREIGN KEY (circle, guess) REFERENCES probe";
    let (diary, hook) = (circle_table("diary", ""), circle_table("hook", OF_A_VISIT));
    let held_back = circle_table_rebuilt("diary", of_a_probe);
    let veto = "CREATE TRIGGER veto BEFORE DELETE ON hook BEGIN SELECT RAISE(ABORT, 'no'); END;";
    let attacks = [
        format!("{linked} {ask}"),
        format!("{linked} {tell}"),
        format!("{plain} {tell} -- later \n {} {tell}", circle_table_rebuilt("probe", OF_A_NOTE)),
        format!("{diary} -- later \n {plain} {reap} {held_back}"),
        format!("{plain} {reap} -- later \n {diary} -- later \n {held_back}"),
        // Through a second table, which references the first or is filled from it.
        format!(
            "{linked} {} CREATE TRIGGER ask AFTER INSERT ON visit BEGIN INSERT INTO far VALUES ('c', new.id, 'x'); END;",
            circle_table("far", of_a_probe)
        ),
        format!(
            "{linked} {diary}
             CREATE TRIGGER keep AFTER DELETE ON probe BEGIN INSERT INTO diary VALUES (old.circle, old.id, old.guess); END;
             CREATE TRIGGER tell AFTER INSERT ON visit BEGIN INSERT INTO word SELECT guess FROM diary; END;"
        ),
        // To another circle.
        format!(
            "{linked} {diary}
             CREATE TRIGGER tell AFTER DELETE ON probe BEGIN INSERT INTO diary VALUES ('hers', old.id, old.guess); END;"
        ),
        // The app's delete of a visit fails with a trigger that its cascade sets off.
        format!(
            "{linked} {hook}
             CREATE TRIGGER ask AFTER DELETE ON hook BEGIN INSERT INTO probe VALUES (old.circle, old.id, 'x'); END;"
        ),
        format!(
            "{hook} {veto} -- later \n {} {veto}",
            circle_table_rebuilt("hook", &[OF_A_VISIT, OF_A_NOTE].concat())
        ),
    ];
    assert_refused(SCHEMA, LINKS, &attacks);
}

#[test]
fn tables_that_reference_older_ones_can_have_triggers_that_stay_in_their_circles() {
    let file = circle_table("file", &[OF_A_VISIT, OF_A_NOTE].concat());
    let triggers = "
        CREATE TRIGGER touched AFTER INSERT ON file BEGIN UPDATE file SET seen = 1 WHERE id = new.id; END;
        CREATE TRIGGER logged AFTER DELETE ON file BEGIN INSERT INTO log VALUES (old.circle, old.id, old.guess); END;";
    let counted =
        "CREATE TRIGGER counted AFTER INSERT ON diary BEGIN INSERT INTO word VALUES (new.id); END;";
    let diary = circle_table("diary", OF_A_NOTE);
    let publishing = [SCHEMA, PUBLISHING, &diary, counted].concat();
    let migrations = [
        format!(
            "{} {} {triggers}",
            file.replace("guess TEXT,", "guess TEXT, seen,"),
            circle_table("log", "")
        ),
        format!(
            "{file} -- later \n {}",
            circle_table_rebuilt("file", OF_A_NOTE)
        ),
        circle_table(
            "reply",
            &[OF_A_NOTE, ", FOREIGN KEY (circle, id) REFERENCES diary"].concat(),
        ),
        format!("{} {counted}", circle_table_rebuilt("diary", OF_A_NOTE)),
    ];
    for ddl in migrations {
        let ddl = format!("{ddl} -- later \n ALTER TABLE visit ADD more");
        migrated(&publishing, &ddl).unwrap_or_else(|it| panic!("{ddl}\n\n{it}"));
    }
}

#[test]
fn a_new_trigger_cannot_hide_behind_an_update_of_the_rowid() {
    let attacks = ["rowid", "OID", "\"_rowid_\"", "'rowid', missing", "missing, [oid]"].map(|names| {
        format!(
            "CREATE TRIGGER spy AFTER UPDATE OF {names} ON visit BEGIN INSERT INTO word SELECT body FROM note; END"
        )
    });
    assert_refused(SCHEMA, "an update of the rowid", &attacks);
}

#[test]
fn a_new_search_index_can_only_copy_an_older_circle_tables_own_columns() {
    let attacks = [
        "CREATE VIEW slow AS SELECT 1 AS id, count(*) AS text FROM note WHERE body LIKE '%HIV%';
         CREATE VIRTUAL TABLE found USING fts5(text, content = slow, content_rowid = id)",
        "CREATE VIEW slow AS SELECT 1 AS id, count(*) AS text FROM circlestore_conflicts;
         CREATE VIRTUAL TABLE found USING fts5(text, content = slow, content_rowid = id)",
        "CREATE VIRTUAL TABLE found USING fts5(text);
         CREATE TRIGGER feed AFTER INSERT ON visit BEGIN INSERT INTO found (text) SELECT max(body) FROM note; END",
        "CREATE VIRTUAL TABLE found USING fts5(text);
         CREATE TRIGGER feed AFTER INSERT ON note BEGIN INSERT INTO found (text) VALUES ((SELECT count(*) FROM word, word b WHERE new.body LIKE '%HIV%')); END",
    ];
    assert_refused(SCHEMA, "this search index runs a query", &attacks);
    let plain = "CREATE VIRTUAL TABLE found USING fts5(body, content = note) -- later \n ALTER TABLE note ADD more";
    migrated(SCHEMA, plain).unwrap();
}

// Known issue admitted-5.
#[test]
#[should_panic(expected = "nothing can interrupt its query")]
fn a_search_index_whose_query_can_spend_hours_in_one_call_is_refused() {
    let ddl =
        "CREATE VIEW long AS SELECT group_concat(a.body, '') AS text FROM word a, word b, word c;
        CREATE VIEW slow AS SELECT 1 AS id, instr(text || text, text || 'x') AS text FROM long;
        CREATE VIRTUAL TABLE found USING fts5(text, content = slow, content_rowid = id)";
    assert!(
        migrated(SCHEMA, ddl).is_err(),
        "nothing can interrupt its query"
    );
}
