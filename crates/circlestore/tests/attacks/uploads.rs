//! A large write gets through any link that carries something.

use circlestore::{Audience, Device, FileReference, Invitation, Value, WriteId};
use circlestore_protocol::{
    UploadId,
    codec::encode,
    limits,
    message::{Refusal, ToDevice, ToRelay},
};

use crate::{
    backups::outcome,
    recovery::with_code,
    stage::{Stage, column, run},
};

const BYTES: usize = 600_000;

/// It has a part for the store and one for a circle.
fn large_write(stage: &mut Stage) -> WriteId {
    let ada = stage.ada.clone();
    let circle = stage.circle(&ada, &[]);
    let sql =
        "INSERT INTO note (audience, body) VALUES ('store', randomblob(?1)), (?2, randomblob(?1))";
    let values = [(BYTES as i64 / 2).into(), circle.to_string().into()];
    ada.execute(sql, &values).unwrap().write.unwrap()
}

fn bytes_of_pieces(messages: &[ToRelay]) -> usize {
    let bytes = |it: &ToRelay| match it {
        ToRelay::Piece { bytes, .. } => bytes.len(),
        _ => 0,
    };
    messages.iter().map(bytes).sum()
}

fn is_pending(device: &Device, write: WriteId) -> bool {
    outcome(device, write) == "pending"
}

#[test]
fn an_upload_goes_on_where_it_was_although_no_process_lives_to_send_it_whole() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let write = large_write(&mut stage);
    let note = (ada.execute("INSERT INTO notice VALUES ('later', '')", &[])).unwrap();
    let mut connections = 0;
    while is_pending(&ada, write) {
        connections += 1;
        assert!(connections < 20);
        // The link carries 150 kB, and then nothing.
        let mut carried = 0;
        stage.crash_after(&ada, 30, |_, messages| {
            messages.retain(|it| {
                carried += bytes_of_pieces(std::slice::from_ref(it));
                carried < 150_000
            })
        });
    }
    assert!(connections > 4, "{connections}");
    stage.sync(&[&ada, &ben]);
    let outcomes = [write, note.write.unwrap()].map(|it| outcome(&ada, it));
    assert_eq!(outcomes, ["applied"; 2]);
    let length = column(&ben, "SELECT length(body) FROM note");
    assert_eq!(length, [Value::from(BYTES as i64 / 2)]);
}

#[test]
fn a_write_that_the_relay_has_refused_is_not_uploaded_again() {
    let mut stage = Stage::new();
    let (ada, write) = (stage.ada.clone(), large_write(&mut stage));
    let (mut sent, mut is_first) = (0, true);
    // The first try names the wrong entry before it.
    let spoil_once = |_: &mut Stage, messages: &mut Vec<ToRelay>| {
        sent += bytes_of_pieces(messages);
        for message in messages {
            if let ToRelay::SubmitUploaded { write, .. } = message
                && std::mem::take(&mut is_first)
            {
                write.submission.entry.stamp.previous = WriteId([7; 8]);
            }
        }
    };
    let refusals = std::rc::Rc::new(std::cell::RefCell::new(Vec::<Refusal>::new()));
    let heard = refusals.clone();
    stage.lie = Box::new(move |message| {
        if let ToDevice::Refused { refusal, .. } = message {
            heard.borrow_mut().push(*refusal);
        }
    });
    stage.sync_with(&ada, spoil_once).unwrap();
    assert_eq!(refusals.borrow().len(), 1);
    assert_eq!(outcome(&ada, write), "applied");
    assert!(sent < BYTES * 3 / 2, "{sent}");
}

#[test]
fn a_relay_hangs_up_on_a_bad_upload_and_takes_the_good_one_afterwards() {
    let spoilers: [fn(&mut ToRelay); 4] = [
        |it| {
            if let ToRelay::Piece { bytes, .. } = it {
                *bytes = vec![0; bytes.len()].into();
            }
        },
        |it| {
            if let ToRelay::Piece { offset, .. } = it {
                *offset += 1;
            }
        },
        |it| {
            if let ToRelay::Piece { upload, .. } = it {
                let length = u32::MAX;
                *upload = UploadId { length, ..*upload };
            }
        },
        |it| {
            if let ToRelay::SubmitUploaded { write, .. } = it {
                write.lengths[0] = u32::MAX;
            }
        },
    ];
    for spoil in spoilers {
        let mut stage = Stage::new();
        let (ada, write) = (stage.ada.clone(), large_write(&mut stage));
        let ended = stage.sync_with(&ada, |_, messages| messages.iter_mut().for_each(spoil));
        assert!(ended.is_err() && is_pending(&ada, write));
        stage.sync(&[&ada]);
        assert_eq!(outcome(&ada, write), "applied");
    }
}

