//! Compiles the few lines of C that `src/native/file_locks.rs` needs.

fn main() {
    println!("cargo::rerun-if-changed=src/native/file_locks.c");
    #[cfg(feature = "native")]
    cc::Build::new()
        .file("src/native/file_locks.c")
        .compile("circlestore_file_locks");
}
