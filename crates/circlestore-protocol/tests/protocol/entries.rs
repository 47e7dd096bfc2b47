//! Signing, sealing and checking entries.

use circlestore_protocol::{codec::*, *};

use crate::log::*;

fn write_of(entry: &mut Entry) -> &mut Write {
    let Body::Write(write) = &mut entry.body else {
        panic!("not a write")
    };
    write
}

#[test]
fn every_readers_copy_verifies_to_one_digest_and_an_outsiders_does_not_name_the_circle() {
    let (mut log, [bob, ..], circle) = Log::with_circle();
    let whole = log.write(bob, &[STORE, circle.into()]);
    let outsiders = whole.showing(|audience| audience == STORE);
    assert!(
        !encode(&outsiders)
            .windows(12)
            .any(|bytes| bytes == circle.0)
    );
    let copies = [
        outsiders,
        whole.showing(|audience| audience != STORE),
        whole,
    ];
    let digests = copies.map(|copy| log.rosters.verify(copy).unwrap().digest());
    assert_eq!(digests, [digests[0]; 3]);
}

#[test]
fn no_flipped_bit_of_an_entry_verifies_and_none_panics() {
    let (mut log, [bob, ..], circle) = Log::with_circle();
    let writes =
        [&[STORE, circle.into()][..], &[STORE], &[circle.into()]].map(|to| log.write(bob, to));
    for entry in writes
        .into_iter()
        .chain([log.entries.last().unwrap().entry.clone()])
    {
        let bytes = encode(&entry);
        for bit in 0..bytes.len() * 8 {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(
                decode::<Entry>(&flipped).map_or(true, |entry| log.rosters.verify(entry).is_err()),
                "bit {bit}"
            );
        }
    }
}

#[test]
fn a_signed_write_of_an_impossible_shape_is_invalid() {
    let (mut log, [bob, ..], circle) = Log::with_circle();
    let whole = log.write(bob, &[STORE, circle.into()]);
    let shapes: [fn(&mut Write); 5] = [
        |write| write.slots.clear(),
        |write| write.slots.reverse(),
        |write| write.in_store = false,
        |write| write.slots.push(write.slots[1].clone()),
        |write| {
            write
                .slots
                .resize(limits::PARTS + 1, PartSlot::Hidden(Hash::default()))
        },
    ];
    for shape in shapes {
        let mut entry = whole.clone();
        shape(write_of(&mut entry));
        let signed = Entry::sign(
            log.rosters.id(),
            &log.parties[bob].identity,
            entry.stamp,
            entry.body,
        );
        assert_eq!(log.rosters.verify(signed).err(), Some(Denial::Invalid));
    }
}

#[test]
fn an_entry_belongs_to_one_store_and_a_sealed_part_to_one_write() {
    let (mut log, [bob, cy, _], _) = Log::with_circle();
    let (bobs, cys) = (log.write(bob, &[STORE]), log.write(cy, &[STORE]));
    assert_eq!(
        bobs.clone().verify(StoreId([1; 16]), log.keys(bob)).err(),
        Some(Denial::BadSignature)
    );
    let (part, key) = (
        bobs.write().unwrap().part(STORE).unwrap().clone(),
        log.parties[ADA].keyring.get(STORE, Epoch(0)),
    );
    let opened =
        [bobs, cys].map(|entry| log.rosters.verify(entry).unwrap().open(&part, key.unwrap()));
    assert_eq!(opened, [Some(b"a row".to_vec()), None]);
}

#[test]
fn sealing_a_write_again_with_another_body_reuses_no_keystream() {
    let (key, write) = (
        AudienceKey::from_slice(&[1; 32]).unwrap(),
        (DeviceId([2; 8]), WriteId([3; 8])),
    );
    let first = key.seal_part(write, &[0; 64]);
    let again = key.seal_part(write, &[&[0; 63][..], &[1]].concat());
    let another = key.seal_part((write.0, WriteId([4; 8])), &[0; 64]);
    for other in [again, another] {
        assert!(
            first
                .chunks(8)
                .zip(other.chunks(8))
                .all(|(first, other)| first != other)
        );
    }
}

