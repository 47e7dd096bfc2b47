//! Opened parts from a dishonest writer: each gets a verdict, an outsider and a member hold the same store, the
//! digests are true to the rows, and no reference dangles.

use std::cell::RefCell;

use circlestore_protocol::{Audience, Position};
use circlestore_rows::{Part, Rows};

use crate::{
    frames,
    tables::{self, CIRCLE},
};

thread_local! {
    static READERS: RefCell<[Rows; 2]> = RefCell::new([true, false].map(tables::reader));
}

/// Frames come in pairs: a write's store part and its circle part. An empty one is absent. A part that says why it
/// would be withdrawn is withdrawn.
pub fn run(input: &[u8]) {
    let frames: Vec<_> = frames::split(input).collect();
    READERS.with_borrow_mut(|[member, outsider]| {
        member.begin().and_then(|()| outsider.begin()).unwrap();
        for (pair, position) in frames.chunks(2).zip((2..).map(Position)) {
            let present =
                [Audience::Store, CIRCLE].into_iter().zip(pair).filter(|(_, bytes)| !bytes.is_empty());
            let opened: Vec<_> =
                present.map(|(audience, bytes)| (audience, Part::decode(bytes).ok())).collect();
            let parts: Vec<_> = opened.iter().map(|(audience, part)| (*audience, part.as_ref())).collect();
            let withdrawn =
                parts.iter().any(|(_, part)| part.is_some_and(|part| part.withdrawn_for.is_some()));
            tables::fold(member, true, position, withdrawn, parts.clone());
            tables::fold(outsider, false, position, withdrawn, parts);
        }
        assert_eq!(member.digest(Audience::Store).unwrap(), outsider.digest(Audience::Store).unwrap());
        tables::assert_digests_are_true(member);
        assert_eq!(member.query(DANGLING, &[]).unwrap().rows.concat(), []);
        member.rollback().and_then(|()| outsider.rollback()).unwrap();
    });
}

const DANGLING: &str = "
    SELECT 't.parent' FROM t AS child WHERE parent NOT NULL AND NOT EXISTS (SELECT 1 FROM t WHERE id = child.parent)
    UNION SELECT 'list.t' FROM list WHERE t NOT NULL AND NOT EXISTS (SELECT 1 FROM t WHERE id = list.t)
    UNION SELECT 'item.code' FROM item WHERE code NOT NULL AND NOT EXISTS (SELECT 1 FROM t WHERE code = item.code)
    UNION SELECT 'item.list' FROM item WHERE place NOT NULL AND list NOT NULL
        AND NOT EXISTS (SELECT 1 FROM list WHERE audience = place AND id = item.list)
    UNION SELECT 'typed.other' FROM typed AS child WHERE other NOT NULL
        AND NOT EXISTS (SELECT 1 FROM typed WHERE id = child.other)";

/// Honest writes made from one state, alone and then all in a row, where they conflict.
pub fn seeds() -> Vec<Vec<u8>> {
    let mut rows = tables::reader(true);
    rows.begin().unwrap();
    let writes = [
        "INSERT INTO t (id, code, real, n, parent) VALUES (3, 'c', 0.5, 7, 2); INSERT INTO item (circle, code) VALUES ($C, 'C')",
        "UPDATE t SET n = 'x', parent = 2 WHERE id = 1; UPDATE item SET code = 'a' WHERE id = 'j'",
        "INSERT INTO list VALUES ($C, 'n ', 2); INSERT INTO item VALUES ($C, 'k', $C, 'n', NULL)",
        "UPDATE typed SET doc = '{\"a\":2}', free = 1.5 WHERE id = x'02'; INSERT INTO typed VALUES (x'03', '[]', x'', x'02')",
        "DELETE FROM typed; DELETE FROM list WHERE id = 'l'",
        "DELETE FROM t WHERE id = 2; DELETE FROM list WHERE id = 'm'",
    ];
    let pairs = writes.map(|sql| {
        let parts = tables::draft(&mut rows, sql).parts;
        [Audience::Store, CIRCLE].map(|audience| parts.get(&audience).map(Part::encode).unwrap_or_default())
    });
    pairs.iter().map(|pair| frames::join(pair)).chain([frames::join(pairs.as_flattened())]).collect()
}