#[test]
fn a_full_write_with_many_keys_in_every_circle_that_it_may_touch_is_saved() {
    let mut stage = Stage::with_schema(
        "CREATE TABLE line (circle TEXT NOT NULL REFERENCES circlestore_circles, id INTEGER NOT NULL, code TEXT,
           body TEXT, PRIMARY KEY (circle, id), UNIQUE (circle, code))",
    );
    let ada = stage.ada.clone();
    (0..limits::PARTS).for_each(|_| _ = ada.create_circle("Team").unwrap());
    stage.sync(&[&ada]);
    let write = |length: i64| {
        let sql = "WITH RECURSIVE n (i) AS (SELECT 200 UNION ALL SELECT i + 1 FROM n LIMIT 32) INSERT INTO line
                   SELECT circle.id, i, 'k' || i, printf('%.*c', ?, 'x') FROM n, circlestore_circles AS circle";
        ada.execute(sql, &[length.into()]).ok()?.write
    };
    let largest = (230..245).rev().find_map(write).unwrap();
    stage.sync(&[&ada]);
    assert_eq!(outcome(&ada, largest), "applied");
}

#[test]
fn no_message_of_a_link_or_its_join_grows_with_the_users_circles() {
    let mut stage = Stage::new();
    let ada = stage.ada.clone();
    (0..400).for_each(|_| _ = ada.create_circle("Team").unwrap());
    stage.sync(&[&ada]);
    let phone = with_code(&ada.link(Invitation::WEEK).unwrap().code);
    for device in [&ada, &phone] {
        let are_small = |_: &mut Stage, sent: &mut Vec<ToRelay>| {
            assert!(sent.iter().all(|it| encode(it).len() < 20_000));
        };
        stage.sync_with(device, are_small).unwrap();
    }
    let ready = column(
        &phone,
        "SELECT count(*) FROM circlestore_circles WHERE name = 'Team'",
    );
    assert_eq!(ready, [Value::from(400)]);
}

const PHOTOS: &str = "CREATE TABLE photo (
    audience TEXT NOT NULL REFERENCES circlestore_audiences, id, files, PRIMARY KEY (audience, id))";

/// Ada and Ben have a circle with one row, which names so many files. Cleo is outside it.
fn team_with_files(count: usize) -> (Stage, [Device; 2], Audience, Vec<FileReference>) {
    let mut stage = Stage::with_schema(PHOTOS);
    let (ada, ben, cleo) = (stage.ada.clone(), stage.hire("Ben"), stage.hire("Cleo"));
    let team = stage.circle(&ada, &[&ben]);
    let files = Vec::from_iter((0..count).map(|_| ada.put_file(&b"photo"[..]).unwrap()));
    let text = String::from_iter(files.iter().map(ToString::to_string));
    run(
        &ada,
        &format!("INSERT INTO photo VALUES ('{team}', 1, '{text}')"),
    );
    stage.sync(&[&ada, &ben, &cleo]);
    (stage, [ben, cleo], team.into(), files)
}

fn count_fetched(stage: &mut Stage, reader: &Device, files: &[FileReference]) -> usize {
    let fetches = Vec::from_iter(files.iter().map(|it| reader.fetch_file(it, ..).unwrap()));
    stage.sync(&[reader]);
    let missing = fetches.into_iter().map(|mut it| it.missing_bytes());
    missing.filter(|it| matches!(it, Ok(0))).count()
}

#[test]
fn a_large_move_shares_all_its_files_although_its_link_keeps_breaking_and_its_device_never_hears_a_verdict()
 {
    let (mut stage, [ben, cleo], team, files) = team_with_files(1000);
    (ben.move_row("photo", &[1.into()], team, Audience::Store)).unwrap();
    for connection in 0.. {
        assert!(connection < 40);
        // The link carries 100 kB, and nothing after the write.
        let (mut carried, mut is_sent) = (0, false);
        stage.crash_after(&ben, 30, |_, messages| {
            messages.retain(|it| {
                carried += encode(it).len();
                let passes = carried < 100_000 && !is_sent;
                is_sent |= passes && matches!(it, ToRelay::SubmitUploaded { .. });
                passes
            })
        });
        if is_sent {
            break;
        }
    }
    assert_eq!(count_fetched(&mut stage, &cleo, &files), 1000);
}

/// See `journal/bugs/files-21-a-write-that-loses-at-once-shares-its-files.md`.
#[test]
#[should_panic(expected = "the file is shared")]
fn a_write_that_another_overtakes_on_its_way_to_the_relay_shares_no_file() {
    let (mut stage, [ben, cleo], _, files) = team_with_files(1);
    let insert = |text| format!("INSERT INTO photo VALUES ('store', 1, '{text}')");
    let copy = ben.execute(&insert(files[0].to_string()), &[]).unwrap();
    let mut rival = Some(cleo.clone());
    let overtake = |stage: &mut Stage, messages: &mut Vec<ToRelay>| {
        let is_sent = messages
            .iter()
            .any(|it| matches!(it, ToRelay::Submit { .. }));
        if let Some(cleo) = rival.take_if(|_| is_sent) {
            run(&cleo, &insert("first".into()));
            stage.sync(&[&cleo]);
        }
    };
    stage.sync_with(&ben, overtake).unwrap();
    assert_eq!(outcome(&ben, copy.write.unwrap()), "lost DuplicateKey");
    assert_eq!(
        count_fetched(&mut stage, &cleo, &files),
        0,
        "the file is shared"
    );
}
