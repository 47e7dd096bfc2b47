//! Reading a staff directory from CSV, as spreadsheets save it.

use std::{collections::BTreeMap, path::Path};

use circlestore::staff::{Listing, Role, name_key};
use csv::{ReaderBuilder, StringRecord};
use encoding_rs::Encoding;
use unicode_normalization::UnicodeNormalization;

use super::placeholders;
use crate::{CommandFailure, Result};

const COLUMNS: [&str; 4] = ["id", "name", "circle", "role"];
/// The headings of the optional column with the name that a person had before, in lower case and with letters only.
const FORMER_NAME: [&str; 2] = ["formername", "previousname"];
const DELIMITERS: [u8; 4] = *b",;\t|";
/// Together they fit in a sealed name.
const ID_BYTES: usize = 100;
const NAME_BYTES: usize = 150;
/// How many bad lines an error lists.
const LISTED: usize = 10;

/// What a file says.
#[derive(Debug, PartialEq)]
pub struct Content {
    pub listing: Listing,
    /// By id, where the file has that column and the cell is not empty.
    pub former_names: BTreeMap<String, String>,
    pub open_row: Option<OpenRow>,
}

/// A last row with no line end, whose last cell could be the start of another value.
#[derive(Debug, PartialEq)]
pub struct OpenRow {
    pub id: String,
    /// The column of that cell.
    pub column: &'static str,
}

pub fn read(path: &Path, encoding: &'static Encoding) -> Result<Content> {
    let bytes = std::fs::read(path).map_err(|source| CommandFailure::Unreadable {
        path: path.into(),
        source,
    })?;
    parse(&String::from_iter(encoding.decode(&bytes).0.nfc())).map_err(|mut problems| {
        if problems.len() > LISTED {
            let more = problems.split_off(LISTED).len();
            problems.push(format!("and {more} more"));
        }
        CommandFailure::BadDirectory(path.into(), problems.join("\n"))
    })
}

/// Fails with what is wrong on each bad line.
fn parse(text: &str) -> Result<Content, Vec<String>> {
    // The header is the first row that has the columns. It settles the delimiter, and what is above it is a title.
    let table = DELIMITERS.into_iter().find_map(|delimiter| {
        let mut builder = ReaderBuilder::new();
        builder
            .delimiter(delimiter)
            .has_headers(false)
            .flexible(true);
        // Reading text from memory, in rows of any length, cannot fail.
        let mut rows = builder
            .from_reader(text.as_bytes())
            .into_records()
            .flatten();
        let header = rows.find_map(|it| Header::of(trimmed(&it), delimiter.into()))?;
        Some((header, rows))
    });
    let Some((header, rows)) = table else {
        return Err(vec![
            "no line names each of the columns id, name, circle and role once".into(),
        ]);
    };
    let (mut reader, mut problems) = (Reader::default(), Vec::new());
    let mut lines = Lines {
        text,
        offset: 0,
        line: 1,
    };
    let width = header.row.iter().filter(|it| !it.is_empty()).count();
    let (mut rows, mut open_row) = (rows.peekable(), None);
    let mut former_names = BTreeMap::new();
    while let Some(untrimmed) = rows.next() {
        let row = trimmed(&untrimmed);
        if row == header.row || row.iter().all(str::is_empty) {
            continue;
        }
        let line = lines.of(&untrimmed);
        let end = (rows.peek().and_then(StringRecord::position))
            .map_or(text.len(), |it| it.byte() as usize);
        let source = &text[lines.offset..end];
        if untrimmed.iter().any(|it| header.swallows_rows(it, source)) {
            problems.push(format!(
                "line {line}: a value runs on into the next lines; is a quote left open?"
            ));
            continue;
        }
        let has_no_end = rows.peek().is_none() && !text.ends_with(['\r', '\n']);
        if row.len() < width && has_no_end {
            problems.push(format!(
                "line {line}: the file ends before this row does, and may have been cut short"
            ));
            continue;
        }
        match header.cells(&row).and_then(|it| reader.add(line, it)) {
            Ok(id) => {
                let former_name = header.former_name.and_then(|it| row.get(it));
                if let Some(name) = former_name.filter(|it| !it.is_empty()) {
                    former_names.insert(id.clone(), name.to_owned());
                }
                if has_no_end {
                    open_row =
                        (header.open_column(&row, source)).map(|column| OpenRow { id, column })
                }
            }
            Err(problem) => problems.push(format!("line {line}: {problem}")),
        }
    }
    if problems.is_empty() {
        let listing = reader.listing;
        Ok(Content {
            listing,
            former_names,
            open_row,
        })
    } else {
        Err(problems)
    }
}

fn trimmed(row: &StringRecord) -> StringRecord {
    row.iter().map(str::trim).collect()
}

/// Finds rows' line numbers. A row's own position is before the empty lines above it, and counts only line feeds.
struct Lines<'a> {
    text: &'a str,
    offset: usize,
    line: usize,
}

