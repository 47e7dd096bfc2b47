//! A circle's rows return with their parent, when an undo in the store brings that back.

use circlestore_protocol::Audience;
use circlestore_rows::{Onto, UndoStage};

use crate::{
    device::{A, B, BEN, Device, Entry},
    late_circles::fold_lagging,
};

const SCHEMA: &str = "CREATE TABLE patient (id TEXT PRIMARY KEY); /* sets aside: protected rows */
    CREATE TABLE doctor (id TEXT PRIMARY KEY);
    CREATE TABLE drug (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, slot INTEGER,
      patient TEXT REFERENCES patient ON DELETE CASCADE, doctor TEXT REFERENCES doctor ON DELETE SET NULL,
      PRIMARY KEY (circle, id), UNIQUE (circle, slot));
    CREATE TABLE dose ( /* write: append */ circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, drug TEXT,
      PRIMARY KEY (circle, id), FOREIGN KEY (circle, drug) REFERENCES drug ON DELETE CASCADE);
    CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT,
      patient TEXT REFERENCES patient ON DELETE SET NULL, PRIMARY KEY (circle, id))";
const ROWS: &str = "INSERT INTO patient VALUES ('rosa'), ('omar'); INSERT INTO doctor VALUES ('lee');
    INSERT INTO drug VALUES ($A, 'insulin', 1, 'rosa', 'lee'), ($A, 'warfarin', 2, 'rosa', NULL), ($A, 'zinc', 3, 'omar', NULL);
    INSERT INTO dose VALUES ($A, 'first', 'warfarin'); INSERT INTO note VALUES ($A, 'n', 'rosa')";
const ALL: &str = "insulin warfarin zinc first rosa";

/// A member of the circle, an outsider who deletes and undoes, and their log.
struct Ward {
    member: Device,
    outsider: Device,
    log: Vec<Entry>,
}

impl Ward {
    fn new() -> Self {
        let (member, outsider) = (Device::new(SCHEMA, &[A]), Device::new(SCHEMA, &[B]));
        let mut ward = Self {
            member,
            outsider,
            log: Vec::new(),
        };
        ward.write(ROWS);
        ward
    }

    fn fold(&mut self, entry: Entry) -> Entry {
        assert_eq!(self.member.loss(&entry), None);
        self.outsider.fold(&entry);
        self.log.push(entry.clone());
        entry
    }

    fn write(&mut self, sql: &str) -> Entry {
        let entry = self.member.make(sql);
        self.fold(entry)
    }

    fn delete(&mut self, sql: &str) -> Entry {
        let entry = self.outsider.make(sql);
        self.fold(entry)
    }

    fn draft_undo(&self, delete: &Entry) -> Entry {
        let (rows, mut progress) = (&self.outsider.rows, UndoStage::Rows.into());
        let undo =
            (rows.undo_planner()).start_undeleting(delete.id, None, (BEN, false), Onto::SameRows);
        let steps = rows
            .undo_planner()
            .plan_next(&undo.unwrap(), Audience::Store, &mut progress);
        let step = steps.unwrap().unwrap().pop().unwrap();
        Entry::new(rows.restore_planner().draft_step(step).unwrap().parts)
    }

    /// The member first shows the undo as if it were her own, which must do the same and leave no trace.
    fn undo(&mut self, delete: &Entry) {
        let (undo, before) = (
            self.draft_undo(delete),
            (self.rows(), self.member.conflicts()),
        );
        let (_, shown) = self.member.show(&undo);
        let expected = self.rows();
        self.member.rows.shown().undo(&shown).unwrap();
        assert_eq!((self.rows(), self.member.conflicts()), before);
        self.fold(undo);
        assert_eq!(self.rows(), expected);
    }

    fn rows(&self) -> String {
        let all = "SELECT * FROM (SELECT id FROM drug ORDER BY id) UNION ALL SELECT id FROM dose
            UNION ALL SELECT patient FROM note WHERE patient NOT NULL";
        self.member.read(all).join(" ")
    }

