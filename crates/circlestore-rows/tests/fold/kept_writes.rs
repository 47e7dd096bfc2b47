//! What an applied write wrote is there, and is what its transaction saw.

use circlestore_protocol::{Audience, Position, StoreFormat};
use circlestore_rows::Loss;

use crate::device::{A, B, Device, Entry, larkspur};

const FOLDERS: &str = "
    CREATE TABLE folder (id TEXT PRIMARY KEY, parent TEXT REFERENCES folder ON DELETE CASCADE);
    CREATE TABLE page (id TEXT PRIMARY KEY, folder TEXT REFERENCES folder ON DELETE CASCADE, body TEXT);";

fn raise_at(device: &Device, position: u64) {
    let formats = [
        (Position::START, StoreFormat::FIRST),
        (Position(position), StoreFormat::SIX),
    ];
    device.rows.set_formats(&formats).unwrap();
}

#[test]
fn from_format_6_a_write_loses_if_its_own_delete_comes_to_reach_a_row_that_it_writes() {
    for change in [
        "INSERT INTO page VALUES ('new', 'work', 'precious')",
        "UPDATE page SET body = 'precious'",
    ] {
        // The write is third in the log.
        for (raised_at, loss) in [(3, Some(Loss::ParentMissing)), (4, None)] {
            let mut device = Device::new(FOLDERS, &[]);
            raise_at(&device, raised_at);
            device.write("INSERT INTO folder VALUES ('old', NULL), ('work', NULL); INSERT INTO page VALUES ('p', 'work', '')");
            let write = device.make(&format!("{change}; DELETE FROM folder WHERE id = 'old'"));
            device.write("UPDATE folder SET parent = 'old' WHERE id = 'work'");
            assert_eq!(device.loss(&write), loss);
            assert_eq!(
                device.conflicts().concat().contains("precious"),
                loss.is_some()
            );
        }
    }
}

#[test]
fn a_spanning_write_whose_own_delete_has_come_to_reach_its_note_no_longer_holds() {
    let (mut device, _) = larkspur(&[A]);
    device.write("INSERT INTO patient (id, mrn, name) VALUES ('twin', '2', 'Ada')");
    let write = device.make(
        "INSERT INTO note (circle, visit, body) VALUES ($A, 'v', 'n'); DELETE FROM patient WHERE id = 'twin'",
    );
    device.write("UPDATE visit SET patient = 'twin'");
    assert!(!device.show(&write).0.applied());
}

const BASKETS: &str = "
    CREATE TABLE basket ( /* merge: upsert */ id TEXT PRIMARY KEY, total INTEGER /* merge: sum */);
    CREATE TABLE note ( /* merge: upsert */ circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT,
        basket TEXT REFERENCES basket ON DELETE CASCADE, body TEXT, PRIMARY KEY (circle, id));";

#[test]
fn from_format_6_two_circles_that_restore_one_parent_do_not_double_its_sum() {
    for (raised_at, loss, total) in [(4, Some(Loss::DuplicateKey), "5"), (5, None, "10")] {
        let mut device = Device::new(BASKETS, &[A, B]);
        raise_at(&device, raised_at);
        device.write("INSERT INTO basket VALUES ('b', 5); INSERT INTO note VALUES ($A, 'n', 'b', ''), ($B, 'n', 'b', '')");
        let delete = device.write("DELETE FROM basket");
        let [first, second] = [A, B].map(|circle| {
            let resolver = device.rows.resolver();
            Entry::new(
                resolver
                    .draft_restoration(delete.id, Some(circle.into()))
                    .unwrap()
                    .parts,
            )
        });
        assert_eq!([device.loss(&first), device.loss(&second)], [None, loss]);
        assert_eq!(device.read("SELECT total FROM basket"), [total]);
    }
}

