//! A checksum at the end of each page of a plain folder's database, so that damage fails by name and is never data.
//!
//! A new database reserves eight bytes of each page, which SQLite leaves alone. A VFS fills them when a page is written
//! to the database's file, and checks and clears them when it is read. The write-ahead log has checksums of its own,
//! and its pages have zeros there. Another SQLite that only reads may move that log into the file, so a page with
//! no checksum passes, unless zeros have plainly taken its end. A page that another program has changed does not pass.

use std::{
    borrow::Cow,
    ffi::{CStr, c_char, c_int, c_void},
    fs::File,
    io::{self, BufReader, Read},
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
    ptr, slice,
    sync::Once,
};

use rusqlite::{Connection, ffi};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const VFS: &CStr = c"circlestore-checksums";
const CHECKSUM_BYTES: usize = 8;
const LEAF_HEADER_BYTES: usize = 8;
/// The first byte of an index's leaf, and of a table's.
const LEAF_KINDS: [u8; 2] = [10, 13];
/// The fields of the header that SQLite's backup changes in its copy: the journal's mode, two counters and a version.
const SET_BY_A_BACKUP: [Range<usize>; 4] = [18..20, 24..28, 40..44, 92..100];
/// As much of SQLite's header as has the size of a page and of its reserved end: <https://sqlite.org/fileformat.html>.
type Header = [u8; 21];

/// The size of a database's pages, if they have checksums.
fn checked_page_size(header: &Header) -> Option<usize> {
    let size = usize::from(u16::from_be_bytes([header[16], header[17]]));
    (usize::from(header[20]) == CHECKSUM_BYTES && size >= 512).then_some(size)
}

/// It is never zero. The offset counts, so that a page in the wrong place fails too.
fn checksum(page: &[u8], offset: u64) -> [u8; CHECKSUM_BYTES] {
    let mut content = Cow::Borrowed(&page[..page.len() - CHECKSUM_BYTES]);
    if offset == 0 {
        for field in SET_BY_A_BACKUP {
            content.to_mut()[field].fill(0);
        }
    }
    (xxh3_64_with_seed(&content, offset) | 1).to_le_bytes()
}

fn is_sound(page: &[u8], offset: u64) -> bool {
    let (content, stored) = page.split_at(page.len() - CHECKSUM_BYTES);
    match stored == [0; CHECKSUM_BYTES] {
        true => content.iter().any(|it| *it != 0) && !has_lost_a_cell(page),
        false => stored == checksum(page, offset),
    }
}

/// Whether zeros have taken the start of one of a leaf's cells, which fill a page from its end. No cell begins with a
/// zero, since that is its size. Zeros inside a cell prove nothing: a blob may end so.
fn has_lost_a_cell(page: &[u8]) -> bool {
    let number = |it: &[u8]| usize::from(u16::from_be_bytes([it[0], it[1]]));
    let mut starts = page[LEAF_HEADER_BYTES..]
        .chunks_exact(2)
        .take(number(&page[3..]));
    LEAF_KINDS.contains(&page[0]) && starts.any(|it| page.get(number(it)) == Some(&0))
}

fn stamp(page: &mut [u8], offset: u64) {
    let (checksum, start) = (checksum(page, offset), page.len() - CHECKSUM_BYTES);
    page[start..].copy_from_slice(&checksum);
}

