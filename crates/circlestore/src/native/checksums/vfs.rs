//! SQLite's own VFS, but for the pages of a database and of its write-ahead log.
//!
//! A write [stamps](super::stamp) the page. A read checks the stamp and clears it, so SQLite only ever sees zeros there. A sync
//! of the log moves [its mark](super::sync_mark). Another program may read the files. A page that it changes fails.

use std::{
    ffi::{CStr, OsStr, c_char, c_int, c_void},
    ops::Range,
    os::unix::ffi::OsStrExt,
    path::Path,
    ptr, slice,
    sync::Once,
};

use rusqlite::{Connection, ffi};

use super::{
    stamp::{Header, Place, STAMP_BYTES, is_sound, page_size_with_room, stamp, stamped_page_size},
    sync_mark::{IndexHeader, Mark, MarkFile},
};
use crate::CommitCount;

const VFS: &CStr = c"circlestore-checksums";
/// This VFS's own file controls. Any other answers that it does not know them.
const OVERLOOK_DAMAGE: c_int = 0x6373_0001;
const LACKS_CHECKSUMS: c_int = 0x6373_0002;
const MARK_COUNTS: c_int = 0x6373_0003;

/// The name of the VFS.
pub(in crate::native) fn vfs() -> &'static CStr {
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

/// Has a database that is still empty, or the copy that `VACUUM INTO` makes of another, reserve the room for stamps.
pub(in crate::native) fn reserve(connection: &Connection) {
    file_control(
        connection,
        ffi::SQLITE_FCNTL_RESERVE_BYTES,
        STAMP_BYTES as c_int,
    );
}

/// Lets this connection read damaged pages.
pub(in crate::native) fn overlook_damage(connection: &Connection) {
    file_control(connection, OVERLOOK_DAMAGE, 0);
}

/// Whether this is a connection to a plain folder's database, and that has no room for stamps.
pub(in crate::native) fn lacks_checksums(connection: &Connection) -> bool {
    file_control(connection, LACKS_CHECKSUMS, 0) != 0
}

/// Tells the mark of a durable commit that this connection has just made.
pub(in crate::native) fn mark_counts(connection: &Connection, mut counts: Range<CommitCount>) {
    let pointer = (&raw mut counts).cast();
    // SAFETY: only this VFS knows the operation, and it reads a value of that type.
    unsafe { ffi::sqlite3_file_control(connection.handle(), ptr::null(), MARK_COUNTS, pointer) };
}

fn file_control(connection: &Connection, operation: c_int, mut argument: c_int) -> c_int {
    let pointer = (&raw mut argument).cast();
    // SAFETY: each of the operations above reads or writes one integer.
    unsafe { ffi::sqlite3_file_control(connection.handle(), ptr::null(), operation, pointer) };
    argument
}

/// It lies behind SQLite's own state of the file, which points at `methods`.
#[repr(C)]
struct OpenFile {
    methods: ffi::sqlite3_io_methods,
    real: &'static ffi::sqlite3_io_methods,
    /// This file, or the database whose log it is. That one is closed last, and owns what the two share.
    database: *mut ffi::sqlite3_file,
    shared: *mut Shared,
}

/// What a connection's database and its log have in common.
struct Shared {
    /// The size of a page, if it has a stamp. That is known once the database has a header, which another connection may write.
    page_size: Option<Option<usize>>,
    overlooks_damage: bool,
    /// The start of the log's index, while that is mapped.
    index: *const [IndexHeader; 2],
    /// Whether the log has been synced since this connection last wrote to it, in a commit that is not over.
    is_commit_synced: Option<bool>,
    mark: MarkFile,
    stamped: Vec<u8>,
}

fn real_vfs() -> *mut ffi::sqlite3_vfs {
    // SAFETY: this only looks a name up.
    unsafe { ffi::sqlite3_vfs_find(c"unix".as_ptr()) }
}

fn state_offset(real: &ffi::sqlite3_vfs) -> usize {
    (real.szOsFile as usize).next_multiple_of(align_of::<OpenFile>())
}

// SAFETY, for all that follows: SQLite calls the methods of a connection's files from one thread at a time, with files that
// have the room which the VFS has asked for, and with buffers of the stated lengths.

/// Calls one of SQLite's own methods of a file.
macro_rules! really {
    ($method:ident($file:expr $(, $argument:expr)*)) => {
        ((*state_of($file)).real.$method).map_or(ffi::SQLITE_IOERR, |it| it($file $(, $argument)*))
    };
}

