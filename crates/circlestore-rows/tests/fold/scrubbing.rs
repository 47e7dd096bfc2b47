//! A scrub leaves no trace of a purged circle, and writes little however many other rows share its tables.
#![allow(unsafe_code)]

use std::ptr;

use circlestore_protocol::Audience;
use rusqlite::{Connection, ffi};
use tempfile::TempDir;

use crate::{
    checkpoints::series,
    device::{A, B, Device},
};

const TASKS: &str = "
    CREATE TABLE task (audience TEXT NOT NULL DEFAULT 'store' REFERENCES circlestore_audiences, id INTEGER NOT NULL,
      title TEXT, details TEXT, PRIMARY KEY (audience, id));
    CREATE INDEX by_title ON task (title);";

struct OnDisk {
    device: Device,
    folder: TempDir,
}

impl OnDisk {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let connection = Connection::open(folder.path().join("rows")).unwrap();
        (connection.execute_batch("PRAGMA journal_mode = wal; PRAGMA wal_autocheckpoint = 0"))
            .unwrap();
        let device = Device::on(connection, TASKS, &[A, B]);
        Self { device, folder }
    }

    /// Commits, and returns how many pages have been written since the last call.
    fn settle(&mut self) -> u32 {
        self.device.rows.commit().unwrap();
        let connection = self.device.rows.connection();
        let pages = connection.query_one("PRAGMA wal_checkpoint", [], |row| row.get(1));
        (connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")).unwrap();
        self.device.rows.begin().unwrap();
        pages.unwrap()
    }

    fn scrub(&mut self, audience: impl Into<Audience>) -> u32 {
        self.settle();
        for table in self.device.rows.tables_to_scrub(audience.into()) {
            self.device.rows.scrub(&table).unwrap();
        }
        self.settle()
    }

    fn has_a_trace(&self) -> bool {
        let bytes = std::fs::read(self.folder.path().join("rows")).unwrap();
        bytes.windows(6).any(|it| it == b"secret")
    }

    /// Mixes two circles' rows in pages that SQLite rebalances again and again, and purges one.
    fn purge_a_busy_circle(&mut self) {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..4000 {
            let (circle, word) = [("$A", "secret"), ("$B", "public")][random.usize(..2)];
            let (id, rank) = (random.u32(..400), random.u32(..1000));
            let title = word.repeat(random.usize(1..40));
            let details = word.repeat(random.usize(1..20) * [1, 1, 1, 100][random.usize(..4)]);
            self.device.write(&format!(
                "INSERT INTO task VALUES ({circle}, {id}, '{rank} {title}', '{details}')
                 ON CONFLICT DO UPDATE SET title = excluded.title, details = excluded.details"
            ));
        }
        self.settle();
        self.device.rows.purge(A).unwrap();
        self.settle();
    }

    fn assert_a_scrub_wipes_what_a_purge_leaves(mut self) {
        self.purge_a_busy_circle();
        assert!(self.has_a_trace());
        let rows = self.device.read("SELECT * FROM task ORDER BY id");
        self.scrub(A);
        assert!(!self.has_a_trace());
        assert_eq!(self.device.read("SELECT * FROM task ORDER BY id"), rows);
        let connection = self.device.rows.connection();
        let soundness = connection.query_one("PRAGMA integrity_check", [], |row| row.get(0));
        assert_eq!(soundness, Ok("ok".to_owned()));
    }
}

#[test]
fn a_scrub_wipes_the_old_copies_of_cells_that_sqlite_has_moved() {
    OnDisk::new().assert_a_scrub_wipes_what_a_purge_leaves();
}

#[test]
fn so_it_does_where_sqlite_is_built_without_access_to_its_pages() {
    let disk = OnDisk::new();
    // SAFETY: the connection is open, and a null module removes the one of that name.
    let code = unsafe {
        let connection = disk.device.rows.connection().handle();
        let name = c"sqlite_dbpage".as_ptr();
        ffi::sqlite3_create_module_v2(connection, name, ptr::null(), ptr::null_mut(), None)
    };
    assert_eq!(code, ffi::SQLITE_OK);
    disk.assert_a_scrub_wipes_what_a_purge_leaves();
}

#[test]
fn leaving_a_small_circle_does_not_write_the_stores_rows_again() {
    let mut disk = OnDisk::new();
    disk.device.write(&format!(
        "{} INSERT INTO task SELECT 'store', i, i * 7919 % 20000, hex(zeroblob(20)) FROM series",
        series(20_000)
    ));
    assert!(disk.settle() > 500);
    let [_, second] = [(A, "$A"), (B, "$B")].map(|(circle, name)| {
        (disk.device).write(&format!("INSERT INTO task VALUES ({name}, 1, 5, 'secret')"));
        disk.device.rows.purge(circle).unwrap();
        disk.scrub(circle)
    });
    assert!(second < 10, "{second} pages");
    assert!(!disk.has_a_trace());
    let (rows, left) = (&disk.device.rows, B.into());
    let cost = rows.cost_of_scrubbing(&rows.synced_tables_to_scrub(left), u64::MAX);
    assert!(cost.unwrap() < 3000);
}
