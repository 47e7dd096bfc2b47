//! `golden.txt` holds one of each message and change: its type, its variant and its bytes.
//!
//! A line never changes, since deployed devices and stored logs depend on it. A new variant gets a
//! new line at the end, which `UPDATE_GOLDEN=1` appends. `compatibility/reader` verifies them all.

use circlestore_protocol::{codec::*, message::*, *};
use data_encoding::HEXLOWER;
use serde::{Serialize, de::DeserializeOwned};

use crate::log::*;

fn line<T: Serialize + DeserializeOwned + PartialEq + std::fmt::Debug>(value: T) -> String {
    let bytes = encode(&value);
    assert_eq!(decode::<T>(&bytes).as_ref(), Ok(&value));
    assert!((0..bytes.len()).all(|length| decode::<T>(&bytes[..length]).is_err()));
    assert!(decode::<T>(&[&bytes[..], &[0]].concat()).is_err());
    let name: String = format!("{value:?}")
        .chars()
        .take_while(char::is_ascii_alphabetic)
        .collect();
    let kind = std::any::type_name::<T>().rsplit("::").next().unwrap();
    format!("{kind} {name} {}\n", HEXLOWER.encode(&bytes))
}

fn vectors() -> String {
    let (mut log, [bob, cy, dee], circle) = Log::with_circle();
    let (audience, epoch) = (circle.into(), Epoch(0));
    let write = log.write(bob, &[STORE, audience]);
    log.link(cy);
    log.change(cy, Intent::AskKey { audience, epoch }).unwrap();
    log.change(
        bob,
        Intent::Rewrap {
            audience,
            epoch,
            devices: vec![log.id(cy)],
        },
    )
    .unwrap();
    log.change(bob, log.remove(circle, cy)).unwrap();
    log.change(bob, open(circle)).unwrap();
    let lone = [STORE, audience].map(|audience| line(log.write(bob, &[audience])));
    log.change(ADA, log.revoke(dee)).unwrap();
    log.change(
        ADA,
        Intent::Keeper {
            user: log.user(bob),
            trusted: true,
        },
    )
    .unwrap();

    let snapshots = [STORE, audience].map(|audience| {
        let terms = log.terms(audience, log.head());
        log.change(
            if audience == STORE { ADA } else { bob },
            Intent::Snapshot { audience, terms },
        )
        .unwrap();
        log.archive.copy(audience).unwrap()
    });

    let (store, position, stamp) = (log.rosters.id(), Position(300), write.stamp);
    let (mark, receipt) = (
        Mark {
            position,
            link: [1; 8],
        },
        EntryReceipt { stamp, position },
    );
    let signature =
        log.parties[bob]
            .identity
            .sign(Hello::proof(store, "wss://relay.example", &[2; 16]));
    let hello = Hello {
        store,
        relay: "wss://relay.example".into(),
        keys: log.keys(bob),
        signature,
        roster: mark,
        data: Mark::default(),
        rosters_only: true,
        terms: None,
        own_after: None,
        woke_to_send: false,
        circles: Some(log.rosters.claims_of(log.user(bob))),
        versions: Versions {
            wire: 5,
            store: StoreFormat::FIRST,
        },
    };
    let shown = |audience| {
        vec![PositionedEntry {
            position,
            entry: write.showing(|it| it == audience),
        }]
    };
    let Submission { entry, wraps } = log.entries[0].clone();
    let refused = |refusal| ToDevice::Refused {
        attempt: 3,
        id: stamp.id,
        refusal,
        at: position,
    };

    let to_relay = [
        ToRelay::Hello(hello.into()),
        ToRelay::Enrol {
            store,
            token: Some("token".into()),
            submission: log.entries[0].clone(),
        },
        ToRelay::Submit {
            folded: None,
            attempt: 3,
            queued: false,
            submission: Submission {
                entry: write.clone(),
                wraps: Vec::new(),
            },
        },
        ToRelay::Fetch {
            circle,
            after: position,
        },
        ToRelay::AskReservation,
        ToRelay::Ping(4),
        ToRelay::Rest(position),
        ToRelay::Acknowledge {
            probe: 70_000,
            busy_ms: 12,
        },
    ];
    let to_device = [
        ToDevice::Challenge {
            version: 5,
            nonce: [2; 16],
            unix_ms: 9,
        },
        ToDevice::Rosters {
            entries: vec![PositionedEntry { position, entry }],
            wraps,
            stamps: Default::default(),
        },
        ToDevice::Snapshots(snapshots.into()),
        ToDevice::SnapshotBytes(vec![7; 3].into()),
        ToDevice::SnapshotsDue(vec![(
            STORE,
            SnapshotTerms {
                horizon: position,
                forgets: vec![write.author],
            },
        )]),
        ToDevice::Bye(CloseReason::NameCircles),
        ToDevice::Own(vec![receipt]),
        ToDevice::Welcome {
            head: mark,
            heartbeat_ms: 750,
            retention_s: 604_800,
        },
        ToDevice::Private(shown(audience)),
        ToDevice::Block(Block {
            after: Position(1),
            through: mark,
            entries: shown(STORE),
        }),
        ToDevice::Saved(receipt),
        refused(Denial::from(Rejection::InviteEnded).into()),
        refused(Denial::Invalid.into()),
        refused(Refusal::Busy { retry_ms: 25 }),
        refused(Refusal::MayNotCreate),
        refused(Refusal::SequenceTaken(
            write
                .clone()
                .trust(store, Identity::from_seed([0; 32]).keys())
                .sequence_proof()
                .unwrap(),
        )),
        ToDevice::History(CircleHistory {
            circle,
            after: Position(1),
            through: position,
            entries: shown(audience),
            is_continued: false,
        }),
        ToDevice::Reservation { retry_ms: 0 },
        ToDevice::Pong {
            token: 4,
            head: position,
            unix_ms: 5,
        },
        ToDevice::Bye(CloseReason::Unavailable),
        ToDevice::OwnProofs(Vec::from_iter(write.prove_sequence(store))),
        ToDevice::Probe(70_000),
        ToDevice::Fragment(Fragment {
            is_first: true,
            is_last: false,
            bytes: vec![1, 2, 3].into(),
        }),
        ToDevice::Behind,
    ];
    let code = Code {
        kind: CodeKind::Link,
        store,
        seed: [5; 32],
        relays: vec!["wss://relay.example".into()],
        known: Default::default(),
    };
    let messages = to_relay
        .map(line)
        .into_iter()
        .chain(to_device.map(line))
        .chain(lone);
    let seed = |party: &Party| format!("Seed Secret {}\n", HEXLOWER.encode(party.identity.seed()));
    messages
        .chain(log.parties.iter().map(seed))
        .chain(log.entries.into_iter().map(line))
        .chain([format!("Code Link {code}\n")])
        .collect()
}

