//! Who may upload, claim and fetch a file.

use circlestore_protocol::{file::*, message::*, *};
use circlestore_relay::Limits;

use crate::world::*;

const SEALED: &[u8] = b"sealed";

fn file_of(world: &World, who: usize) -> FileId {
    FileId {
        uploader: world[who].user(),
        index: Chunk::of(SEALED).hash,
    }
}

fn piece(bytes: &[u8], ends: Option<FileId>) -> ToRelay {
    let bytes = bytes.to_vec().into();
    ToRelay::File(FileRequest::Piece { bytes, ends })
}

fn upload(world: &mut World, who: usize, file: FileId) -> Result<(), Refusal> {
    send(world, who, file, SEALED)
}

fn send(world: &mut World, who: usize, file: FileId, chunk: &[u8]) -> Result<(), Refusal> {
    let received = world.ask(who, &piece(chunk, Some(file)));
    assert_eq!(received, ToDevice::File(FileReply::Received));
    match world.answer(who) {
        Some(ToDevice::File(FileReply::Kept(kept))) => kept,
        other => panic!("{other:?}"),
    }
}

fn claim(world: &mut World, who: usize, file: FileId, audience: Audience) -> Claims {
    let request = FileRequest::Check(vec![FileCheck {
        file,
        claims: vec![audience],
        purpose: CheckPurpose::List,
    }]);
    match world.ask(who, &ToRelay::File(request)) {
        ToDevice::File(FileReply::Checked(Ok(files))) => files[0].claims,
        other => panic!("{other:?}"),
    }
}

fn fetch(world: &mut World, who: usize, file: FileId) -> Result<(), NoChunk> {
    match world.ask(who, &ToRelay::File(FileRequest::Get(file, file.index))) {
        ToDevice::File(FileReply::Chunk(answer)) => answer.map(|it| assert_eq!(it.0, SEALED)),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_file_is_served_only_to_its_uploader_and_the_present_members_of_an_audience_that_claims_it() {
    let (mut world, bob, cy, circle) = World::with_circle(Limits::default());
    let (file, dee) = (file_of(&world, cy), world.user());
    world.add(bob, circle, dee);
    let answers = |world: &mut World| [ADA, bob, cy, dee].map(|who| fetch(world, who, file));
    let (early, outside) = (Err(NoChunk::NotUploaded), Err(NoChunk::NotClaimed));
    assert_eq!(upload(&mut world, bob, file), Err(Denial::Invalid.into()));
    assert_eq!(answers(&mut world), [early; 4]);
    assert_eq!(upload(&mut world, cy, file), Ok(()));
    assert_eq!(answers(&mut world), [early, early, Ok(()), early]);

    assert_eq!(claim(&mut world, cy, file, circle.into()), Claims::Added);
    assert_eq!(claim(&mut world, ADA, file, STORE), Claims::Ignored);
    assert_eq!(answers(&mut world), [outside, Ok(()), Ok(()), Ok(())]);
    // The same index under her own name is another file.
    let forged = file_of(&world, ADA);
    assert_eq!(fetch(&mut world, ADA, forged), early);

    world.remove(bob, circle, cy);
    world.remove(bob, circle, dee);
    assert_eq!(claim(&mut world, dee, file, STORE), Claims::Ignored);
    assert_eq!(answers(&mut world), [outside, Ok(()), Ok(()), outside]);
}

#[test]
fn uploads_end_with_the_users_budget_and_an_endless_chunk_ends_the_connection() {
    let mut world = World::with(Limits {
        user_write_bytes_per_day: 10_000,
        ..Limits::default()
    });
    let file = file_of(&world, ADA);
    let kept = [(); 4].map(|()| upload(&mut world, ADA, file).is_ok());
    assert_eq!(kept, [true, true, true, false]);
    assert_eq!(claim(&mut world, ADA, file, STORE), Claims::Added);

    world.ask(ADA, &piece(&vec![0; SEALED_CHUNK_BYTES], None));
    world.send(ADA, &piece(b"x", None));
    assert_eq!(world.answer(ADA), bye(CloseReason::BadMessage));
}

#[test]
fn an_outsider_can_add_only_a_files_own_chunks_and_can_claim_it_once_she_has_sent_them_all() {
    let (mut world, _, cy, circle) = World::with_circle(Limits::default());
    let chunks: [&[u8]; 2] = [b"first", b"second"];
    let index = chunks.map(|it| Chunk::of(it).hash.0).concat();
    let file = FileId {
        uploader: world[cy].user(),
        index: Chunk::of(&index).hash,
    };
    for chunk in [&index, chunks[0], chunks[1]] {
        assert_eq!(send(&mut world, cy, file, chunk), Ok(()));
    }
    assert_eq!(claim(&mut world, cy, file, circle.into()), Claims::Added);

    for chunk in [&index, chunks[0], chunks[0], &index] {
        assert_eq!(send(&mut world, ADA, file, chunk), Ok(()));
        assert_eq!(
            send(&mut world, ADA, file, b"other"),
            Err(Denial::Invalid.into())
        );
        assert_eq!(claim(&mut world, ADA, file, STORE), Claims::Ignored);
    }
    // What she has sent counts in later sessions too.
    world.reconnect(ADA);
    assert_eq!(send(&mut world, ADA, file, chunks[1]), Ok(()));
    assert_eq!(claim(&mut world, ADA, file, STORE), Claims::Added);
}