#[test]
fn only_a_write_that_its_short_form_describes_whole_is_sent_in_it() {
    let (mut log, [bob, ..], circle) = Log::with_circle();
    let differences: [fn(&mut Write); 4] = [
        |write| write.kind = WriteKind::Withdrawn,
        |write| write.in_store ^= true,
        |write| write.slots.push(PartSlot::Hidden(Hash::default())),
        |write| {
            if let PartSlot::Shown(part) = &mut write.slots[0] {
                part.guard = Some(Guard::against_any_write(Position(1)));
            }
        },
    ];
    for usual in [STORE, circle.into()].map(|audience| log.write(bob, &[audience])) {
        assert_eq!(decode(&encode(&usual)), Ok(usual.clone()));
        for differ in differences {
            let mut entry = usual.clone();
            differ(write_of(&mut entry));
            assert!(encode(&entry).len() > encode(&usual).len());
            assert_eq!(decode(&encode(&entry)), Ok(entry));
        }
    }
}

#[test]
fn a_chain_accepts_the_heads_that_it_had_and_no_other() {
    let mut log = Log::new();
    let write = log.write(ADA, &[STORE]);
    let write = log.rosters.verify(write).unwrap();
    let (mut chain, mut moved) = (Chain::default(), Chain::default());
    chain.extend(&write, Position(5));
    moved.extend(&write, Position(6));
    let early = chain.head();
    chain.extend(&write, Position(7));
    assert_eq!(
        [Head::default(), early, chain.head()].map(|head| chain.check_seen(head)),
        [Ok(()); 3]
    );
    assert_eq!(
        [
            chain.check_seen(moved.head()),
            moved.check_seen(chain.head())
        ],
        [Err(Denial::Forked); 2]
    );

    let guarded = |at| Part {
        guard: Some(Guard::against_any_write(Position(at))),
        ..write.write().unwrap().part(STORE).unwrap().clone()
    };
    assert_eq!(
        [7, 6].map(|at| chain.check_part(&guarded(at))),
        [Ok(()), Err(Denial::GuardFailed)]
    );
}

#[test]
fn a_guard_fails_after_writes_that_its_author_has_not_seen_whatever_position_she_was_shown() {
    let mut log = Log::new();
    let write = log.write(ADA, &[STORE]);
    let write = log.rosters.verify(write).unwrap();
    let part = write.write().unwrap().part(STORE).unwrap();
    let (mut shown, mut chain) = (Chain::default(), Chain::default());
    shown.extend_with_part(&write, part, Position(1 << 40));
    // So many that her head is too old to be compared.
    (1..200).for_each(|position| chain.extend_with_part(&write, part, Position(position)));
    let guarded = Part {
        guard: Some(Guard::against_any_write(shown.last())),
        seen: shown.head(),
        ..part.clone()
    };
    assert_eq!(
        [shown.check_part(&guarded), chain.check_part(&guarded)],
        [Ok(()), Err(Denial::GuardFailed)]
    );
}

#[test]
fn a_guard_with_tags_passes_only_writes_whose_summaries_clear_them() {
    let mut log = Log::new();
    let write = log.write(ADA, &[STORE]);
    let write = log.rosters.verify(write).unwrap();
    let part = |epoch, keys_since, tags: Option<&[u32]>| Part {
        audience: Audience::Circle(CircleId::default()),
        epoch: Epoch(epoch),
        summary: tags.map(|tags| Summary {
            keys_since: Position(keys_since),
            tags: tags.iter().copied().map(Tag).collect(),
        }),
        ..write.write().unwrap().part(STORE).unwrap().clone()
    };
    let guarded = Part {
        guard: Some(Guard {
            tags: Some(vec![Tag(7)]),
            ..Guard::against_any_write(Position(10))
        }),
        ..part(1, 0, Some(&[7]))
    };
    for (missed, holds) in [
        (part(1, 0, Some(&[8, 9])), true),
        (part(1, 0, Some(&[6, 7])), false),
        (part(1, 0, None), false),
        (part(0, 0, Some(&[8])), false),
        (part(1, 5, Some(&[8])), false),
    ] {
        for (position, holds) in [(10, true), (11, holds)] {
            let mut chain = Chain::default();
            chain.extend_with_part(&write, &missed, Position(position));
            chain.extend_with_part(&write, &part(1, 0, Some(&[1])), Position(12));
            assert_eq!(chain.check_part(&guarded).is_ok(), holds, "{missed:?}");
        }
    }
}
