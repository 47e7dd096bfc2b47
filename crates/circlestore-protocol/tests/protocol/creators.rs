//! Who may put others in a new circle, in a store that was founded when everyone could.

use circlestore_protocol::{Rejection::*, *};

use crate::log::*;

fn create(log: &mut Log, who: usize) -> CircleId {
    let name = "Lunch".into();
    let creation = log.compose(who, Intent::Create { name }).unwrap();
    let circle = creation.entry.roster().unwrap().audience.circle();
    log.admit(creation).unwrap();
    circle.unwrap()
}

#[test]
fn in_an_old_store_a_member_adds_others_to_her_new_circle_only_once_an_admin_has_allowed_it() {
    for is_named in [false, true] {
        let (mut log, [bob, _, dee], old) = Log::with_circle();
        log.change(dee, Intent::Set(Setting::Format(StoreFormat::EIGHT)))
            .unwrap();
        log.change(bob, log.add(old, dee, false)).unwrap();
        let admins = create(&mut log, ADA);
        log.change(ADA, log.add(admins, bob, true)).unwrap();
        log.change(bob, log.add(admins, dee, false)).unwrap();

        let new = create(&mut log, dee);
        let add = log.add(new, bob, false);
        assert_eq!(log.change(dee, add.clone()), rejected(NotPermitted));
        let choice = match is_named {
            true => Intent::Grant {
                user: log.user(dee),
                right: Right::CreateCircles,
                granted: true,
            },
            false => Intent::Set(Setting::LimitCreators(false)),
        };
        log.change(ADA, choice.clone()).unwrap();
        assert_eq!(log.change(ADA, choice), Err(Denial::Unchanged));
        log.snapshot(ADA, STORE).unwrap();
        log.change(dee, add).unwrap();
        let roles = log.newcomer(bob).unwrap();
        let role = roles.role(log.user(bob), new.into(), Rosters::NOW);
        assert_eq!(role, Some(Role::Member));
    }
}
