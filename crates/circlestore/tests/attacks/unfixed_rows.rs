//! The known issues of rows, each as a test that is expected to fail. `journal/bugs/` says what has been tried.

use crate::lost_predecessors::{CIRCLE, Pair, write};

fn ward() -> Pair {
    let schema = format!(
        "CREATE TABLE bed (number INTEGER PRIMARY KEY, patient TEXT);
         CREATE TABLE drip (drug TEXT PRIMARY KEY, bed INTEGER REFERENCES bed ON DELETE CASCADE);
         CREATE TABLE chart ({CIRCLE}, id TEXT, bed INTEGER REFERENCES bed ON DELETE CASCADE, PRIMARY KEY (circle, id))"
    );
    let rows = "INSERT INTO bed VALUES (1, 'Rosa'); INSERT INTO drip VALUES ('insulin', 1);
        INSERT INTO chart VALUES ($, 'day', 1), ($, 'night', 1)";
    Pair::new(&schema, rows)
}

// Known issue L20.
#[test]
#[should_panic(expected = "they wait for a member")]
fn an_outsiders_undo_brings_back_the_circles_rows_that_her_delete_has_set_aside() {
    let mut it = ward();
    let cleo = it.stage.hire("Cleo");
    let delete = write(&cleo, "DELETE FROM bed");
    it.stage.sync(&[&cleo]);
    cleo.undo_delete(delete, None).unwrap();
    it.stage.sync(&[&cleo]);
    it.sync();
    assert_eq!(
        it.read("SELECT count(*) FROM chart"),
        "2",
        "they wait for a member"
    );
}

// Known issue K70.
#[test]
#[should_panic(expected = "CannotRetry")]
fn a_rejected_write_can_be_retried_after_a_conversion_has_combined_its_columns() {
    let schema = format!(
        "CREATE TABLE dose (id PRIMARY KEY, amount INTEGER, unit TEXT); CREATE TABLE tick ({CIRCLE} PRIMARY KEY)"
    );
    let mut it = Pair::new(&schema, "INSERT INTO dose VALUES (1, 5, 'g')");
    let late = write(
        &it.ben,
        &format!(
            "UPDATE dose SET amount = 6; INSERT INTO tick VALUES ('{}')",
            it.team
        ),
    );
    it.migrate("UPDATE dose SET amount = amount * 1000, unit = 'mg' WHERE unit = 'g'");
    let ben = [it.ben.user().unwrap()];
    it.ada.remove_members(it.team, &ben).unwrap();
    it.sync();
    it.ada.add_members(it.team, &ben, false).unwrap();
    it.sync();
    it.ben.retry(late).unwrap();
}
