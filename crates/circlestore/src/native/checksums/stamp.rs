//! The *stamp*: the last 16 bytes of a page, which the database reserves and SQLite leaves alone.
//!
//! Its first half is a hash of the page. SQLite has already summed a page when a VFS is given it for the write-ahead
//! log, and a recovery drops every commit from a wrong sum on. So the second half is chosen to leave that sum as it was.
//! A page therefore has its stamp wherever it is, even if another SQLite has moved it from the log into the database.

use std::{
    borrow::Cow,
    fs::File,
    io::{self, BufReader, Read},
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
};

use xxhash_rust::xxh3::xxh3_64;

pub(super) const STAMP_BYTES: usize = 16;
const HASH_BYTES: usize = 8;
/// The first page starts with this.
const MAGIC: &[u8] = b"SQLite format 3\0";
/// The fields of the header that SQLite's backup changes in its copy: the journal's mode, two counters and a version.
const SET_BY_A_BACKUP: [Range<usize>; 4] = [18..20, 24..28, 40..44, 92..100];
/// As much of SQLite's header as has the size of a page and of its reserved end: <https://sqlite.org/fileformat.html>.
pub(super) type Header = [u8; 21];

/// Where a page is written or read.
#[derive(Clone, Copy)]
pub(super) enum Place {
    /// At this offset, which counts in the hash, so that a page in the wrong place fails too.
    Database(u64),
    Log,
}

/// The size of a database's pages, if they have stamps. `read_at` gives zeros beyond the end of the file.
///
/// A backup that another SQLite has made by `VACUUM INTO` has the room for stamps, and none in it. That is told from damage
/// by two pages, and then gets stamps as an older database does.
pub(super) fn stamped_page_size<E>(
    header: &Header,
    mut read_at: impl FnMut(&mut [u8], u64) -> Result<(), E>,
) -> Result<Option<usize>, E> {
    let Some(size) = page_size_with_room(header) else {
        return Ok(None);
    };
    let mut stamps = [[0; STAMP_BYTES]; 2];
    for (stamp, page) in stamps.iter_mut().zip(1..) {
        read_at(stamp, (page * size - STAMP_BYTES) as u64)?;
    }
    Ok((stamps != [[0; STAMP_BYTES]; 2]).then_some(size))
}

/// The size of a database's pages, if they have the room for stamps.
pub(super) fn page_size_with_room(header: &Header) -> Option<usize> {
    let size = usize::from(u16::from_be_bytes([header[16], header[17]]));
    (usize::from(header[20]) == STAMP_BYTES && size >= 512).then_some(size)
}

fn hash(page: &[u8]) -> u64 {
    let mut content = Cow::Borrowed(&page[..page.len() - STAMP_BYTES]);
    if page.starts_with(MAGIC) {
        for field in SET_BY_A_BACKUP {
            content.to_mut()[field].fill(0);
        }
    }
    xxh3_64(&content)
}

impl Place {
    fn bind(self, hash: u64) -> [u8; HASH_BYTES] {
        match self {
            Self::Database(offset) => hash ^ (offset + 1),
            Self::Log => hash,
        }
        .to_le_bytes()
    }
}

pub(super) fn is_sound(page: &[u8], place: Place) -> bool {
    let (hash, stamp) = (hash(page), &page[page.len() - STAMP_BYTES..]);
    stamp.starts_with(&place.bind(hash)) || stamp.starts_with(&Place::Log.bind(hash))
}

pub(super) fn stamp(page: &mut [u8], place: Place) {
    let (hash, start) = (place.bind(hash(page)), page.len() - STAMP_BYTES);
    let stamp = &mut page[start..];
    let sum_of = |bytes: &[u8]| log_sum([0; 2], bytes, u32::from_ne_bytes);
    let wanted = sum_of(stamp);
    stamp[..HASH_BYTES].copy_from_slice(&hash);
    // These solve one round of the sum for its two words.
    let [first, second] = sum_of(&hash);
    let words = [
        wanted[0].wrapping_sub(first).wrapping_sub(second),
        wanted[1].wrapping_sub(second).wrapping_sub(wanted[0]),
    ];
    stamp[HASH_BYTES..].copy_from_slice(words.map(u32::to_ne_bytes).as_flattened());
}

/// Goes on with SQLite's checksum of a write-ahead log. It is linear, so two ends with one sum can take each other's place.
pub(super) fn log_sum(mut sum: [u32; 2], bytes: &[u8], word: fn([u8; 4]) -> u32) -> [u32; 2] {
    for [first, second] in bytes.as_chunks().0.as_chunks().0 {
        sum[0] = sum[0].wrapping_add(word(*first)).wrapping_add(sum[1]);
        sum[1] = sum[1].wrapping_add(word(*second)).wrapping_add(sum[0]);
    }
    sum
}

/// Visits each whole page of a database, with its offset, if `page_size` gives a size.
fn each_page(
    file: &File,
    page_size: impl Fn(&Header) -> io::Result<Option<usize>>,
    mut visit: impl FnMut(&mut [u8], u64) -> io::Result<()>,
) -> io::Result<()> {
    let (mut header, length) = (Header::default(), file.metadata()?.len());
    if length < header.len() as u64 {
        return Ok(());
    }
    file.read_exact_at(&mut header, 0)?;
    let Some(size) = page_size(&header)? else {
        return Ok(());
    };
    let (mut page, mut pages) = (vec![0; size], BufReader::with_capacity(1 << 20, file));
    for index in 0..length / size as u64 {
        pages.read_exact(&mut page)?;
        visit(&mut page, index * size as u64)?;
    }
    Ok(())
}

/// The numbers of the pages that would fail. SQLite leaves some free pages unwritten, which are among them.
pub(in crate::native) fn damaged_pages(database: &Path) -> io::Result<Vec<i64>> {
    let (file, mut damaged) = (File::open(database)?, Vec::new());
    let read_at = |bytes: &mut [u8], offset| file.read_at(bytes, offset).map(drop);
    each_page(
        &file,
        |header| stamped_page_size(header, read_at),
        |page, offset| {
            let number = (offset / page.len() as u64 + 1).cast_signed();
            damaged.extend((!is_sound(page, Place::Database(offset))).then_some(number));
            Ok(())
        },
    )?;
    Ok(damaged)
}

/// Gives each page the stamp of what it holds now. Nothing may be writing to the database.
pub(in crate::native) fn stamp_all(database: &Path) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(database)?;
    each_page(
        &file,
        |header| Ok(page_size_with_room(header)),
        |page, offset| {
            if is_sound(page, Place::Database(offset)) {
                return Ok(());
            }
            stamp(page, Place::Database(offset));
            file.write_all_at(page, offset)
        },
    )?;
    file.sync_all()
}
