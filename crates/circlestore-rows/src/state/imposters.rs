//! Writing to one b-tree at a time.
//!
//! SQL changes a table and all its indexes together. An [imposter table] is a second declaration of
//! the b-tree of a table or of an index, through which that one can be changed alone. SQLite's own
//! extension for bulk updates, RBU, is built on them. An imposter exists only in the memory of one
//! connection, and nothing about it is stored.
//!
//! [imposter table]: https://sqlite.org/imposter.html

use std::ffi::c_int;

use rusqlite::{Connection, ffi};
use serde::{Deserialize, Serialize};

use crate::{Error, Result, schema::quote};

/// An imposter's name is this, followed by the name of the table that it stands for, or else by one
/// that no table has.
pub(crate) const IMPOSTER: &str = "circlestore__imposter_";

/// The index by which SQLite finds a row from its primary key, in a table that has a rowid beside
/// that key. An imposter of the table keeps it up.
#[derive(Serialize, Deserialize)]
pub(crate) struct KeyIndex {
    pub(crate) name: String,
    /// What stands between the parentheses of a CREATE INDEX that describes it.
    pub(crate) terms: String,
}

/// What one connection knows of imposter tables.
#[derive(Default)]
pub(crate) struct Imposters {
    may_have_any: bool,
}

impl Imposters {
    /// Declares an imposter for the table or index called `original`, unless there is one. Its
    /// `definition` is what follows the name in CREATE TABLE, and must describe the same b-tree.
    pub(crate) fn declare_imposter(
        &mut self,
        connection: &Connection,
        name: &str,
        original: &str,
        definition: &str,
        key: Option<&KeyIndex>,
    ) -> Result<()> {
        // This also makes SQLite read its schema, which it must have done by now.
        if connection.table_exists(Some("main"), name)? {
            return Ok(());
        }
        let select = "SELECT rootpage FROM sqlite_schema WHERE name = ? AND type <> 'trigger'";
        let root_of = |original: &str| connection.query_one(select, [original], |row| row.get(0));
        let table = quote(name);
        let mut b_trees = vec![(
            root_of(original)?,
            format!("CREATE TABLE {table} {definition}"),
        )];
        if let Some(KeyIndex {
            name: original,
            terms,
        }) = key
        {
            let index = quote(&format!("{IMPOSTER}{original}"));
            let create = format!("CREATE UNIQUE INDEX {index} ON {table} ({terms})");
            b_trees.push((root_of(original)?, create));
        }
        self.may_have_any = true;
        for (root, create) in b_trees {
            control(connection, true, root);
            let declared = connection.execute_batch(&create);
            control(connection, false, 0);
            // A table that was left without its index would damage that index.
            declared.inspect_err(|_| self.forget_imposters(connection))?;
        }
        // A build of SQLite without imposters would have made a real table, and rows would be lost in it.
        match connection.prepare(select)?.exists([name])? {
            true => Err(Error::Damaged(
                "build of SQLite, which has no imposter tables",
            )),
            false => Ok(()),
        }
    }

    /// No statement may be running.
    pub(crate) fn forget_imposters(&mut self, connection: &Connection) {
        if std::mem::take(&mut self.may_have_any) {
            control(connection, false, 1);
        }
    }
}

/// While it `is_on`, CREATE TABLE declares an imposter for the b-tree at `root`. Switching it off
/// with a `root` other than 0 makes SQLite read its schema again, and so forget all imposters.
fn control(connection: &Connection, is_on: bool, root: c_int) {
    // SAFETY: the connection is open, and these are the arguments that the operation takes.
    #[allow(unsafe_code)]
    unsafe {
        ffi::sqlite3_test_control(
            ffi::SQLITE_TESTCTRL_IMPOSTER,
            connection.handle(),
            c"main".as_ptr(),
            c_int::from(is_on),
            root,
        );
    }
}
