//! A link whose user has more circles than a code can name, so that relays keep a list of them.

use std::sync::Arc;

use circlestore::{CircleId, Code, Device, Invitation, Position, SystemEntropy};
use circlestore_protocol::message::ToDevice;
use rusqlite::Connection;

use crate::{
    restores::failure,
    second_joins::{enrol_only, join},
    stage::{Stage, column, run},
};

/// Ben has removed Cleo from each of his circles.
struct Teams {
    stage: Stage,
    ben: Device,
    circles: Vec<CircleId>,
    before_the_removals: Position,
}

impl Teams {
    fn new() -> Self {
        let mut stage = Stage::new();
        let (ben, cleo) = (stage.hire("Ben"), stage.hire("Cleo"));
        let circles = Vec::from_iter((0..40).map(|_| stage.circle(&ben, &[&cleo])));
        let records = stage.engine.full_records(ben.store());
        for circle in &circles {
            ben.remove_members(*circle, &[cleo.user().unwrap()])
                .unwrap();
        }
        stage.sync(&[&ben]);
        Self {
            before_the_removals: records.last().unwrap().record.position(),
            stage,
            ben,
            circles,
        }
    }

    fn link(&mut self) -> Code {
        let code = self.ben.link(Invitation::WEEK).unwrap().code.to_string();
        assert!(code.len() < 140, "{code}");
        self.stage.sync(&[&self.ben]);
        code.parse().unwrap()
    }

    /// Whether a device takes a row for the circle that changed first, if the relay hides that removal.
    fn takes_a_row_for_cleo(&mut self, device: &Device) -> bool {
        let (circle, before) = (self.circles[0], self.before_the_removals);
        self.stage.lie = Box::new(move |message| {
            if let ToDevice::Rosters { entries, .. } = message {
                entries.retain(|it| {
                    it.position <= before || it.entry.roster().unwrap().audience != circle.into()
                });
            }
        });
        let _ = self.stage.sync_with(device, |_, _| {});
        let insert = format!("INSERT INTO note (audience, body) VALUES ('{circle}', 'Secret')");
        let is_shown = device.execute(&insert, &[]).is_ok();
        self.stage.lie = Box::new(|_| {});
        is_shown
    }
}

fn new_device(code: &Code) -> Device {
    Device::join_in(
        Connection::open_in_memory().unwrap(),
        Arc::new(SystemEntropy),
        code,
    )
    .unwrap()
}

#[test]
fn a_short_link_holds_a_relay_to_every_removal_that_its_maker_had_read() {
    let mut teams = Teams::new();
    for names_the_rosters in [true, false] {
        let mut code = teams.link();
        if !names_the_rosters {
            code.known = Default::default();
        }
        assert_eq!(
            teams.takes_a_row_for_cleo(&new_device(&code)),
            !names_the_rosters
        );
    }
}

#[test]
fn so_it_does_after_a_join_was_cut_short_and_with_a_second_link() {
    let mut teams = Teams::new();
    for is_same_link in [true, false] {
        let (folder, first) = (tempfile::tempdir().unwrap(), teams.link());
        enrol_only(&mut teams.stage, folder.path(), &first);
        let code = if is_same_link { first } else { teams.link() };
        let tablet = join(folder.path(), &code);
        assert!(!teams.takes_a_row_for_cleo(&tablet));
        drop(tablet);
        teams.stage.sync(&[&join(folder.path(), &code)]);
    }
}

#[test]
fn no_device_joins_through_a_relay_that_withholds_or_alters_the_list() {
    let mut teams = Teams::new();
    let circle = teams.circles[0];
    run(
        &teams.ben,
        &format!("INSERT INTO note VALUES ('{circle}', 'n', 'Secret')"),
    );
    let tablet = new_device(&teams.link());
    for withholds in [true, false] {
        teams.stage.lie = Box::new(move |message| {
            if let ToDevice::Rosters { wraps, .. } = message {
                wraps.retain(|it| !(withholds && it.is_list()));
                for list in wraps.iter_mut().filter(|it| it.is_list()) {
                    list.bytes = vec![0].into();
                }
            }
        });
        assert_eq!(failure(&mut teams.stage, &tablet), "InviteEnded");
    }
    teams.stage.lie = Box::new(|_| {});
    teams.stage.sync(&[&tablet]);
    assert_eq!(column(&tablet, "SELECT body FROM note"), ["Secret".into()]);
}
