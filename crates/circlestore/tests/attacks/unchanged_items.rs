//! An item that would change nothing ends in its turn, and leaves a trace.

use circlestore::{Allow, Position, Value};

use crate::{
    stage::column,
    suspension::{error_of, office},
};

#[test]
fn a_revocation_is_not_undone_by_the_reinstatement_that_it_has_passed() {
    let (mut office, [ada, ben, cleo, _]) = office(1);
    office.revoke(&ada, &[&ben, &cleo], Allow::default());
    let [Value::Integer(proposal)] = column(&ada, "SELECT id FROM circlestore_proposals")[..]
    else {
        panic!("there is one suspension");
    };
    ada.create_circle("Rota").unwrap();
    (ada.retract_proposal(Position(proposal.cast_unsigned()))).unwrap();
    let again = office.revoke(&ada, &[&ben, &cleo], Allow::default());
    assert_eq!(error_of(&ada, again), None);
    assert_eq!(office.standing(&ben), "Suspended");
}
