//! The simulation's memory, and SQLite's, comes from mimalloc.
//!
//! The C library's allocator would take a sixth of a seed's time. SQLite would also count its memory under one lock, for
//! which the threads of the tests would queue.

#![expect(
    unsafe_code,
    reason = "SQLite can be configured only through its C interface"
)]

use std::{
    ffi::{c_int, c_void},
    ptr::null_mut,
};

use rusqlite::ffi::{
    SQLITE_CONFIG_MALLOC, SQLITE_CONFIG_MEMSTATUS, SQLITE_OK, sqlite3_config, sqlite3_mem_methods,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

unsafe extern "C" {
    safe fn mi_malloc(bytes: usize) -> *mut c_void;
    fn mi_realloc(block: *mut c_void, bytes: usize) -> *mut c_void;
    fn mi_free(block: *mut c_void);
    fn mi_usable_size(block: *const c_void) -> usize;
}

// SQLite takes these settings only before its first use, and any test may be the first.
ctor::declarative::ctor! {
    #[ctor(unsafe)]
    fn configure_sqlite() {
        let methods = sqlite3_mem_methods {
            xMalloc: Some(allocate),
            xFree: Some(mi_free),
            xRealloc: Some(resize),
            xSize: Some(size_of_block),
            xRoundup: Some(round_up),
            xInit: Some(start),
            xShutdown: None,
            pAppData: null_mut(),
        };
        // SAFETY: no other thread has started yet, and SQLite copies the table.
        unsafe {
            assert_eq!(sqlite3_config(SQLITE_CONFIG_MALLOC, &raw const methods), SQLITE_OK);
            assert_eq!(sqlite3_config(SQLITE_CONFIG_MEMSTATUS, 0), SQLITE_OK);
        }
    }
}

extern "C" fn allocate(bytes: c_int) -> *mut c_void {
    mi_malloc(bytes as usize)
}

unsafe extern "C" fn resize(block: *mut c_void, bytes: c_int) -> *mut c_void {
    // SAFETY: SQLite passes only blocks that it got from here.
    unsafe { mi_realloc(block, bytes as usize) }
}

unsafe extern "C" fn size_of_block(block: *mut c_void) -> c_int {
    // SAFETY: as above.
    c_int::try_from(unsafe { mi_usable_size(block) }).unwrap_or(c_int::MAX)
}

extern "C" fn round_up(bytes: c_int) -> c_int {
    (bytes + 7) & !7
}

extern "C" fn start(_: *mut c_void) -> c_int {
    SQLITE_OK
}
