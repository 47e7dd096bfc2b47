//! Keys that have changed hands enter a manager's circles only on her word.

use circlestore::Device;

use crate::{
    recovery::with_code,
    suspension::{Office, error_of, notes, office, user},
};

/// Someone has used Cleo's paper key. Ada has confirmed that device for the store, and Ben has not for his team.
fn with_a_claimant() -> (Office, [Device; 4]) {
    let (mut office, [ada, ben, cleo, dan]) = office(1);
    let paper = cleo.paper_key().unwrap().code;
    office.stage.sync(&[&cleo, &ada]);
    ada.revoke(&[], &[cleo.id()]).unwrap();
    office.write(&ben, "later");
    office.stage.sync(&[&ada, &ben]);
    let claimant = with_code(&paper);
    office.standing(&claimant);
    office.stage.sync(&[&ada]);
    ada.confirm_user_unverified(user(&cleo)).unwrap();
    office.stage.sync(&[&ada]);
    office.standing(&claimant);
    (office, [ada, ben, claimant, dan])
}

#[test]
fn no_removal_but_a_managers_lets_a_plain_add_stand_in_for_her_confirmation() {
    for by_the_admin in [true, false] {
        let (mut office, [ada, ben, claimant, _]) = with_a_claimant();
        let (team, cleo) = (office.team, [user(&claimant)]);
        let remover = if by_the_admin { &ada } else { &claimant };
        remover.remove_members(team, &cleo).unwrap();
        office.standing(remover);
        let other = office.stage.circle(&ben, &[]);
        let adds = [team, other].map(|it| ben.add_members(it, &cleo, false).unwrap());
        office.stage.sync(&[&ben]);
        assert_eq!(
            adds.map(|it| error_of(&ben, it).unwrap_or_default()),
            ["KeysChanged"; 2]
        );

        ben.remove_members(team, &cleo).unwrap();
        ben.add_members(team, &cleo, false).unwrap();
        office.stage.sync(&[&ben, &claimant]);
        assert_eq!(notes(&claimant), notes(&ben));
    }
}

#[test]
fn an_add_from_before_a_paper_key_was_used_does_not_let_its_device_in() {
    let (mut office, [_, _, claimant, dan]) = with_a_claimant();
    let circle = dan.create_circle("Nights").unwrap();
    let add = dan.add_members(circle, &[user(&claimant)], false).unwrap();
    office.stage.sync(&[&dan]);
    assert_eq!(error_of(&dan, add).as_deref(), Some("KeysChanged"));
}

#[test]
fn a_suspension_and_its_end_do_not_stand_in_for_a_managers_confirmation() {
    let (mut office, [ada, ben, claimant, dan]) = with_a_claimant();
    claimant.paper_key().unwrap();
    office.standing(&claimant);
    office.stage.circle(&dan, &[]);
    office.stage.sync(&[&ada]);
    ada.revoke(&[user(&dan)], &[claimant.id()]).unwrap();
    office.answer(&ada, Device::retract_proposal);
    assert_eq!(
        [&claimant, &ben, &claimant].map(|it| office.standing(it)),
        ["waiting", "in", "waiting"]
    );
    assert!(!notes(&claimant).contains(&"later".into()));
    ben.confirm_user_unverified(user(&claimant)).unwrap();
    office.stage.sync(&[&ben, &claimant]);
    assert_eq!(notes(&claimant), notes(&ben));
}