unsafe fn state_of(file: *mut ffi::sqlite3_file) -> *const OpenFile {
    unsafe { (*file).pMethods.cast() }
}

unsafe fn shared_of(file: *mut ffi::sqlite3_file) -> *mut Shared {
    unsafe { (*state_of(file)).shared }
}

unsafe fn is_log(file: *mut ffi::sqlite3_file) -> bool {
    unsafe { (*state_of(file)).database != file }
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
        let has_pages = flags & (ffi::SQLITE_OPEN_MAIN_DB | ffi::SQLITE_OPEN_WAL) != 0;
        if code != ffi::SQLITE_OK || !has_pages || name.is_null() {
            return code;
        }
        let (database, shared) = if flags & ffi::SQLITE_OPEN_WAL != 0 {
            let database = ffi::sqlite3_database_file_object(name);
            (database, shared_of(database))
        } else {
            let path = Path::new(OsStr::from_bytes(CStr::from_ptr(name).to_bytes()));
            let shared = Box::new(Shared {
                page_size: None,
                overlooks_damage: false,
                index: ptr::null(),
                is_commit_synced: None,
                mark: MarkFile::beside(path),
                stamped: Vec::new(),
            });
            (file, Box::into_raw(shared))
        };
        let real = &*(*file).pMethods;
        let state = file.byte_add(state_offset(&*vfs)).cast::<OpenFile>();
        state.write(OpenFile {
            methods: ffi::sqlite3_io_methods {
                // The next version maps pages into memory, which would pass by the check.
                iVersion: real.iVersion.min(2),
                xClose: Some(close),
                xRead: Some(read),
                xWrite: Some(write),
                xSync: Some(sync),
                xFileControl: Some(control),
                xDeviceCharacteristics: Some(characteristics),
                xShmMap: real.xShmMap.and(Some(map_index)),
                xShmLock: Some(lock_index),
                xShmUnmap: Some(unmap_index),
                ..*real
            },
            real,
            database,
            shared,
        });
        (*file).pMethods = state.cast();
        code
    }
}

unsafe extern "C" fn close(file: *mut ffi::sqlite3_file) -> c_int {
    unsafe {
        if !is_log(file) {
            drop(Box::from_raw(shared_of(file)));
        }
        really!(xClose(file))
    }
}

/// SQLite would read the middle of a long value without the rest of its page, and so pass by the check.
unsafe extern "C" fn characteristics(file: *mut ffi::sqlite3_file) -> c_int {
    unsafe { really!(xDeviceCharacteristics(file)) & !ffi::SQLITE_IOCAP_SUBPAGE_READ }
}

/// The size of the database's pages, if they have stamps. An error is SQLite's.
unsafe fn page_size(file: *mut ffi::sqlite3_file) -> Result<Option<usize>, c_int> {
    unsafe {
        let (database, shared) = ((*state_of(file)).database, shared_of(file));
        let read_at = |bytes: &mut [u8], offset: u64| {
            let (buffer, length) = (bytes.as_mut_ptr().cast(), bytes.len() as c_int);
            match really!(xRead(database, buffer, length, offset.cast_signed())) {
                ffi::SQLITE_OK | ffi::SQLITE_IOERR_SHORT_READ => Ok(()),
                code => Err(code),
            }
        };
        if (*shared).page_size.is_none() {
            let mut header = Header::default();
            read_at(&mut header, 0)?;
            if header[0] != 0 {
                (*shared).page_size = Some(stamped_page_size(&header, read_at)?);
            }
        }
        Ok((*shared).page_size.flatten())
    }
}

/// Where so many bytes at this offset are, if they are a page with a stamp.
unsafe fn place_of(
    file: *mut ffi::sqlite3_file,
    length: c_int,
    offset: i64,
) -> Result<Option<Place>, c_int> {
    unsafe {
        Ok(match page_size(file)? == Some(length as usize) {
            true if is_log(file) => Some(Place::Log),
            true if offset % i64::from(length) == 0 => Some(Place::Database(offset as u64)),
            _ => None,
        })
    }
}

