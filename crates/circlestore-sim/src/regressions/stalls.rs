//! When the checker lets a removal pass what waits before it in an outbox.

use circlestore_protocol::{Change, Denial, Entry, Position, StoreChange, message::ToDevice};

use super::{
    NURSE,
    scene::{FOUNDER, stage},
};

/// An offline founder has queued a write, a renaming and a revocation. The checker is told of refusals of
/// the write, and is asked after each whether the revocation could enter the log now.
#[test]
fn a_revocation_may_pass_earlier_changes_only_after_sixteen_failed_guards() {
    for (denial, is_a_delay) in [(Denial::GuardFailed, true), (Denial::OutOfOrder, false)] {
        stage(3, |world, circle| {
            let (nurse, third) = (world.user(NURSE), world.user(2));
            world.change(FOUNDER, |it| it.revoke(&[third], &[]))?;
            // The count of delays starts anew when this write is logged.
            world.insert(FOUNDER, &[circle.into()])?;
            world.settle()?;
            let revokes = |entry: &&Entry| {
                let change = entry.roster().map(|it| &it.change);
                matches!(change, Some(Change::Store(StoreChange::Revoke { .. })))
            };
            let earlier = world.checker.entries().map(|(_, it)| it).find(revokes);
            let mut revocation = earlier.unwrap().clone();

            world.take_offline(FOUNDER);
            let sql = "INSERT INTO patient DEFAULT VALUES";
            let write = world.phones[FOUNDER].device().execute(sql, &[])?.write;
            world.commit(FOUNDER, |_| Ok(write))?;
            let renaming = world.phones[FOUNDER]
                .device()
                .rename_circle(circle, "Ward")?;
            world.change(FOUNDER, |_| Ok(renaming))?;
            revocation.stamp.id = world.phones[FOUNDER].device().revoke(&[nurse], &[])?;
            world.change(FOUNDER, |_| Ok(revocation.stamp.id))?;

            let refusal = ToDevice::Refused {
                attempt: 0,
                id: write.unwrap(),
                refusal: denial.into(),
                at: Position(0),
            };
            for refusals in 1..=16 {
                world.checker.relay_said(FOUNDER, &refusal)?;
                let may_pass = world.checker.check_turn(FOUNDER, &revocation).is_ok();
                assert_eq!(may_pass, is_a_delay && refusals == 16, "after {refusals}");
            }
            world.phones[FOUNDER].offline_until = 0;
            world.settle()
        });
    }
}