impl Lines<'_> {
    fn of(&mut self, row: &StringRecord) -> usize {
        let rest = &self.text[row.position().map_or(self.offset, |it| it.byte() as usize)..];
        let start = self.text.len() - rest.trim_start_matches(['\r', '\n']).len();
        let passed = &self.text[std::mem::replace(&mut self.offset, start)..start];
        self.line += passed.matches(['\r', '\n']).count() - passed.matches("\r\n").count();
        self.line
    }
}

struct Header {
    row: StringRecord,
    delimiter: char,
    /// Where each of [`COLUMNS`] is.
    places: [usize; 4],
    former_name: Option<usize>,
}

impl Header {
    fn of(row: StringRecord, delimiter: char) -> Option<Self> {
        let [id, name, circle, role] = COLUMNS.map(|column| {
            let mut places = (0..row.len()).filter(|it| row[*it].eq_ignore_ascii_case(column));
            places.next().filter(|_| places.next().is_none())
        });
        let places = [id?, name?, circle?, role?];
        let letters = |it: &str| it.to_lowercase().replace([' ', '-', '_'], "");
        let former_name = row
            .iter()
            .position(|it| FORMER_NAME.contains(&letters(it).as_str()));
        Some(Self {
            row,
            delimiter,
            places,
            former_name,
        })
    }

    /// The column in which a row ends, unless the row would mean the same if it went on.
    fn open_column(&self, row: &StringRecord, source: &str) -> Option<&'static str> {
        let last = row.len() - 1;
        let column = COLUMNS[self.places.iter().position(|it| *it == last)?];
        // No role's name is the start of another's.
        let is_whole = column == "role" && !row[last].is_empty()
            || source.ends_with('"') && source.matches('"').count().is_multiple_of(2);
        (!is_whole).then_some(column)
    }

    /// Whether a cell has several lines only by a stray quote. `source` is the text of its row.
    fn swallows_rows(&self, cell: &str, source: &str) -> bool {
        let is_closed = || source.contains(&format!("\"{}\"", cell.replace('"', "\"\"")));
        // A second stray quote, some rows further on, closes the first properly.
        let is_a_row = |line: &str| {
            let cells = Vec::from_iter(line.split(self.delimiter).map(str::trim));
            matches!(self.places.map(|it| cells.get(it)), [Some(id), Some(name), Some(_), Some(role)]
                if !id.is_empty() && !name.is_empty() && parse_role(role).is_ok())
        };
        cell.contains(['\r', '\n']) && (!is_closed() || cell.split(['\r', '\n']).any(is_a_row))
    }

    fn cells<'a>(&self, row: &'a StringRecord) -> Result<[&'a str; 4], String> {
        if let Some(extra) = row.iter().skip(self.row.len()).find(|it| !it.is_empty()) {
            return Err(format!(
                "{extra:?} is beyond the last column; put quotes around a value that holds the delimiter"
            ));
        }
        let cells = self.places.map(|it| row.get(it).unwrap_or_default());
        for (column, cell) in COLUMNS.into_iter().zip(cells) {
            let most = if column == "id" { ID_BYTES } else { NAME_BYTES };
            if cell.contains(char::is_control) {
                return Err(format!(
                    "the {column} has a line break or a control character; is a quote left open?"
                ));
            } else if placeholders::is_error(cell) {
                return Err(format!(
                    "the {column} is {cell:?}, which a spreadsheet or an export writes for a value that it lacks"
                ));
            } else if column == "id" && placeholders::is_rounded_number(cell) {
                return Err(format!(
                    "the id {cell:?} has lost digits in a spreadsheet; format that column as text"
                ));
            } else if cell.len() > most {
                return Err(format!("the {column} has more than {most} bytes"));
            } else if cell.contains(char::REPLACEMENT_CHARACTER) {
                return Err(format!(
                    "{cell:?} is in another encoding; save the file as UTF-8, or pass one such as --encoding windows-1252"
                ));
            }
        }
        Ok(cells)
    }
}

#[derive(Default)]
struct Reader {
    listing: Listing,
    ids: Spellings,
    circles: Spellings,
}

impl Reader {
    /// Returns the row's id, as the listing has it.
    fn add(&mut self, line: usize, [id, name, circle, role]: [&str; 4]) -> Result<String, String> {
        // A column of numbers may be saved with a decimal point, and pasted text with no-break spaces.
        let id = id
            .strip_suffix(".0")
            .filter(|it| it.parse::<u64>().is_ok())
            .unwrap_or(id);
        let words = [name, circle].map(|it| Vec::from_iter(it.split_whitespace()).join(" "));
        let [name, circle] = words.each_ref().map(String::as_str);
        if id.is_empty() {
            return Err("the id is missing".into());
        } else if !name.contains(char::is_alphabetic) {
            return Err(format!("the id {id:?} has no name"));
        }
        let first = self.ids.first_line(id, line)?;
        let known = self
            .listing
            .people
            .entry(id.into())
            .or_insert_with(|| name.into());
        if known != name {
            return Err(format!(
                "the id {id:?} is {name:?} here, and {known:?} on line {first}"
            ));
        }
        let role = parse_role(role)?;
        if circle.is_empty() {
            return match role {
                Role::Member => Ok(id.into()),
                _ => Err(format!("the role {} needs a circle", role.name())),
            };
        }
        self.circles.first_line(circle, line)?;
        let members = self.listing.circles.entry(circle.into()).or_default();
        match members.insert(id.into(), role).filter(|it| *it != role) {
            Some(other) => Err(format!(
                "{name:?} is both {} and {} in {circle:?}",
                other.name(),
                role.name()
            )),
            None => Ok(id.into()),
        }
    }
}

