//! A spanning write that no longer holds goes out withdrawn. An outbox can have hundreds of them.

use circlestore::{CircleId, Device};
use circlestore_protocol::{WriteKind, message::ToRelay};

use crate::{
    backups::outcome,
    script::Script,
    stage::{Stage, column, run},
};

const CLAIMS: usize = 20;

fn with_circle() -> (Stage, Device, CircleId) {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let circle = stage.circle(&ada, &[&ben]);
    stage.sync(&[&ben]);
    (stage, ben, circle)
}

/// A spanning write that takes a key in the circle.
fn claim(circle: CircleId, key: usize) -> String {
    format!(
        "INSERT INTO note (audience, id) VALUES ('{circle}', '{key}'); INSERT INTO note DEFAULT VALUES;"
    )
}

/// Ada takes all the keys, and Ben reads that but gets nothing into the log.
fn overtake(stage: &mut Stage, ben: &Device, circle: CircleId) {
    let ada = stage.ada.clone();
    (0..CLAIMS).for_each(|key| run(&ada, &claim(circle, key)));
    stage.sync(&[&ada]);
    stage.follow(ben, 20, |_, sent| {
        sent.retain(|it| !matches!(it, ToRelay::Submit { .. }))
    });
}

/// How many times Ben sends entries until his outbox is decided, if each claim follows `before_each`.
fn round_trips(before_each: Option<&str>) -> usize {
    let (mut stage, ben, circle) = with_circle();
    for key in 0..CLAIMS {
        before_each.into_iter().for_each(|sql| run(&ben, sql));
        run(&ben, &claim(circle, key));
    }
    overtake(&mut stage, &ben, circle);
    let mut trips = 0;
    let count = |_: &mut Stage, sent: &mut Vec<ToRelay>| {
        trips += usize::from(sent.iter().any(|it| matches!(it, ToRelay::Submit { .. })));
    };
    stage.sync_with(&ben, count).unwrap();
    let lost = column(
        &ben,
        "SELECT seq FROM circlestore_outbox WHERE state = 'lost'",
    );
    assert_eq!(lost.len(), CLAIMS);
    trips
}

#[test]
fn withdrawn_writes_that_follow_each_other_go_out_together() {
    let trips = round_trips(None);
    assert!(trips <= 2, "it takes {trips} round trips");
}

#[test]
fn a_write_is_not_withdrawn_while_an_earlier_one_that_holds_has_no_verdict() {
    let (mut stage, ben, circle) = with_circle();
    run(&ben, &claim(circle, 0));
    run(&ben, "INSERT INTO notice VALUES ('ben', NULL)");
    let last = ben.execute(&claim(circle, 1), &[]).unwrap().write.unwrap();
    overtake(&mut stage, &ben, circle);
    let (_, sent) = Script::begin(&stage, &ben, Vec::new());
    let kinds = Vec::from_iter(sent.iter().map(|it| it.write().unwrap().kind.clone()));
    assert_eq!(kinds, [WriteKind::Withdrawn, WriteKind::Changes]);

    let ada = stage.ada.clone();
    run(&ada, "DELETE FROM note WHERE id = '1'");
    stage.sync(&[&ada, &ben]);
    assert_eq!(outcome(&ben, last), "applied");
}

// Known issue sim-18.
#[test]
#[should_panic(expected = "round trips")]
fn withdrawn_writes_go_out_together_although_writes_that_hold_lie_between_them() {
    let trips = round_trips(Some("INSERT INTO note DEFAULT VALUES"));
    assert!(trips <= 2, "it takes {trips} round trips");
}
