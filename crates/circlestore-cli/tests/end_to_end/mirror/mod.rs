//! `relay --mirror`, with a folder. `s3` runs the same stories on a real S3 server.

mod s3;
mod stories;

use std::{fs, path::Path};

use crate::rig::mirrors::Mirror;
use crate::{
    NOTES, item,
    rig::{Ran, Relay, Site, circlestore, eventually, get, metric},
};

fn in_a_folder(site: &Site) -> Mirror {
    Mirror {
        place: site.path("mirror").to_str().unwrap().into(),
        environment: Vec::new(),
        files: site.path("mirror"),
    }
}

fn text(path: &Path) -> &str {
    path.to_str().unwrap()
}

#[test]
fn an_empty_or_old_disk_heals() {
    let site = Site::new();
    stories::an_empty_or_old_disk_heals(&site, &in_a_folder(&site));
}

#[test]
fn kills_and_lost_disks_under_load_lose_nothing() {
    let site = Site::new();
    stories::kills_and_lost_disks_under_load_lose_nothing(&site, &in_a_folder(&site));
}

#[test]
fn a_second_relay_stops_the_first() {
    let site = Site::new();
    stories::a_second_relay_stops_the_first(&site, &in_a_folder(&site));
}

#[test]
fn a_trimmed_store_has_a_small_mirror() {
    let site = Site::new();
    stories::a_trimmed_store_has_a_small_mirror(&site, &in_a_folder(&site));
}

#[test]
fn writes_stay_pending_while_the_mirror_is_unmounted() {
    let site = Site::new();
    let (mirror, away) = (in_a_folder(&site), site.path("away"));
    let mut relay = mirror.relay(&site, "relay").started();
    let ada = site.store(&relay.url, NOTES);
    fs::rename(&mirror.files, &away).unwrap();
    let write = ada.write(&item("waits"));
    assert!(!ada.run(&["sync", "--timeout", "3"]).status.success());
    assert_eq!(ada.outcome(&write), "pending");
    eventually("it is not ready", || {
        get(relay.address, "/readyz").contains(" 503 ")
    });
    assert!(metric(relay.address, "mirror_failures_total") > 0);
    relay
        .process
        .as_mut()
        .unwrap()
        .await_text("its files are gone");

    relay.process.as_ref().unwrap().suspend();
    let _ = fs::remove_dir_all(&mirror.files);
    fs::rename(&away, &mirror.files).unwrap();
    relay
        .process
        .as_ref()
        .unwrap()
        .signal(rustix::process::Signal::CONT);
    eventually("it is ready", || {
        get(relay.address, "/readyz").contains(" 200 ")
    });
    ada.sync();
    assert_eq!(ada.outcome(&write), "applied");
    stories::lose_the_disk(&mut relay);
    assert_eq!(ada.invite("ben").rows("SELECT id FROM item"), ["waits"]);
}

#[test]
fn after_healing_from_a_mirror_that_lagged_a_relay_takes_no_write() {
    let site = Site::new();
    let mut relay = in_a_folder(&site)
        .relay(&site, "relay")
        .with(&["--mirror-lag", "1000"])
        .started();
    let ada = site.store(&relay.url, NOTES);
    let ben = ada.invite("ben");
    ada.write(&item("first"));
    ada.sync();
    relay.kill();
    relay.start();
    let write = ben.write(&item("second"));
    ben.sync();
    assert_eq!(ben.outcome(&write), "applied");

    // This waits for the mirror, and so do the writes before it. The relay cannot know that.
    ben.circle("Ward", &[]);
    stories::lose_the_disk(&mut relay);
    let write = ben.write(&item("third"));
    ben.run(&["sync", "--timeout", "3"]);
    assert_eq!(ben.outcome(&write), "pending");
}

#[test]
fn a_folder_keeps_its_mirror_until_it_is_told_to_leave_it() {
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, NOTES);
    let (backup, data, second) = (site.path("backup"), relay.data.clone(), site.path("second"));
    let run = |words: &[&str]| Ran::of(circlestore(words).arg("--json"));
    relay.stop();
    relay.flags = vec!["--mirror".into(), in_a_folder(&site).place];
    relay.start();
    run(&["backup", text(&backup), "--data", text(&data)]).ok();
    ada.write(&item("after the backup"));
    ada.sync();
    relay.stop();

    let restored = run(&["restore", text(&backup), "--data", text(&data)]);
    assert_eq!(restored.error(), "FolderMirrored");
    let reversed = run(&["backup", text(&data), "--data", text(&backup)]);
    assert_eq!(reversed.error(), "FolderMirrored");
    let mut from_backup = in_a_folder(&site).relay(&site, "restored");
    run(&["restore", text(&backup), "--data", text(&from_backup.data)]).ok();
    assert_eq!(from_backup.try_start(), Err("MirrorMismatch".into()));

    let id = restored.json()["message"]
        .as_str()
        .unwrap()
        .rsplit(' ')
        .next()
        .unwrap()
        .to_owned();
    for (flags, outcome) in [
        (&[][..], Err("FolderMirrored")),
        (&["--leave-mirror", "0123"], Err("FolderMirrored")),
        (&["--mirror", text(&second)], Err("MirrorMismatch")),
        (&["--mirror", text(&second), "--leave-mirror", &id], Ok(())),
    ] {
        relay.flags = flags.iter().map(|flag| flag.to_string()).collect();
        assert_eq!(
            relay.try_start(),
            outcome.map_err(String::from),
            "{flags:?}"
        );
    }
    stories::lose_the_disk(&mut relay);
    assert_eq!(
        ada.invite("ben").rows("SELECT id FROM item"),
        ["after the backup"]
    );
}

#[test]
fn a_place_that_cannot_be_a_mirror_is_refused_by_name() {
    let site = Site::new();
    let (inside, file, fine) = (
        site.path("relay/mirror"),
        site.file("file", ""),
        site.path("mirror"),
    );
    for (flags, error) in [
        (&["--mirror", text(&inside)][..], "BadMirror"),
        (&["--mirror", text(&site.path("relay"))], "BadMirror"),
        (&["--mirror", "gs://bucket/prefix"], "BadMirror"),
        (&["--mirror", "s3:bucket"], "BadMirror"),
        (&["--mirror", ""], "BadMirror"),
        (&["--mirror", &file], "MirrorUnavailable"),
        (
            &["--mirror", text(&fine), "--mirror-lag", "1001"],
            "BadMirror",
        ),
        (
            &["--mirror", text(&fine), "--mirror-lag", "soon"],
            "BadUsage",
        ),
        (&["--mirror-lag", "100"], "BadUsage"),
    ] {
        let mut relay = Relay::new(site.path("relay")).with(flags);
        assert_eq!(relay.try_start(), Err(error.into()), "{flags:?}");
    }
}

#[test]
fn a_url_is_not_taken_for_a_folder() {
    let site = Site::new();
    let url = "s3://bucket/prefix";
    for words in [
        &["backup", url, "--data", "relay"][..],
        &["backup", "backup", "--data", url],
        &["restore", url, "--data", "relay"],
        &["restore", "backup", "--data", url],
        &[
            "move",
            url,
            "--etcd",
            "127.0.0.1:1",
            "--postgres",
            "host=127.0.0.1",
        ],
        &["relay", "--listen", "127.0.0.1:0", "--data", url],
    ] {
        let ran = Ran::of(circlestore(words).arg("--json").current_dir(site.path("")));
        assert_eq!(ran.error(), "BadUsage");
        assert!(ran.stdout.contains("is a URL"), "{ran:#?}");
    }
    assert_eq!(fs::read_dir(site.path("")).unwrap().count(), 0);
}
