//! Zeroing the bytes of a table's pages that hold no row.
//!
//! SQLite's `dbstat` lists the pages, and its `sqlite_dbpage` reads and writes them in the open transaction. Only a page
//! that has something in those bytes is written. They mean nothing to SQLite, so what it has cached of a page stays true.
//! The layout is that of <https://sqlite.org/fileformat2.html#b_tree_pages>.

use std::ops::Range;

use rusqlite::{Connection, config::DbConfig};

use crate::{Error, Result};

/// An overflow page starts with the number of the next, and a free block with the place of the next and its own length.
const LINK_BYTES: usize = 4;

#[derive(Clone, Copy)]
enum PageKind {
    Leaf,
    Interior,
    /// It holds so many bytes of a long row.
    Overflow(usize),
}

/// Whether this SQLite has been built with `sqlite_dbpage`. An app that builds the library in its own workspace decides that.
pub(super) fn can_be_zeroed(connection: &Connection) -> Result<bool> {
    let sql = "SELECT 1 FROM pragma_module_list WHERE name = 'sqlite_dbpage'";
    Ok(connection.prepare_cached(sql)?.exists([])?)
}

/// Zeroes them in a table and its indexes, if it exists.
pub(super) fn zero(connection: &Connection, table: &str) -> Result<()> {
    let usable = usable_bytes(connection)?;
    let mut pages = Vec::new();
    for tree in trees_of(connection, table)? {
        find_pages_to_zero(connection, &tree, usable, &mut pages)?;
    }
    if pages.is_empty() {
        return Ok(());
    }
    // No SQL but the statement below runs meanwhile.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, false)?;
    let outcome = pages.into_iter().try_for_each(|(number, kind)| {
        let mut page = read_page(connection, number)?;
        for range in unused_ranges(&page, usable, kind)? {
            page[range].fill(0);
        }
        let sql = "UPDATE sqlite_dbpage SET data = ? WHERE pgno = ?";
        connection.prepare_cached(sql)?.execute((page, number))?;
        Ok(())
    });
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, true)?;
    outcome
}

/// The names of the table's b-trees.
fn trees_of(connection: &Connection, table: &str) -> Result<Vec<String>> {
    let sql =
        "SELECT name FROM main.sqlite_schema WHERE tbl_name = ? COLLATE NOCASE AND rootpage > 0";
    let mut select = connection.prepare_cached(sql)?;
    let names = select.query_map([table], |row| row.get(0))?;
    Ok(names.collect::<Result<_, _>>()?)
}

fn find_pages_to_zero(
    connection: &Connection,
    tree: &str,
    usable: usize,
    found: &mut Vec<(u32, PageKind)>,
) -> Result<()> {
    let sql = "SELECT pageno, pagetype, payload, data FROM dbstat CROSS JOIN sqlite_dbpage
               WHERE name = ? AND unused > 0 AND pgno = pageno";
    let mut select = connection.prepare_cached(sql)?;
    let mut pages = select.query([tree])?;
    while let Some(row) = pages.next()? {
        let kind = match row.get_ref(1)?.as_bytes().unwrap_or_default() {
            b"leaf" => PageKind::Leaf,
            b"internal" => PageKind::Interior,
            b"overflow" => PageKind::Overflow(row.get::<_, u16>(2)?.into()),
            _ => return Err(damaged()),
        };
        let page = row.get_ref(3)?.as_bytes().unwrap_or_default();
        let is_clean = |range: Range<usize>| page[range].iter().fold(0, |all, it| all | it) == 0;
        if !unused_ranges(page, usable, kind)?.into_iter().all(is_clean) {
            found.push((row.get(0)?, kind));
        }
    }
    Ok(())
}

/// Each is within the page's first `usable` bytes. Between cells there can also be up to three bytes that no list names,
/// which are what is left of a free block's link.
fn unused_ranges(page: &[u8], usable: usize, kind: PageKind) -> Result<Vec<Range<usize>>> {
    let page = page.get(..usable).ok_or_else(damaged)?;
    let number_at = |at: usize| match page.get(at..at + 2) {
        Some(&[high, low]) => Ok(usize::from(u16::from_be_bytes([high, low]))),
        Some(_) | None => Err(damaged()),
    };
    let checked = |range: Range<usize>| page.get(range.clone()).map(|_| range).ok_or_else(damaged);
    let header_bytes = match kind {
        PageKind::Overflow(held) => return Ok(vec![checked(LINK_BYTES + held..usable)?]),
        PageKind::Leaf => 8,
        PageKind::Interior => 12,
    };
    // A header says 0 for 65,536.
    let cells_start = Some(number_at(5)?).filter(|it| *it > 0).unwrap_or(1 << 16);
    let mut ranges = vec![checked(header_bytes + 2 * number_at(3)?..cells_start)?];
    let (mut block, mut end) = (number_at(1)?, cells_start);
    while block != 0 {
        // The blocks are listed in order, so this also ends a cycle.
        if block < end {
            return Err(damaged());
        }
        end = block + number_at(block + 2)?;
        ranges.push(checked(block + LINK_BYTES..end)?);
        block = number_at(block)?;
    }
    Ok(ranges)
}

/// The rest of each page is kept for a checksum or for encryption.
fn usable_bytes(connection: &Connection) -> Result<usize> {
    let first = read_page(connection, 1)?;
    let reserved = first.get(20).ok_or_else(damaged)?;
    Ok(first.len() - usize::from(*reserved))
}

fn read_page(connection: &Connection, number: u32) -> Result<Vec<u8>> {
    let mut select = connection.prepare_cached("SELECT data FROM sqlite_dbpage WHERE pgno = ?")?;
    Ok(select.query_one([number], |row| row.get(0))?)
}

fn damaged() -> Error {
    Error::Damaged("page")
}