unsafe extern "C" fn read(
    file: *mut ffi::sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    unsafe {
        // A connection reads the first page before it has a place in the log, so it can meet a write of it.
        for _ in 0..2 {
            let place = match really!(xRead(file, buffer, length, offset)) {
                ffi::SQLITE_OK => place_of(file, length, offset),
                code => Err(code),
            };
            let page = slice::from_raw_parts_mut(buffer.cast::<u8>(), length as usize);
            match place {
                Ok(Some(place)) if is_sound(page, place) || (*shared_of(file)).overlooks_damage => {
                    page[length as usize - STAMP_BYTES..].fill(0);
                    return ffi::SQLITE_OK;
                }
                Ok(Some(_)) => {}
                Ok(None) => return ffi::SQLITE_OK,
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
        let shared = shared_of(file);
        let bytes = slice::from_raw_parts(buffer.cast::<u8>(), length as usize);
        if is_log(file) {
            (*shared).is_commit_synced = Some(false);
        } else if let Some(header) = bytes.first_chunk().filter(|_| offset == 0)
            && page_size(file).is_ok()
        {
            // This is the first write to a new database, unless that has found a header.
            (*shared)
                .page_size
                .get_or_insert(page_size_with_room(header));
        }
        match place_of(file, length, offset) {
            Ok(Some(place)) => {
                // The buffer is SQLite's cached page, which must keep its zeros.
                let page = &mut (*shared).stamped;
                bytes.clone_into(page);
                stamp(page, place);
                really!(xWrite(file, page.as_ptr().cast(), length, offset))
            }
            Ok(None) => really!(xWrite(file, buffer, length, offset)),
            Err(code) => code,
        }
    }
}

/// What the log's index shows as committed. No later commit is ever written over that, until the log starts over.
unsafe fn committed(file: *mut ffi::sqlite3_file) -> Option<Mark> {
    unsafe {
        let index = (*shared_of(file)).index;
        (!index.is_null()).then(|| Mark::of_index(&index.read_volatile()))?
    }
}

unsafe extern "C" fn sync(file: *mut ffi::sqlite3_file, flags: c_int) -> c_int {
    unsafe {
        let (shared, before) = (shared_of(file), committed(file));
        let code = really!(xSync(file, flags));
        if code == ffi::SQLITE_OK && is_log(file) {
            match (&mut (*shared).is_commit_synced, before) {
                // The index shows this commit only afterwards.
                (Some(is_synced), _) => *is_synced = true,
                // The log is about to be moved. A part of it must then never be played over the database.
                (None, Some(mark)) => (*shared).mark.write(mark),
                (None, None) => {}
            }
        }
        code
    }
}

unsafe extern "C" fn control(
    file: *mut ffi::sqlite3_file,
    operation: c_int,
    argument: *mut c_void,
) -> c_int {
    unsafe {
        let shared = shared_of(file);
        match operation {
            OVERLOOK_DAMAGE => (*shared).overlooks_damage = true,
            LACKS_CHECKSUMS => *argument.cast() = c_int::from(page_size(file) == Ok(None)),
            MARK_COUNTS => {
                if let Some(log) = committed(file) {
                    let counts = &*argument.cast::<Range<CommitCount>>();
                    (*shared).mark.write_counts(log, counts.clone());
                }
            }
            _ => return really!(xFileControl(file, operation, argument)),
        }
        ffi::SQLITE_OK
    }
}

unsafe extern "C" fn map_index(
    file: *mut ffi::sqlite3_file,
    region: c_int,
    size: c_int,
    may_extend: c_int,
    mapped: *mut *mut c_void,
) -> c_int {
    unsafe {
        let code = really!(xShmMap(file, region, size, may_extend, mapped));
        if code == ffi::SQLITE_OK && region == 0 {
            (*shared_of(file)).index = (*mapped).cast();
        }
        code
    }
}

unsafe extern "C" fn lock_index(
    file: *mut ffi::sqlite3_file,
    first: c_int,
    count: c_int,
    flags: c_int,
) -> c_int {
    unsafe {
        // The write lock is the first. Until a transaction lets go of it, the index shows no later commit than its own.
        let shared = shared_of(file);
        if first == 0
            && (*shared).is_commit_synced.take() == Some(true)
            && let Some(mark) = committed(file)
        {
            (*shared).mark.write(mark);
        }
        really!(xShmLock(file, first, count, flags))
    }
}

unsafe extern "C" fn unmap_index(file: *mut ffi::sqlite3_file, is_log_deleted: c_int) -> c_int {
    unsafe {
        let shared = shared_of(file);
        (*shared).index = ptr::null();
        if is_log_deleted != 0 {
            (*shared).mark.remove();
        }
        really!(xShmUnmap(file, is_log_deleted))
    }
}