    fn set_aside(&self) -> String {
        let select = "SELECT content ->> 'id' FROM circlestore_conflicts WHERE error = 'ParentDeleted' ORDER BY 1";
        self.member.read(select).join(" ")
    }

    /// The outsider joins the circle, and replays it with the store where it is.
    fn assert_a_replay_agrees(mut self) {
        self.outsider.forget_all();
        for (position, entry) in (1..).zip(&self.log) {
            fold_lagging(&mut self.outsider, position, entry);
        }
        self.outsider
            .rows
            .end_lag(A, self.outsider.position)
            .unwrap();
        self.outsider.assert_agrees(&self.member, A);
    }
}

#[test]
fn an_outsiders_undo_brings_back_what_her_delete_set_aside_or_nulled_each_time() {
    let mut ward = Ward::new();
    for _ in 0..2 {
        let delete = ward.delete("DELETE FROM patient; DELETE FROM doctor");
        assert_eq!(ward.rows(), "");
        ward.undo(&delete);
        assert_eq!((&*ward.rows(), &*ward.set_aside()), (ALL, ""));
        assert_eq!(
            ward.member.read("SELECT doctor FROM drug WHERE slot = 1"),
            ["lee"]
        );
    }
    ward.delete("DELETE FROM patient WHERE id = 'omar'");
    assert_eq!(ward.set_aside(), "zinc");
    ward.assert_a_replay_agrees();
}

#[test]
fn a_row_whose_key_unique_value_or_other_parent_is_taken_stays_a_conflict() {
    for (meanwhile, rows, set_aside) in [
        (
            &["INSERT INTO drug (circle, id) VALUES ($A, 'warfarin')"][..],
            "insulin warfarin zinc rosa",
            "first warfarin",
        ),
        (
            &["INSERT INTO drug (circle, id, slot) VALUES ($A, 'iron', 1)"],
            "iron warfarin zinc first rosa",
            "insulin",
        ),
        (
            &["DELETE FROM doctor"],
            "warfarin zinc first rosa",
            "insulin",
        ),
        (
            &["DELETE FROM doctor", "INSERT INTO doctor VALUES ('lee')"],
            "warfarin zinc first rosa",
            "insulin",
        ),
        (
            &["INSERT INTO patient VALUES ('rosa')"],
            "zinc",
            "first insulin warfarin",
        ),
    ] {
        let mut ward = Ward::new();
        let delete = ward.delete("DELETE FROM patient");
        meanwhile.iter().for_each(|sql| drop(ward.write(sql)));
        ward.undo(&delete);
        assert_eq!(
            (&*ward.rows(), &*ward.set_aside()),
            (rows, set_aside),
            "{meanwhile:?}"
        );
        ward.assert_a_replay_agrees();
    }
}

#[test]
fn a_second_undo_brings_back_the_rows_that_the_first_left() {
    let mut ward = Ward::new();
    let delete = ward.delete("DELETE FROM patient");
    ward.write("INSERT INTO patient VALUES ('rosa')");
    ward.undo(&delete);
    ward.write("DELETE FROM patient WHERE id = 'rosa'");
    ward.undo(&delete);
    assert_eq!((&*ward.rows(), &*ward.set_aside()), (ALL, ""));
    ward.assert_a_replay_agrees();
}

#[test]
fn what_members_have_dismissed_deleted_or_set_since_stays_so() {
    let mut ward = Ward::new();
    let stop = ward.member.make("DELETE FROM drug WHERE id = 'insulin'");
    let delete = ward.delete("DELETE FROM patient WHERE id = 'rosa'");
    ward.fold(stop);
    ward.write("UPDATE note SET patient = 'omar'");
    ward.undo(&delete);
    assert_eq!(
        (&*ward.rows(), &*ward.set_aside()),
        ("warfarin zinc first omar", "")
    );

    let delete = ward.delete("DELETE FROM patient WHERE id = 'omar'");
    let dismissal = ward.member.rows.resolver().draft_dismissal(delete.id, None);
    ward.fold(Entry::new(dismissal.unwrap().parts));
    ward.undo(&delete);
    assert_eq!(ward.rows(), "warfarin first omar");
    ward.assert_a_replay_agrees();
}
