//! SQLite's C interface to a VFS. All of the crate's `unsafe` is here.
//!
//! The crates that wrap this interface do not pass on `SQLITE_FCNTL_COMMIT_PHASETWO`, which is the
//! only sign that tells a commit from a rollback.
//!
//! # Safety
//!
//! Every function here is called only by SQLite, which promises valid pointers and buffers, calls a
//! file's methods only between a successful `xOpen` and `xClose`, and never calls two methods of one
//! connection at once. A panic aborts the process.

use std::{
    ffi::{CStr, CString, c_char, c_int, c_void},
    io::ErrorKind,
    ptr, slice,
};

use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};

use super::{Binding, journal::Journal, main_file::MainFile, temporary::TemporaryFile};
use crate::{Error, Result, database::Database};

/// SQLite's struct comes first, so that a pointer to that is a pointer to this.
#[repr(C)]
struct Vfs {
    base: sqlite3_vfs,
    binding: &'static Binding,
}

/// What is in the memory that SQLite allocates for a file.
#[repr(C)]
struct Slot {
    base: sqlite3_file,
    file: *mut OpenFile,
}

enum OpenFile {
    Main(Box<MainFile>),
    /// It has its database's file, which SQLite closes later.
    Journal(Journal, *mut sqlite3_file),
    Temporary(Box<TemporaryFile>),
}

static METHODS: sqlite3_io_methods = sqlite3_io_methods {
    // Version 1 has no shared memory, so SQLite declines to use a WAL.
    iVersion: 1,
    xClose: Some(close),
    xRead: Some(read),
    xWrite: Some(write),
    xTruncate: Some(truncate),
    xSync: Some(sync),
    xFileSize: Some(file_size),
    xLock: Some(lock),
    xUnlock: Some(unlock),
    xCheckReservedLock: Some(check_reserved_lock),
    xFileControl: Some(file_control),
    xSectorSize: Some(sector_size),
    xDeviceCharacteristics: Some(device_characteristics),
    xShmMap: None,
    xShmLock: None,
    xShmBarrier: None,
    xShmUnmap: None,
    xFetch: None,
    xUnfetch: None,
};

/// Registers a VFS for the life of the process.
pub fn register(name: &str, binding: &'static Binding) {
    // SAFETY: a registered VFS is never freed. The platform's functions for paths, the time, sleep
    // and randomness are kept, with the `pAppData` that they may expect.
    unsafe {
        let platform = ffi::sqlite3_vfs_find(ptr::null());
        assert!(!platform.is_null(), "SQLite has no default VFS");
        let base = sqlite3_vfs {
            szOsFile: size_of::<Slot>() as c_int,
            pNext: ptr::null_mut(),
            zName: CString::new(name).expect("it has no zero").into_raw(),
            xOpen: Some(open),
            xDelete: Some(delete),
            xAccess: Some(access),
            ..*platform
        };
        let vfs = Box::into_raw(Box::new(Vfs { base, binding }));
        ffi::sqlite3_vfs_register(vfs.cast(), 0);
    }
}

/// SQLite's code for a result. `otherwise` is the kind of I/O error for the operation.
fn code(result: Result<()>, otherwise: c_int) -> c_int {
    let Err(error) = result else {
        return ffi::SQLITE_OK;
    };
    if !matches!(error, Error::Busy | Error::NoDatabase(_)) {
        tracing::warn!(%error, "the page file failed");
    }
    match error {
        Error::Busy => ffi::SQLITE_BUSY,
        Error::Io(error) if error.kind() == ErrorKind::StorageFull => ffi::SQLITE_FULL,
        // SQLite treats this as any corrupt page. After another I/O error it rolls the transaction
        // back, even where it then ignores the error, as it does while loading its statistics.
        Error::Damaged { .. } if otherwise == ffi::SQLITE_IOERR_READ => ffi::SQLITE_IOERR_CORRUPTFS,
        // SQLite drops its cache after a failed commit only if the code is of this family.
        Error::Damaged { .. } => ffi::SQLITE_IOERR_DATA,
        Error::NotAPageFile | Error::NewerFormat(_) | Error::WrongKey => ffi::SQLITE_IOERR_AUTH,
        Error::CommitInDoubt(_) => ffi::SQLITE_IOERR_FSYNC,
        Error::NoDatabase(_) => ffi::SQLITE_IOERR_VNODE,
        Error::Io(_) | Error::KeyChangeUnfinished(_) | Error::Sqlite(_) => otherwise,
    }
}