/// How each value was first spelled, and on which line, under the form in which names are compared.
#[derive(Default)]
struct Spellings(BTreeMap<String, (String, usize)>);

impl Spellings {
    /// Fails for a second spelling, which may or may not mean the same.
    fn first_line(&mut self, value: &str, line: usize) -> Result<usize, String> {
        let (first, at) = self
            .0
            .entry(name_key(value))
            .or_insert_with(|| (value.into(), line));
        match first == value {
            true => Ok(*at),
            false => Err(format!("{value:?} is spelled {first:?} on line {at}")),
        }
    }
}

fn parse_role(text: &str) -> Result<Role, String> {
    match text.to_lowercase().replace([' ', '-', '_'], "").as_str() {
        "" | "member" => Ok(Role::Member),
        "manager" => Ok(Role::Manager),
        "readonly" => Ok(Role::ReadOnly),
        _ => Err(format!(
            "the role {text:?} is not member, manager or read-only"
        )),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLAIN: &str =
        "id,name,circle,role\n7,\"Ruiz, Zoë\",north,manager\n8,Eve,north,read-only\n9,Fay,,\n";

    #[test]
    fn what_spreadsheets_save_reads_like_a_plain_file() {
        let plain = parse(PLAIN).unwrap();
        assert_eq!(plain.listing.people["7"], "Ruiz, Zoë");
        assert_eq!(
            Vec::from_iter(plain.listing.circles["north"].values().copied()),
            [Role::Manager, Role::ReadOnly]
        );
        for text in [
            "sep=;\r\nStaff, May;;\r\n\r\nID;Name;Circle;Role;\r\n7;Ruiz, Zoë;north;Manager;\r\n;;;;\r\n8;Eve;north;Read only\r\n9;Fay\r\n",
            "role\tphone\tcircle\tname\tid\rmanager\t1\tnorth \tRuiz, Zoë\t 7\rread_only\t\tnorth\tEve\t8\r\t\t\tFay\t9\r",
            &PLAIN.repeat(2),
            &PLAIN.replace("7,", "7.0,").replace(' ', "\u{a0}"),
        ] {
            assert_eq!(parse(text).as_ref(), Ok(&plain), "{text}");
        }
    }

    #[test]
    fn neither_a_cut_nor_an_open_quote_in_another_column_goes_unnoticed() {
        for (rows, cause) in [
            ("7,Dan,north", "cut short"),
            (
                "7,Dan,north,,\"on leave\n8,Eve,north,,\n",
                "quote left open",
            ),
        ] {
            let problems = parse(&format!("id,name,circle,role,notes\n{rows}")).unwrap_err();
            assert!(problems[0].contains(cause), "{problems:?}");
        }
    }

    #[test]
    fn a_quoted_cell_may_have_several_lines_unless_they_are_rows() {
        let people = |notes: &str| {
            let text = format!("id,name,circle,role,notes\r\n7,Dan,north,,{notes}\r\n9,Fay,,,\r\n");
            parse(&text).map(|it| it.listing.people.len()).ok()
        };
        assert_eq!(people("\"Flat 2\n12 Elm Road, Oakby\""), Some(2));
        assert_eq!(
            people("\" \"\"Elms\"\"\r\n12, Elm Road, Oakby, Leeds, LS1\n\""),
            Some(2)
        );
        assert_eq!(people("\"away\n8,Eve,north,,5 ft 6\""), None);
        assert_eq!(people("\"away\n8,\"Eve\""), None);
    }

    #[test]
    fn a_bad_line_is_named_with_its_cause() {
        for (line, cause) in [
            (",Gus,north,", "id is missing"),
            ("10,Gus,#N/A,", "a value that it lacks"),
            ("10,#REF!,north,", "a value that it lacks"),
            ("\\N,Gus,north,", "a value that it lacks"),
            ("10,Gus,NULL,", "a value that it lacks"),
            ("7.70012E+11,Gus,north,", "lost digits"),
            ("Total,3", "has no name"),
            ("8,Gus,south,", "\"Eve\" on line 3"),
            ("10,Gus,North,", "spelled \"north\" on line 2"),
            ("10,Gus,north,boss", "\"boss\" is not"),
            ("10,Gus,,manager", "needs a circle"),
            ("8,Eve,north,member", "both read-only and member"),
            ("10,Hill, Gus,north,member", "beyond the last column"),
            ("10,\"Gus,north,\n11,Hal,north,", "quote left open"),
        ] {
            for end in ["\n", "\r\n", "\r"] {
                let problems = parse(&format!("{PLAIN}\n{line}\n").replace('\n', end)).unwrap_err();
                assert!(
                    matches!(&problems[..], [it] if it.starts_with("line 6:") && it.contains(cause)),
                    "{problems:?}"
                );
            }
        }
    }
}
