//! A file's reference, which any writer of a row can make up, and the index and chunks behind it.

use circlestore_protocol::{
    AudienceKey, UserId,
    file::{CHUNK_BYTES, FileReference, chunks_of, hash_in, seal_chunk},
};

fn reference(index: &[u8], size: u64) -> Option<(FileReference, AudienceKey)> {
    let key = AudienceKey::from_slice(&[7; 32])?;
    let file = FileReference::new(UserId([1; 8]), index, size, key.clone())?;
    Some((file, key))
}

/// Takes the input as a row's text. Then takes it as a size, a chunk's number and that chunk, since the checksum and the
/// cipher would otherwise keep it from being those.
pub fn run(input: &[u8]) {
    let text = String::from_utf8_lossy(input);
    FileReference::all_in(&text).for_each(|file| assert!(text.contains(&file.to_string())));

    let Some((&[a, b, c, d, number], bytes)) = input.split_first_chunk() else {
        return;
    };
    let (size, number) = (u32::from_le_bytes([a, b, c, d]).into(), u32::from(number));
    let Some((file, key)) = reference(bytes, size) else {
        return;
    };
    assert_eq!(file.to_string().parse().as_ref(), Ok(&file));
    let is_listed = (1..=bytes.len() / 32).contains(&(number as usize));
    assert_eq!(hash_in(bytes, number).is_some(), is_listed);
    assert_eq!(file.open_chunk(number, bytes), None);
    if let Some(plain) = file.open_chunk(number, &seal_chunk(&key, number, bytes)) {
        let end = u64::from(number - 1) * CHUNK_BYTES as u64 + plain.len() as u64;
        assert!(end == size || (end < size && plain.len() == CHUNK_BYTES));
        assert!(plain.is_empty() || chunks_of(&(0..size)).contains(&number));
        assert!(
            plain
                .iter()
                .zip(bytes)
                .all(|(opened, sealed)| opened == sealed)
        );
    }
}

/// A reference among other text, and a short file.
pub fn seeds() -> Vec<Vec<u8>> {
    let texts = reference(b"", 5).map(|(file, _)| format!("see {file}.").into_bytes());
    let file = b"\x05\0\0\0\x01photo".to_vec();
    texts.into_iter().chain([file]).collect()
}