#[test]
fn a_move_does_not_overwrite_a_row_of_a_table_that_merges_inserts() {
    let mut device = Device::new(BASKETS, &[A, B]);
    device.write("INSERT INTO note VALUES ($A, 'n', NULL, 'ours')");
    let draft = |device: &Device| {
        device
            .rows
            .draft_move("note", &["n".into()], A.into(), B.into())
    };
    let early = Entry::new(draft(&device).unwrap().parts);
    device.write("INSERT INTO note VALUES ($B, 'n', NULL, 'theirs')");
    assert_eq!(device.show(&early).0.loss(), Some(Loss::DuplicateKey));
    // The mover's device refuses it in an older store too.
    device
        .rows
        .set_formats(&[(Position::START, StoreFormat::FIRST)])
        .unwrap();
    assert_eq!(draft(&device).unwrap_err().name(), "DuplicateKey");
}

#[test]
fn a_delete_fails_if_a_trigger_keeps_a_child() {
    let keep = "CREATE TRIGGER keep BEFORE DELETE ON page WHEN old.body = 'signed' BEGIN SELECT RAISE(IGNORE); END;";
    let mut device = Device::new(&format!("{FOLDERS}{keep}"), &[]);
    device.write(
        "INSERT INTO folder VALUES ('f', NULL); INSERT INTO page VALUES ('p', 'f', 'signed')",
    );
    assert_eq!(device.refusal("DELETE FROM folder"), "RowStillReferenced");
    device.write(
        "SAVEPOINT s; DELETE FROM folder; ROLLBACK TO s; INSERT INTO folder VALUES ('g', NULL)",
    );
    device.write("DELETE FROM folder; UPDATE page SET folder = NULL");
    assert_eq!(device.read("SELECT body FROM page"), ["signed"]);
}

#[test]
fn a_child_that_is_put_back_as_it_was_after_its_parents_delete_is_refused() {
    let mut device = Device::new(FOLDERS, &[]);
    let page = "INSERT INTO page VALUES ('p', 'f', '')";
    device.write(&format!("INSERT INTO folder VALUES ('f', NULL); {page}"));
    assert_eq!(
        device.refusal(&format!("DELETE FROM folder; {page}")),
        "RowStillReferenced"
    );
}

#[test]
fn references_that_share_a_column_leave_what_the_transaction_saw() {
    for action in ["CASCADE", "SET NULL"] {
        let schema = format!(
            "CREATE TABLE person (org TEXT, id TEXT, PRIMARY KEY (org, id));
             CREATE TABLE project (org TEXT, id TEXT, PRIMARY KEY (org, id));
             CREATE TABLE task (id TEXT PRIMARY KEY, org TEXT, owner TEXT, project TEXT,
               FOREIGN KEY (org, owner) REFERENCES person ON DELETE SET NULL,
               FOREIGN KEY (org, project) REFERENCES project ON DELETE {action});"
        );
        let mut device = Device::new(&schema, &[]);
        device.write(
            "INSERT INTO person VALUES ('o', 'ann'); INSERT INTO project VALUES ('o', 'p');
             INSERT INTO task VALUES ('t', 'o', 'ann', 'p')",
        );
        device.write("DELETE FROM person; DELETE FROM project");
        assert_eq!(device.read("SELECT * FROM task"), ["t|null|null|p"]);
    }
}

#[test]
fn a_reference_of_two_columns_is_written_whole() {
    let mut device = Device::new(
        "CREATE TABLE bed (ward TEXT, number INTEGER, PRIMARY KEY (ward, number));
         CREATE TABLE patient (id TEXT PRIMARY KEY, ward TEXT /* merge: first */, bed INTEGER,
           FOREIGN KEY (ward, bed) REFERENCES bed ON DELETE SET NULL);
         CREATE TABLE drip (id TEXT PRIMARY KEY, ward TEXT, bed INTEGER,
           FOREIGN KEY (ward, bed) REFERENCES bed ON DELETE SET NULL);",
        &[],
    );
    device.write(
        "INSERT INTO bed VALUES ('east', 1), ('east', 2), ('west', 1), ('west', 2);
         INSERT INTO patient VALUES ('rosa', 'east', 1); INSERT INTO drip VALUES ('d', 'east', 1)",
    );
    device.write("UPDATE patient SET bed = 2");
    let moves = [(); 2].map(|()| device.make("UPDATE drip SET bed = 2"));
    for (rival, write) in [
        "UPDATE drip SET ward = 'west'",
        "DELETE FROM bed WHERE number = 1",
    ]
    .iter()
    .zip(&moves)
    {
        device.write("UPDATE drip SET ward = 'east', bed = 1");
        device.write(rival);
        assert_eq!(device.loss(write), None);
        assert_eq!(device.read("SELECT ward, bed FROM drip"), ["east|2"]);
    }
}

