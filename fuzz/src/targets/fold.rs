//! Opened parts from a dishonest writer: each gets a verdict, an outsider and a member hold the
//! same store, a late joiner gets the same circle, the digests are true to the rows, and no
//! reference dangles.

use std::cell::RefCell;

use circlestore_protocol::{Audience, Position};
use circlestore_rows::{Draft, FoldInput, OpenedPart, Rows, WritePurpose};

use crate::{
    frames,
    tables::{self, CIRCLE},
};

thread_local! {
    static READERS: RefCell<([Rows; 2], Draft)> = RefCell::new(([true, false].map(tables::reader), first_write()));
}

fn first_write() -> Draft {
    let mut rows = tables::empty();
    rows.install(tables::SCHEMA).unwrap();
    tables::first_write(&mut rows)
}

/// Frames come in pairs: a write's store part and its circle part. An empty one is absent. A part
/// that says why it would be withdrawn is withdrawn.
pub fn run(input: &[u8]) {
    let frames: Vec<_> = frames::split(input).collect();
    let opened: Vec<_> = frames.chunks(2).map(open).collect();
    let writes: Vec<_> = opened.iter().zip((2..).map(Position)).map(place).collect();
    READERS.with_borrow_mut(|([member, outsider], first)| {
        member.begin().and_then(|()| outsider.begin()).unwrap();
        for (position, write) in &writes {
            tables::fold(
                member,
                true,
                *position,
                write.withdrawn,
                write.parts.clone(),
            );
            tables::fold(
                outsider,
                false,
                *position,
                write.withdrawn,
                write.parts.clone(),
            );
        }
        assert_eq!(
            member.digest(Audience::Store).unwrap(),
            outsider.digest(Audience::Store).unwrap()
        );
        tables::assert_digests_are_true(member);
        assert_eq!(member.query(DANGLING, &[]).unwrap().rows.concat(), []);
        join_late(outsider, first, &writes);
        assert_eq!(
            member.digest(CIRCLE).unwrap(),
            outsider.digest(CIRCLE).unwrap()
        );
        writes
            .iter()
            .take(3)
            .for_each(|(_, write)| restore(member, write));
        member
            .rollback()
            .and_then(|()| outsider.rollback())
            .unwrap();
    });
}

fn open(pair: &[&[u8]]) -> Vec<(Audience, Option<OpenedPart>)> {
    let present = [Audience::Store, CIRCLE]
        .into_iter()
        .zip(pair)
        .filter(|(_, bytes)| !bytes.is_empty());
    present
        .map(|(audience, bytes)| (audience, OpenedPart::decode(bytes).ok()))
        .collect()
}

fn place(
    (opened, position): (&Vec<(Audience, Option<OpenedPart>)>, Position),
) -> (Position, FoldInput<'_>) {
    let parts: Vec<_> = opened
        .iter()
        .map(|(audience, part)| (*audience, part.as_ref()))
        .collect();
    let withdrawn = parts
        .iter()
        .any(|(_, part)| part.is_some_and(|part| part.withdrawn_for.is_some()));
    (position, tables::write(position, withdrawn, parts))
}

fn join_late(rows: &mut Rows, first: &Draft, writes: &[(Position, FoldInput<'_>)]) {
    let (circle, first) = (
        CIRCLE.circle().unwrap(),
        tables::write(Position(1), false, tables::parts_of(first)),
    );
    for (position, write) in [(Position(1), first)].iter().chain(writes) {
        rows.fold_lagging(circle, *position, write).unwrap();
    }
    rows.end_lag(circle, Position(1 + writes.len() as u64))
        .unwrap();
}

/// Whatever a write left in the conflicts can be made into another, or is refused by name.
fn restore(rows: &Rows, write: &FoldInput<'_>) {
    if let Err(error) = rows.resolver().draft_restoration(write.id, None) {
        assert!(!tables::is_failure(&error), "{error}");
    }
}

const DANGLING: &str = "
    SELECT 't.parent' FROM t AS child WHERE parent NOT NULL AND NOT EXISTS (SELECT 1 FROM t WHERE id = child.parent)
    UNION SELECT 'list.t' FROM list WHERE t NOT NULL AND NOT EXISTS (SELECT 1 FROM t WHERE id = list.t)
    UNION SELECT 'item.code' FROM item WHERE code NOT NULL AND NOT EXISTS (SELECT 1 FROM t WHERE code = item.code)
    UNION SELECT 'item.list' FROM item WHERE place NOT NULL AND list NOT NULL
        AND NOT EXISTS (SELECT 1 FROM list WHERE audience = place AND id = item.list)
    UNION SELECT 'typed.other' FROM typed AS child WHERE other NOT NULL
        AND NOT EXISTS (SELECT 1 FROM typed WHERE id = child.other)";

const EMPTYING: &str =
    "DELETE FROM item; DELETE FROM list; DELETE FROM stock; DELETE FROM t; DELETE FROM typed";

/// Honest writes made from one state, alone and then all in a row, where they conflict. Then
/// a delete of every row, and its undo.
pub fn seeds() -> Vec<Vec<u8>> {
    let mut rows = tables::reader(true);
    rows.begin().unwrap();
    let writes = [
        "INSERT INTO t (id, code, real, n, parent) VALUES (3, 'c', 0.5, 7, 2); INSERT INTO item (circle, code) VALUES ($C, 'C')",
        "UPDATE t SET n = 'x', parent = 2 WHERE id = 1; UPDATE item SET code = 'a' WHERE id = 'j'",
        "INSERT INTO list VALUES ($C, 'n ', 2); INSERT INTO item VALUES ($C, 'k', $C, 'n', NULL)",
        "UPDATE typed SET doc = '{\"a\":2}', free = 1.5 WHERE id = x'02'; INSERT INTO typed VALUES (x'03', '[]', x'', x'02')",
        "UPDATE stock SET holder = 'Ben', count = count - 1, weight = 2.5",
        "DELETE FROM typed; DELETE FROM list WHERE id = 'l'",
        "DELETE FROM t WHERE id = 2; DELETE FROM list WHERE id = 'm'",
    ];
    let pairs = writes.map(|sql| {
        let parts = tables::draft(&mut rows, sql).parts;
        [Audience::Store, CIRCLE].map(|audience| {
            parts
                .get(&audience)
                .map(OpenedPart::encode)
                .unwrap_or_default()
        })
    });
    let mut first = first_write().parts;
    let undo = [Audience::Store, CIRCLE].map(|audience| {
        let mut part = first.remove(&audience).unwrap();
        part.terms.purpose = WritePurpose::Restore(None);
        part.encode()
    });
    let emptying = tables::draft(&mut rows, EMPTYING).parts;
    let emptying = [Audience::Store, CIRCLE].map(|audience| emptying[&audience].encode());
    let undone = [emptying, undo];
    pairs
        .iter()
        .map(|pair| frames::join(pair))
        .chain([&pairs[..], &undone].map(|it| frames::join(it.as_flattened())))
        .collect()
}