/// Visits each whole page of a database that has checksums, with its offset.
fn each_page(
    file: &File,
    mut visit: impl FnMut(&mut [u8], u64) -> io::Result<()>,
) -> io::Result<()> {
    let (mut header, length) = (Header::default(), file.metadata()?.len());
    if length < header.len() as u64 {
        return Ok(());
    }
    file.read_exact_at(&mut header, 0)?;
    let Some(size) = checked_page_size(&header) else {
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
pub(super) fn damaged_pages(database: &Path) -> io::Result<Vec<i64>> {
    let mut damaged = Vec::new();
    each_page(&File::open(database)?, |page, offset| {
        let number = (offset / page.len() as u64 + 1).cast_signed();
        damaged.extend((!is_sound(page, offset)).then_some(number));
        Ok(())
    })?;
    Ok(damaged)
}

/// Gives each page the checksum of what it holds now. Nothing may be writing to the database.
pub(super) fn stamp_all(database: &Path) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(database)?;
    each_page(&file, |page, offset| {
        if page.ends_with(&checksum(page, offset)) {
            return Ok(());
        }
        stamp(page, offset);
        file.write_all_at(page, offset)
    })?;
    file.sync_all()
}

/// The name of the VFS, which is SQLite's own but for the reads and writes of a database's file.
pub(super) fn vfs() -> &'static CStr {
    static REGISTERED: Once = Once::new();
    // SAFETY: SQLite's VFS lasts as long as the process, and so does the copy.
    REGISTERED.call_once(|| unsafe {
        let real = &*real_vfs();
        let own = ffi::sqlite3_vfs {
            zName: VFS.as_ptr(),
            pNext: ptr::null_mut(),
            szOsFile: (state_offset(real) + size_of::<OpenFile>()) as c_int,
            xOpen: Some(open),
            ..*real
        };
        ffi::sqlite3_vfs_register(Box::leak(own.into()), 0);
    });
    VFS
}

/// Has a database that is still empty reserve the room for checksums.
pub(super) fn reserve(connection: &Connection) {
    let mut bytes = CHECKSUM_BYTES as c_int;
    // SAFETY: this file control takes an integer.
    unsafe {
        file_control(connection, ffi::SQLITE_FCNTL_RESERVE_BYTES, &raw mut bytes);
    }
}

/// Lets this connection read damaged pages. It must have been opened with [`vfs`].
pub(super) fn overlook_damage(connection: &Connection) {
    let mut file = ptr::null_mut::<ffi::sqlite3_file>();
    // SAFETY: the file control gives the database's file, which `open` has set up.
    unsafe {
        file_control(connection, ffi::SQLITE_FCNTL_FILE_POINTER, &raw mut file);
        (*state_of(file)).overlooks_damage = true;
    }
}

unsafe fn file_control<T>(connection: &Connection, operation: c_int, argument: *mut T) {
    // SAFETY: the caller passes what the operation takes.
    unsafe {
        ffi::sqlite3_file_control(connection.handle(), ptr::null(), operation, argument.cast())
    };
}

/// It lies behind SQLite's own state of the file, which points at `methods`.
#[repr(C)]
struct OpenFile {
    methods: ffi::sqlite3_io_methods,
    real: &'static ffi::sqlite3_io_methods,
    /// Known once the file has a header. Another connection may be the one that writes that.
    header: Option<Header>,
    overlooks_damage: bool,
}

fn real_vfs() -> *mut ffi::sqlite3_vfs {
    // SAFETY: this only looks a name up.
    unsafe { ffi::sqlite3_vfs_find(c"unix".as_ptr()) }
}

fn state_offset(real: &ffi::sqlite3_vfs) -> usize {
    (real.szOsFile as usize).next_multiple_of(align_of::<OpenFile>())
}

// SAFETY, for all that follows: SQLite calls a file's methods from one thread at a time, with a file that has the room
// which the VFS has asked for, and with buffers of the stated lengths.

unsafe fn state_of(file: *mut ffi::sqlite3_file) -> *mut OpenFile {
    unsafe { (*file).pMethods.cast::<OpenFile>().cast_mut() }
}

unsafe extern "C" fn open(
    _: *mut ffi::sqlite3_vfs,
    name: *const c_char,
    file: *mut ffi::sqlite3_file,
    flags: c_int,
    opened_with: *mut c_int,
) -> c_int {
    unsafe {
        let vfs = real_vfs();
        let really_open = (*vfs).xOpen;
        let code = really_open.map_or(ffi::SQLITE_CANTOPEN, |it| {
            it(vfs, name, file, flags, opened_with)
        });
        if code == ffi::SQLITE_OK && flags & ffi::SQLITE_OPEN_MAIN_DB != 0 {
            let (real, state) = (
                &*(*file).pMethods,
                file.byte_add(state_offset(&*vfs)).cast::<OpenFile>(),
            );
            state.write(OpenFile {
                methods: ffi::sqlite3_io_methods {
                    // The next version maps pages into memory, which would pass by the check.
                    iVersion: real.iVersion.min(2),
                    xRead: Some(read),
                    xWrite: Some(write),
                    xDeviceCharacteristics: Some(characteristics),
                    ..*real
                },
                real,
                header: None,
                overlooks_damage: false,
            });
            (*file).pMethods = state.cast();
        }
        code
    }
}