#[test]
fn children_follow_two_rows_that_swap_their_keys() {
    let mut device = Device::new(
        "CREATE TABLE bed (number INTEGER PRIMARY KEY, patient TEXT);
         CREATE TABLE drip (drug TEXT PRIMARY KEY, bed INTEGER REFERENCES bed ON UPDATE CASCADE ON DELETE CASCADE);",
        &[],
    );
    device.write("INSERT INTO bed VALUES (1, 'Rosa'), (2, 'Omar'); INSERT INTO drip VALUES ('insulin', 1), ('heparin', 2)");
    let swap = device.make(
        "UPDATE bed SET number = -1 WHERE number = 1; UPDATE bed SET number = 1 WHERE number = 2;
         UPDATE bed SET number = 2 WHERE number = -1",
    );
    assert_eq!(device.loss(&swap), None);
    let drips = "SELECT patient, drug FROM drip JOIN bed ON number = bed ORDER BY 1";
    assert_eq!(device.read(drips), ["Omar|heparin", "Rosa|insulin"]);
}

#[test]
fn a_replace_whose_new_row_references_the_row_that_it_pushes_out_is_refused() {
    let schema = "CREATE TABLE draft (id INTEGER PRIMARY KEY, name TEXT UNIQUE, after INTEGER REFERENCES draft ON DELETE CASCADE)";
    let mut device = Device::new(schema, &[]);
    device.write("INSERT INTO draft VALUES (1, 'plan', NULL)");
    assert_eq!(
        device.refusal("REPLACE INTO draft VALUES (2, 'plan', 1)"),
        "ParentMissing"
    );
}

#[test]
fn a_trigger_that_a_delete_action_fires_cannot_fire_itself_for_ever() {
    // The count ends it where nothing else does.
    let again = "CREATE TRIGGER again AFTER DELETE ON page WHEN old.body + 0 < 5000 BEGIN
        INSERT INTO folder VALUES (old.folder, NULL); INSERT INTO page VALUES (old.id, old.folder, old.body + 1);
        DELETE FROM folder WHERE id = old.folder;
    END;";
    let mut device = Device::new(&format!("{FOLDERS}{again}"), &[]);
    device.write("INSERT INTO folder VALUES ('f', NULL); INSERT INTO page VALUES ('p', 'f', 0)");
    assert_eq!(device.refusal("DELETE FROM folder"), "CheckFailed");
}

#[test]
fn a_restore_depends_on_the_undecided_write_that_shows_its_row() {
    let mut device = Device::new(BASKETS, &[A]);
    let note = "INSERT INTO note VALUES ($A, 'n', 'b', '')";
    device.write(&format!("INSERT INTO basket VALUES ('b', 5); {note}"));
    let delete = device.write("DELETE FROM basket");
    device.write("INSERT INTO basket VALUES ('b', 5)");
    let typed = device.draft(note).unwrap();
    let entry = Entry::new(typed.parts);
    let shown = (device
        .rows
        .apply_tentative(&entry.seen_by(&[A]), &|_| false, None))
    .unwrap();
    assert!(shown.verdicts.applied());

    let mut restore = device
        .rows
        .resolver()
        .onto(circlestore_rows::Onto::PresentRows)
        .draft_restoration(delete.id, None)
        .unwrap();
    restore.name_if_relied_on(entry.id, &[A.into()], &shown.footprint);
    assert_eq!(restore.parts[&Audience::Circle(A)].after, [entry.id]);
}
