//! Captures the folders that later versions must be able to use. See `compatibility/README.md`.

use std::{fmt::Write, net::TcpStream, path::Path, process::Command, time::Duration};

use circlestore::{CheckpointRules, Options, SyncStatus, Syncer};
use circlestore_pages::{NativeDisk, PageFile, Settings};
use circlestore_protocol::{
    StoreFormat,
    codec::{decode, encode},
};
use data_encoding::HEXLOWER;
use serde_json::{Map, Value, json};
use tungstenite::Message;

use crate::rig::{Device, Relay, Site, circlestore, eventually};

const SCHEMA: &str = "
    CREATE TABLE item (id TEXT PRIMARY KEY, code TEXT UNIQUE, due TEXT, body);
    CREATE TABLE note (circle TEXT NOT NULL REFERENCES circlestore_circles, id TEXT, body, PRIMARY KEY (circle, id));";
const ITEMS: usize = 400;

/// How many databases a folder has. The second is a staging copy.
pub fn databases(device: &Device) -> usize {
    if device.page_file().exists() {
        let disk = NativeDisk::new(device.page_file());
        let file = PageFile::open(disk, Device::KEY.into(), Settings::default()).unwrap();
        return file.databases().unwrap().len();
    }
    let names = std::fs::read_dir(&device.folder).unwrap();
    let names = names.map(|entry| entry.unwrap().file_name());
    names
        .filter_map(|name| circlestore::database_number(name.to_str()?))
        .count()
}

/// Each audience's digest, by its id.
pub fn digests(device: &Device) -> Value {
    let status = device.status();
    let audiences = status["audiences"].as_object().unwrap().iter();
    Map::from_iter(audiences.map(|(id, it)| (id.clone(), it["digest"].clone()))).into()
}

/// Syncs a step at a time until `is_done`, and adds each message to `record`.
fn sync_on_record(
    device: &circlestore::Device,
    relay: &Relay,
    rules: CheckpointRules,
    record: &mut String,
    mut is_done: impl FnMut(SyncStatus) -> bool,
) {
    let (mut syncer, started) = (Syncer::new(device).unwrap(), std::time::Instant::now());
    syncer.set_checkpoint_rules(rules);
    let connect = |syncer: &mut Syncer| {
        syncer.connected(&relay.url).unwrap();
        syncer.confirm();
        let stream = TcpStream::connect(relay.address).unwrap();
        let (socket, _) = tungstenite::client(&relay.url, stream).unwrap();
        let wait = Some(Duration::from_millis(10));
        socket.get_ref().set_read_timeout(wait).unwrap();
        socket
    };
    let mut socket = connect(&mut syncer);
    eventually("the recorded sync ends", || {
        let now = started.elapsed().as_millis() as u64;
        if let Ok(Message::Binary(bytes)) = socket.read() {
            writeln!(record, "ToDevice {}", HEXLOWER.encode(&bytes)).unwrap();
            syncer.handle(now, vec![decode(&bytes).unwrap()]).unwrap();
        }
        for bytes in syncer.poll(now).unwrap().iter().map(encode) {
            writeln!(record, "ToRelay {}", HEXLOWER.encode(&bytes)).unwrap();
            socket.send(Message::binary(bytes)).unwrap();
        }
        if syncer.standing() == SyncStatus::Reconnect {
            socket = connect(&mut syncer);
        }
        is_done(syncer.standing())
    });
}

fn open(device: &Device) -> circlestore::Device {
    let key = device.page_file().exists().then(|| Device::KEY.into());
    let options = Options {
        key,
        ..Options::default()
    };
    circlestore::Device::open(&device.folder, options).unwrap()
}