fn checkpoint_vectors() -> String {
    let (circle, after, through) = (CircleId([1; 12]), Position(2), Position(300));
    let (audience, chunk) = (circle.into(), Chunk::of(b"sealed"));
    let (hash, runs) = (chunk.hash, vec![vec![chunk]]);
    let manifest = Manifest {
        from: Some(after),
        through,
        length: 7,
        level: 1,
        reference_history_after: Position(1),
        runs,
    };
    let terms = OfferTerms {
        length: 7,
        reference_history_after: after,
        refused: vec![through],
        only_trim_point: true,
        last_resort: true,
    };
    let offer = Offer {
        audience,
        load_plan: Vec::new(),
        vouch: None,
        ask_again_at: Some(through),
        through: Mark::default(),
        chain: Hash::default(),
        numbers: Hash::default(),
        tail_bytes: 5,
        trimmed: after,
        horizon: through,
    };
    let kinds = [
        WriteKind::Withdrawn,
        WriteKind::Pin,
        WriteKind::Manifest(manifest.into()),
        WriteKind::Vouch(
            Vouch {
                manifest: through,
                entry: hash,
            }
            .into(),
        ),
    ];
    let to_relay = [
        ToRelay::Survey { audience, terms },
        ToRelay::FetchBetween {
            circle,
            after,
            through,
        },
        ToRelay::PutChunk("sealed".into()),
        ToRelay::GetChunk { audience, hash },
    ];
    let to_device = [
        ToDevice::Offer(offer.into()),
        ToDevice::Trimmed(circle),
        ToDevice::ChunkKept { hash, kept: true },
        ToDevice::Chunk {
            hash,
            bytes: Some("sealed".into()),
        },
    ];
    let audit = [
        line(ToRelay::Audit {
            trail: Trail::Writes(audience),
            after,
            through,
        }),
        line(ToRelay::Audit {
            trail: Trail::Roster(audience),
            after,
            through,
        }),
        line(ToDevice::Audit(AuditPage {
            after,
            through,
            entries: Vec::new(),
        })),
    ];
    [kinds.map(line), to_relay.map(line), to_device.map(line)]
        .concat()
        .concat()
        + &audit.concat()
        + &line(WriteKind::AskFullCheckpoint)
}

/// The variants that none of the other vectors happens to hold.
fn remaining_vectors() -> String {
    let roles = [Role::Manager, Role::Admin, Role::ReadOnly].map(line);
    let others = [
        line(ToDevice::Wait),
        line(Refusal::Trimmed(Position(300))),
        line(Rejection::TooManyDevices),
    ];
    let outside_sessions = [
        line(ToDevice::Resting {
            heartbeat_ms: 240_000,
        }),
        line(ToDevice::AccessEnded),
        line(ToDevice::ChunkCache("https://cache.example".into())),
    ];
    [roles, others, outside_sessions].concat().concat()
        + &line(ToDevice::Again)
        + &line(CloseReason::WrongRelay)
}