/// SQLite would read the middle of a long value without the rest of its page, and so pass by the check.
unsafe extern "C" fn characteristics(file: *mut ffi::sqlite3_file) -> c_int {
    let real = unsafe { ((*state_of(file)).real.xDeviceCharacteristics).map_or(0, |it| it(file)) };
    real & !ffi::SQLITE_IOCAP_SUBPAGE_READ
}

unsafe fn really_read(file: *mut ffi::sqlite3_file, bytes: &mut [u8], offset: i64) -> c_int {
    unsafe {
        let (read, length) = ((*state_of(file)).real.xRead, bytes.len() as c_int);
        read.map_or(ffi::SQLITE_IOERR_READ, |it| {
            it(file, bytes.as_mut_ptr().cast(), length, offset)
        })
    }
}

/// Whether so many bytes at this offset are a page with a checksum. An error is SQLite's.
unsafe fn is_checked(
    file: *mut ffi::sqlite3_file,
    length: usize,
    offset: i64,
) -> Result<bool, c_int> {
    unsafe {
        let (state, mut header) = (state_of(file), Header::default());
        if (*state).header.is_none() {
            match really_read(file, &mut header, 0) {
                ffi::SQLITE_OK => (*state).header = Some(header).filter(|it| it[0] != 0),
                ffi::SQLITE_IOERR_SHORT_READ => {}
                code => return Err(code),
            }
        }
        let size = (*state).header.as_ref().and_then(checked_page_size);
        Ok(size == Some(length) && offset % length as i64 == 0)
    }
}

unsafe extern "C" fn read(
    file: *mut ffi::sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    unsafe {
        let page = slice::from_raw_parts_mut(buffer.cast::<u8>(), length as usize);
        // A connection reads the first page before it has a place in the log, so it can meet a write of it.
        for _ in 0..2 {
            let is_checked = match really_read(file, page, offset) {
                ffi::SQLITE_OK => is_checked(file, page.len(), offset),
                code => Err(code),
            };
            match is_checked {
                Ok(true) if is_sound(page, offset as u64) || (*state_of(file)).overlooks_damage => {
                    page[length as usize - CHECKSUM_BYTES..].fill(0);
                    return ffi::SQLITE_OK;
                }
                Ok(true) => {}
                Ok(false) => return ffi::SQLITE_OK,
                Err(code) => return code,
            }
        }
        ffi::SQLITE_CORRUPT
    }
}

unsafe extern "C" fn write(
    file: *mut ffi::sqlite3_file,
    buffer: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    unsafe {
        let (state, bytes) = (
            state_of(file),
            slice::from_raw_parts(buffer.cast::<u8>(), length as usize),
        );
        if let Some(header) = bytes.first_chunk().filter(|_| offset == 0) {
            (*state).header = Some(*header);
        }
        // The buffer is SQLite's cached page, which must keep its zeros.
        let mut stamped = Vec::new();
        match is_checked(file, bytes.len(), offset) {
            Ok(true) => {
                stamped.extend_from_slice(bytes);
                stamp(&mut stamped, offset as u64);
            }
            Ok(false) => {}
            Err(code) => return code,
        }
        let (write, bytes) = (
            (*state).real.xWrite,
            if stamped.is_empty() { bytes } else { &stamped },
        );
        write.map_or(ffi::SQLITE_IOERR_WRITE, |it| {
            it(file, bytes.as_ptr().cast(), length, offset)
        })
    }
}