#[test]
#[ignore = "it is run once for each release, and writes into the checkout"]
fn capture() {
    let site = Site::new();
    let mut relay = Relay::new(site.path("relay"))
        .with(&["--write-cost-bytes=1048576", "--least-saving-bytes=0"])
        .started();
    let ada = site.store(&relay.url, SCHEMA);
    let (ben, cleo, dee) = (ada.invite("ben"), ada.invite("cleo"), ada.invite("dee"));
    cleo.encrypt();
    let circle = ada.circle("ward", &["ben", "cleo", "dee"]);
    let note = |id: &str| format!("INSERT INTO note VALUES ('{circle}', '{id}', 1.5)");
    let item = |id: &str| format!("INSERT INTO item (id) VALUES ('{id}')");

    // A write of each kind, one that loses, a migration, and a second epoch of the circle.
    ben.sync();
    ada.write(&format!(
        "{}; {}; {}",
        item("taken"),
        note("kept"),
        note("gone")
    ));
    ada.sync();
    ben.write(&item("taken"));
    ben.sync();
    assert_eq!(ada.change(&["circle", "remove", "ward", "dee"]), "applied");
    ada.write(
        "UPDATE note SET body = x'00ff' WHERE id = 'kept'; DELETE FROM note WHERE id = 'gone'",
    );
    let migration = site.file("migration.sql", "CREATE INDEX item_by_due ON item (due)");
    assert_eq!(ada.change(&["migrate", &migration]), "applied");
    let (link, paper_key) = (
        ada.field(&["link"], "code"),
        ada.field(&["paper-key"], "code"),
    );
    ben.sync();
    cleo.sync();

    // Ben and Cleo miss these, and the checkpoint of them.
    for batch in 0..20 {
        ada.write(&format!(
            "WITH RECURSIVE n(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM n WHERE n < {})
             INSERT INTO item SELECT uuid7(), '{batch}-' || n, datetime(1800000000 + 977 * n, 'unixepoch'), n FROM n",
            ITEMS / 20
        ));
    }
    ada.sync();
    let (mut record, is_current) = (String::new(), |status| status == SyncStatus::Current);
    let keeping = CheckpointRules {
        keeper: true,
        first_weight: 10,
        delta_weight: 10,
        spread_ms: 1,
        slice_records: 50,
        ..CheckpointRules::default()
    };
    sync_on_record(&open(&ada), &relay, keeping, &mut String::new(), is_current);

    let tablet = site.path("tablet");
    let options = Options {
        expect: circlestore::ExpectedCode::Link,
        ..Options::default()
    };
    let joining = circlestore::Device::prepare_join(&tablet, &link.parse().unwrap(), options);
    let replaying = CheckpointRules {
        load: false,
        ..CheckpointRules::default()
    };
    sync_on_record(
        &joining.unwrap(),
        &relay,
        replaying,
        &mut record,
        is_current,
    );
    ada.sync();

    let staging = CheckpointRules {
        in_place_rows: 0,
        ..CheckpointRules::default()
    };
    sync_on_record(&open(&dee), &relay, staging, &mut record, is_current);
    for device in [&ben, &cleo] {
        let mut steps_in_the_copy = 0;
        sync_on_record(&open(device), &relay, staging, &mut record, |status| {
            assert_ne!(status, SyncStatus::Current, "it had no staging copy");
            steps_in_the_copy += databases(device) - 1;
            steps_in_the_copy == 12
        });
        assert_eq!((databases(device), device.count("item")), (2, 1));
    }
    let copy = ben.folder.join(circlestore::database_name(1));
    assert!(copy.metadata().unwrap().len() > 0, "the copy was not made");

    let (mut pending, mut all_digests) = (Map::new(), Map::new());
    for (name, device) in [("ada", &ada), ("ben", &ben), ("cleo", &cleo)] {
        let both = format!("{name} in both");
        let spanning = format!("{}; {}", item(&both), note(&both));
        let mut ids = Vec::from([item(name), note(name), spanning].map(|sql| device.write(&sql)));
        if name == "ada" {
            ids.push(ada.field(&["circle", "add", "ward", "dee"], "id"));
        }
        pending.insert(name.into(), ids.into());
        all_digests.insert(name.into(), digests(device));
    }
    let mut backup = circlestore(&["backup", "--data"]);
    let backup = backup.args([site.path("relay"), site.path("backup")]);
    assert!(backup.status().unwrap().success());
    relay.kill();

    let lost_at = ada
        .rows("SELECT position FROM circlestore_conflicts")
        .concat();
    let facts = json!({
        "link": link, "paper_key": paper_key, "circle": circle, "names": ["ada", "ben", "cleo", "dee", "ward"],
        "items": ITEMS + 1, "lost_at": lost_at.parse::<u64>().unwrap(), "pending": pending, "digests": all_digests,
    });
    site.file("facts.json", facts.to_string());
    site.file("sessions.txt", record);
    let folder = format!("../../compatibility/version-{}", StoreFormat::NEWEST);
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join(folder);
    std::fs::create_dir(&folder).expect("a released version's fixtures never change");
    let kept = "./facts.json ./sessions.txt ./ada ./ben ./cleo ./cleo.own-key ./relay ./backup";
    let mut tar = Command::new("tar");
    tar.arg("-czf").arg(folder.join("folders.tar.gz"));
    tar.args(["--owner=0", "--group=0", "--exclude=*-shm", "-C"]);
    let packed = tar.arg(site.path("")).args(kept.split(' ')).status();
    assert!(packed.unwrap().success());
}