unsafe fn file_of<'a>(file: *mut sqlite3_file) -> &'a mut OpenFile {
    unsafe { &mut *(*file.cast::<Slot>()).file }
}

unsafe fn main_of<'a>(file: *mut sqlite3_file) -> Option<&'a mut MainFile> {
    match unsafe { file_of(file) } {
        OpenFile::Main(main) => Some(main),
        OpenFile::Journal(..) | OpenFile::Temporary(_) => None,
    }
}

unsafe fn database_of<'a>(file: *mut sqlite3_file) -> &'a mut Database {
    &mut unsafe { main_of(file) }
        .expect("a journal belongs to a database")
        .database
}

unsafe extern "C" fn open(
    vfs: *mut sqlite3_vfs,
    name: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    out_flags: *mut c_int,
) -> c_int {
    unsafe {
        (*file).pMethods = ptr::null();
        let binding = (*vfs.cast::<Vfs>()).binding;
        let opened = if name.is_null() {
            binding
                .create_temporary()
                .map(|file| OpenFile::Temporary(file.into()))
        } else if flags & ffi::SQLITE_OPEN_MAIN_DB != 0 {
            binding.take_main().map(|file| OpenFile::Main(file.into()))
        } else if flags & ffi::SQLITE_OPEN_MAIN_JOURNAL != 0 {
            let database = ffi::sqlite3_database_file_object(name);
            Ok(OpenFile::Journal(Journal::default(), database))
        } else {
            // A WAL, or the journal of a transaction on several files, which would not be atomic.
            return ffi::SQLITE_CANTOPEN;
        };
        let opened = match opened {
            Ok(opened) => opened,
            Err(error) => return code(Err(error), ffi::SQLITE_CANTOPEN),
        };
        file.cast::<Slot>().write(Slot {
            base: sqlite3_file { pMethods: &METHODS },
            file: Box::into_raw(Box::new(opened)),
        });
        if let Some(out_flags) = out_flags.as_mut() {
            *out_flags = flags;
        }
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn delete(_: *mut sqlite3_vfs, _: *const c_char, _: c_int) -> c_int {
    ffi::SQLITE_OK
}

/// SQLite asks only whether a journal or a WAL was left behind, and none ever is.
unsafe extern "C" fn access(
    _: *mut sqlite3_vfs,
    _: *const c_char,
    _: c_int,
    exists: *mut c_int,
) -> c_int {
    unsafe { *exists = 0 };
    ffi::SQLITE_OK
}

unsafe extern "C" fn close(file: *mut sqlite3_file) -> c_int {
    drop(unsafe { Box::from_raw((*file.cast::<Slot>()).file) });
    ffi::SQLITE_OK
}

unsafe extern "C" fn read(
    file: *mut sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    let (length, offset) = (length as usize, offset as u64);
    // The buffer may be uninitialised, and what is beyond the file's end must read as zeros.
    let bytes = unsafe {
        buffer.cast::<u8>().write_bytes(0, length);
        slice::from_raw_parts_mut(buffer.cast::<u8>(), length)
    };
    let size = match unsafe { file_of(file) } {
        OpenFile::Main(main) => main.read(bytes, offset).and_then(|()| main.database.size()),
        OpenFile::Temporary(file) => file.read(bytes, offset).map(|()| file.size()),
        OpenFile::Journal(journal, main) => journal
            .read(bytes, offset, unsafe { database_of(*main) })
            .map(|()| journal.size()),
    };
    match size {
        Ok(size) if size < offset + length as u64 => ffi::SQLITE_IOERR_SHORT_READ,
        other => code(other.map(drop), ffi::SQLITE_IOERR_READ),
    }
}

unsafe extern "C" fn write(
    file: *mut sqlite3_file,
    buffer: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    let bytes = unsafe { slice::from_raw_parts(buffer.cast::<u8>(), length as usize) };
    let result = match unsafe { file_of(file) } {
        OpenFile::Main(main) => main.write(bytes, offset as u64),
        OpenFile::Temporary(file) => file.write(bytes, offset as u64),
        OpenFile::Journal(journal, main) => {
            journal.write(bytes, offset as u64, unsafe { database_of(*main) })
        }
    };
    code(result, ffi::SQLITE_IOERR_WRITE)
}

unsafe extern "C" fn truncate(file: *mut sqlite3_file, size: i64) -> c_int {
    let result = match unsafe { file_of(file) } {
        OpenFile::Main(main) => main.database.truncate(size as u64),
        OpenFile::Temporary(file) => file.truncate(size as u64),
        OpenFile::Journal(journal, main) => {
            journal.truncate(size as u64, unsafe { database_of(*main) })
        }
    };
    code(result, ffi::SQLITE_IOERR_TRUNCATE)
}

/// The commit syncs, later.
unsafe extern "C" fn sync(_: *mut sqlite3_file, _: c_int) -> c_int {
    ffi::SQLITE_OK
}

unsafe extern "C" fn file_size(file: *mut sqlite3_file, out_size: *mut i64) -> c_int {
    let size = match unsafe { file_of(file) } {
        OpenFile::Main(main) => main.database.size(),
        OpenFile::Temporary(file) => Ok(file.size()),
        OpenFile::Journal(journal, _) => Ok(journal.size()),
    };
    let result = size.map(|size| unsafe { *out_size = size as i64 });
    code(result, ffi::SQLITE_IOERR_FSTAT)
}

unsafe extern "C" fn lock(file: *mut sqlite3_file, level: c_int) -> c_int {
    let result = unsafe { main_of(file) }.map_or(Ok(()), |main| main.lock(level));
    code(result, ffi::SQLITE_IOERR_LOCK)
}

unsafe extern "C" fn unlock(file: *mut sqlite3_file, level: c_int) -> c_int {
    if let Some(main) = unsafe { main_of(file) } {
        main.unlock(level);
    }
    ffi::SQLITE_OK
}

/// SQLite asks this only about a journal that was left behind.
unsafe extern "C" fn check_reserved_lock(_: *mut sqlite3_file, is_held: *mut c_int) -> c_int {
    unsafe { *is_held = 0 };
    ffi::SQLITE_OK
}

unsafe extern "C" fn file_control(
    file: *mut sqlite3_file,
    operation: c_int,
    argument: *mut c_void,
) -> c_int {
    match (unsafe { main_of(file) }, operation) {
        (Some(main), ffi::SQLITE_FCNTL_COMMIT_PHASETWO) => {
            code(main.commit(), ffi::SQLITE_IOERR_WRITE)
        }
        (Some(main), ffi::SQLITE_FCNTL_PRAGMA) => {
            // The argument is an array of the result, the pragma's name, and its value or null.
            let [_, name, value] = unsafe { *argument.cast::<[*const c_char; 3]>() };
            let text = |text| unsafe { CStr::from_ptr(text) }.to_string_lossy();
            if value.is_null() || main.allow_pragma(&text(name), &text(value)) {
                ffi::SQLITE_NOTFOUND
            } else {
                ffi::SQLITE_ERROR
            }
        }
        _ => ffi::SQLITE_NOTFOUND,
    }
}

unsafe extern "C" fn sector_size(_: *mut sqlite3_file) -> c_int {
    512
}

/// These keep SQLite from journalling a page's neighbours, and from going back over its journal.
unsafe extern "C" fn device_characteristics(_: *mut sqlite3_file) -> c_int {
    ffi::SQLITE_IOCAP_SAFE_APPEND
        | ffi::SQLITE_IOCAP_SEQUENTIAL
        | ffi::SQLITE_IOCAP_POWERSAFE_OVERWRITE
}