/// What version 6 added.
fn vectors_of_version_6() -> String {
    let (mut log, [bob, ..], circle) = Log::with_circle();
    let raise = Intent::Set(Setting::Format(StoreFormat::SIX));
    let key = log.parties[bob]
        .keyring
        .get(circle.into(), Epoch(0))
        .unwrap()
        .clone();
    log.change(ADA, raise).unwrap();
    let name = key.seal_name(StoreFormat::SIX, "Ward", &mut log.rng);
    let code = Code {
        kind: CodeKind::PaperKey,
        store: log.rosters.id(),
        seed: [5; 32],
        relays: vec!["wss://relay.example".into()],
        known: Default::default(),
    };
    [
        line(Refusal::RelaysOutdated),
        line(Refusal::Restored),
        line(Refusal::UnreadMigration(Position(9))),
        line(Refusal::StoreSuspended),
        line(Refusal::StoreFull),
        line(CloseReason::Stopping),
        line(log.write(bob, &[circle.into()])),
        line(name),
        format!("Code PaperKey {code}\n"),
        line(WriteKind::RejectionNotice),
        line(WriteKind::Handover),
        line(ToDevice::EarlierRestart(WriteId([7; 8]))),
    ]
    .concat()
}

/// What a log that has lost its end needs.
fn vectors_of_recovery() -> String {
    let (log, [bob, ..], circle) = Log::with_circle();
    let (device, position) = (log.keys(bob).id(), Position(300));
    let (audience, head) = (
        Audience::from(circle),
        log.rosters.chain(STORE).unwrap().head(),
    );
    let terms = LogTerms(vec![Term {
        id: [3; 8],
        first: Position(1),
    }]);
    let stamp = ChangeStamp {
        previous: Position(2),
        mac: [4; 8],
    };
    let entry = log.entries[1].entry.clone();
    let lost = StampedChange {
        position,
        entry,
        stamp,
    };
    let copy = CopyReport {
        last: position,
        head,
        needs: Position(7),
        own: vec![position],
    };
    let report = Report {
        terms: terms.clone(),
        roster: Mark {
            position,
            link: [1; 8],
        },
        data: Position(7),
        audiences: vec![AudienceReport {
            audience,
            roster: head,
            roster_last: position,
            copy: Some(copy),
        }],
        changes: vec![lost.clone()],
        doubts: vec![Doubt {
            terms: terms.clone(),
            lost: lost.clone(),
        }],
        states: vec![SourceState {
            audience,
            chain: Chain::default(),
            numbers: [(position, SequenceNumbers::default())]
                .into_iter()
                .collect(),
        }],
        choice: Some(Choice::Circle {
            circle,
            from: Some(device),
        }),
        wants_all: true,
    };
    let resume = RecoveryChange::Resume(Resume {
        cut: position,
        head,
        source: Some(device),
        nonce: [7; 8],
    });
    let to_sign = RosterChange {
        audience,
        seen: head,
        store_seen: position,
        first_keys: Vec::new(),
        change: Change::Recovery(resume),
        returned: None,
    };
    let waits = [
        Wait::Admin {
            reported: 2,
            source: Some((device, position)),
            furthest: None,
        },
        Wait::Reports(vec![device]),
        Wait::Source(None),
        Wait::Choice(device),
        Wait::Checkpoint(device),
        Wait::Vouch(device),
        Wait::Confirmation {
            lost: lost.name(),
            shown_by: device,
        },
    ];
    let standing = Standing {
        store: StoreStanding::Unproven,
        shared: position,
        intact: Position(2),
        cut: Position(7),
        wanted: vec![(audience, position)],
        to_sign: vec![to_sign],
        unmet: Some(Unmet::NotASource),
        waiting: waits.map(|it| (audience, it)).into(),
        retry_ms: 2000,
    };
    [
        line(ToRelay::Report(report.into())),
        line(ToDevice::Parted),
        line(ToDevice::Standing(standing.into())),
        line(RecoveryChange::Confirm { lost: lost.name() }),
        line(Stamps {
            terms: Some(terms),
            changes: vec![stamp],
        }),
    ]
    .concat()
}

fn vectors_of_uploads() -> String {
    let bytes = bytes::Bytes::from_static(b"sealed");
    let upload = circlestore_protocol::UploadId::of(&bytes);
    let write = circlestore_protocol::UploadedWrite {
        upload,
        lengths: vec![2, 4],
        submission: Log::new().entries[0].clone(),
    };
    [
        line(ToRelay::Piece {
            upload,
            offset: 0,
            bytes,
        }),
        line(ToDevice::Received { upload, bytes: 6 }),
        line(ToRelay::SubmitUploaded {
            attempt: 3,
            queued: false,
            folded: None,
            write,
        }),
    ]
    .concat()
}

