//! A join is cut short once it has used its code, and the folder is then given another code.

use std::path::Path;

use circlestore::{Code, Device, ExpectedCode, Invitation, Options};

use crate::{restarts::failure, stage::Stage};

fn join(folder: &Path, code: &Code) -> Device {
    let relays = vec!["ws://127.0.0.1:1".into()];
    let code = Code {
        relays,
        ..code.clone()
    };
    let options = Options {
        expect: ExpectedCode::Any,
        ..Options::default()
    };
    Device::prepare_join(folder, &code, options).unwrap()
}

/// Kills a join after the relay has saved it, and before it is welcomed.
fn enrol_only(stage: &mut Stage, folder: &Path, code: &Code) {
    let entries = |stage: &Stage| stage.engine.full_records(code.store).len();
    let before = entries(stage);
    let is_enrolled = (1..100).any(|steps| {
        stage.crash_after(&join(folder, code), steps, |_, _| {});
        entries(stage) > before
    });
    assert!(is_enrolled);
}

#[test]
fn a_join_with_another_users_invite_does_not_go_on_as_the_first_user() {
    let (mut stage, folder) = (Stage::new(), tempfile::tempdir().unwrap());
    let ada = stage.ada.clone();
    let invite = |name| ada.invite(name, false, Invitation::WEEK).unwrap().code;
    let bens = invite("Ben");
    stage.sync(&[&ada]);
    enrol_only(&mut stage, folder.path(), &bens);
    let cleos = invite("Cleo");
    stage.sync(&[&ada]);
    assert_eq!(
        failure(&mut stage, &join(folder.path(), &cleos)),
        "DeviceExists"
    );

    let other = tempfile::tempdir().unwrap();
    let (ben, cleo) = (join(folder.path(), &bens), join(other.path(), &cleos));
    stage.sync(&[&ben, &cleo, &ada]);
    for (device, name) in [(ben, "Ben"), (cleo, "Cleo")] {
        assert_eq!(device.user().unwrap(), ada.find_user(name).unwrap());
    }
}

#[test]
fn a_join_with_another_link_of_the_same_user_goes_on() {
    let (mut stage, folder) = (Stage::new(), tempfile::tempdir().unwrap());
    let ada = stage.ada.clone();
    let [first, second] = [(); 2].map(|()| ada.link(Invitation::WEEK).unwrap().code);
    stage.sync(&[&ada]);
    enrol_only(&mut stage, folder.path(), &first);
    let laptop = join(folder.path(), &second);
    stage.sync(&[&laptop]);
    assert_eq!(laptop.user().unwrap(), ada.user().unwrap());
}
