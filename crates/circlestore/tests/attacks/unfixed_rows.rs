//! The known issues of rows, each as a test that is expected to fail. `journal/bugs/` says what has been tried.

use crate::lost_predecessors::{CIRCLE, Pair, write};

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