fn vectors_of_shortcuts() -> String {
    let gap = circlestore_protocol::CircleGap {
        circle: Default::default(),
        after: Position(2),
        length: 1,
    };
    let (gaps, through) = (vec![gap], Position(300));
    line(ToRelay::SurveyGaps { gaps, through }) + &line(ToDevice::Shortcut(None))
}

fn vectors_of_files() -> String {
    use circlestore_protocol::file::*;

    let key = AudienceKey::from_slice(&[7; 32]).unwrap();
    let chunk = Chunk::of(&seal_chunk(&key, 1, b"photo")).hash;
    let reference = FileReference::new(Default::default(), &chunk.0, 5, key).unwrap();
    assert_eq!(
        reference.to_string(),
        "csfile1_AAAAAAAAAADoxx2SYnPQ1TwQMUmf-GsSGH9Z9Vk6CFDZPZpSg5PfqQUAAAAHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBwcHBzPrMTCh"
    );
    let (file, bytes) = (reference.id(), || b"sealed"[..].into());
    let (claims, chunks) = (Claims::Added, vec![short_hash(chunk)]);
    let requests = [
        FileRequest::Check(vec![FileCheck {
            file,
            claims: vec![STORE],
            purpose: CheckPurpose::ReadBack,
        }]),
        FileRequest::Piece {
            bytes: bytes(),
            ends: Some(file),
        },
        FileRequest::Get(file, chunk),
        FileRequest::Announce(Default::default(), vec![(file, STORE)]),
    ];
    let replies = [
        FileReply::Checked(Ok(vec![CheckedFile {
            claims,
            chunks,
            is_claimed: true,
            audiences: vec![STORE],
        }])),
        FileReply::Received,
        FileReply::Kept(Err(Refusal::StoreFull)),
        FileReply::Chunk(Ok((bytes(), vec![STORE]))),
        FileReply::Chunk(Err(NoChunk::Gone)),
    ];
    requests.map(ToRelay::File).map(line).concat() + &replies.map(ToDevice::File).map(line).concat()
}

#[test]
fn every_message_and_change_is_encoded_signed_and_sealed_as_it_always_was() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/protocol/golden.txt");
    let founding = Log::with_circle().0.entries[0].entry.clone();
    let now = vectors()
        + &checkpoint_vectors()
        + &remaining_vectors()
        + &vectors_of_version_6()
        + &vectors_of_recovery()
        + &vectors_of_uploads()
        + &vectors_of_shortcuts()
        + &line(ToDevice::Kept(vec![KeptWrites {
            audience: STORE,
            gaps: vec![(Position(9), Position(300))],
        }]))
        + &line(ToRelay::OutboxWaits)
        + &line(ToRelay::AskCircleReservation(Default::default()))
        + &vectors_of_files()
        + &line(ToDevice::OwnWrites(
            Default::default(),
            vec![circlestore_protocol::message::ListedWrite {
                id: circlestore_protocol::WriteId([3; 8]),
                number: 300,
                audiences: vec![STORE],
            }],
        ))
        + &line(ToRelay::ReturnFounding {
            token: Some("sesame".into()),
            founding: Box::new(circlestore_protocol::ReturnedFounding {
                signature: founding.signature,
                entry: founding,
                term: Some([7; 8]),
            }),
        })
        + &line(ToDevice::KeepKeys(vec![STORE]))
        + &line(ToDevice::ChangesDue(vec![
            circlestore_protocol::message::DueChange::Settle(Position(300)),
        ]))
        + &line(ToDevice::Directions(
            circlestore_protocol::message::Directions {
                is_sent_away: true,
                homes: vec!["wss://a".into()],
                others: Vec::new(),
            },
        ))
        + &line(ToRelay::AppSchema(7))
        + &line(ToRelay::AskSightings)
        + &line(ToDevice::Sightings(Some(vec![
            circlestore_protocol::Sighting {
                device: circlestore_protocol::DeviceId([3; 8]),
                unix_ms: 1000,
                position: Position(300),
                version: StoreFormat::NINE,
                schema: Some(7),
            },
        ])));
    let golden = std::fs::read_to_string(path).unwrap();
    golden
        .lines()
        .zip(now.lines())
        .for_each(|(golden, now)| assert_eq!(golden, now));
    if std::env::var_os("UPDATE_GOLDEN").is_some() && now.starts_with(&golden) {
        return std::fs::write(path, &now).unwrap();
    }
    assert_eq!(golden.lines().count(), now.lines().count());
}
