//! Random histories: an insider, an outsider and a late joiner each reach what the naive model
//! does.

use std::collections::BTreeSet;

use circlestore_protocol::{Audience, Position, WriteId};
use circlestore_rows::{OpenedPart, RowChange, Value, Verdicts, WritePurpose, schema::TableId};
use fastrand::Rng;

use crate::{
    device::{A, B, Device, Entry},
    model::{COLUMNS, Home, Model, TABLES, schema},
};

pub const AUDIENCES: [Audience; 3] = [Audience::Store, Audience::Circle(A), Audience::Circle(B)];

/// Few keys, in both cases, so that writes collide, and rows die and come back.
pub fn random_value(rng: &mut Rng, column: usize) -> Value {
    match column {
        4 => rng.i64(0..30).into(),
        1.. if rng.u8(..5) < 2 => Value::Null,
        _ => rng.choice(["a", "b", "c", "d", "A", "B"]).into(),
    }
}

fn random_part(rng: &mut Rng, audience: Audience, earlier: &[Entry]) -> OpenedPart {
    let elsewhere = if audience == Audience::Store {
        Home::Circle
    } else {
        Home::Store
    };
    let tables: Vec<usize> = (0..TABLES.len())
        .filter(|&table| TABLES[table].1 != elsewhere)
        .collect();
    let (mut part, mut keys) = (OpenedPart::default(), BTreeSet::new());
    for _ in 0..rng.choice([1, 1, 1, 2, 2, 3, 6]).unwrap() {
        let index = tables[rng.usize(..tables.len())];
        let row: Vec<Value> = (0..COLUMNS)
            .map(|column| random_value(rng, column))
            .collect();
        let (table, key) = (TableId(index as u16), vec![row[0].clone()]);
        let first_mutable = if TABLES[index].0 == "ward" { 2 } else { 1 };
        let updated: Vec<_> = row
            .iter()
            .cloned()
            .enumerate()
            .skip(first_mutable)
            .filter(|_| rng.bool())
            .collect();
        if keys.insert((index, row[0].as_text().unwrap().to_lowercase())) {
            part.changes.push(match rng.u8(..8) {
                0 => RowChange::Delete { table, key },
                1..4 if !updated.is_empty() => RowChange::Update {
                    table,
                    key,
                    values: updated,
                },
                _ => RowChange::Insert { table, values: row },
            });
        }
    }
    if rng.u8(..12) == 0 {
        // Also ids that are yet to be used, whose later loss a late reader must not see too early.
        part.after
            .push(WriteId(rng.usize(..earlier.len() + 5).to_le_bytes()));
    }
    if rng.u8(..6) == 0 {
        let position = |_| Position(rng.u64(..earlier.len() as u64 + 3));
        part.terms.purpose = WritePurpose::Dismiss((0..4).map(position).collect());
    }
    part
}

pub fn random_entry(rng: &mut Rng, log: &[Entry]) -> Entry {
    let chosen = rng.choice([1, 1, 1, 2, 2, 2, 4, 3, 3, 5, 6, 7]).unwrap();
    let audiences = (0..3)
        .filter(|bit| chosen >> bit & 1 == 1)
        .map(|bit| AUDIENCES[bit]);
    let entry = Entry::new(audiences.map(|audience| (audience, random_part(rng, audience, log))));
    let id = if rng.u8(..20) == 0 {
        rng.usize(..=log.len())
    } else {
        log.len()
    };
    Entry {
        id: WriteId(id.to_le_bytes()),
        withdrawn: rng.u8(..40) == 0,
        ..entry
    }
}

fn assert_rows(device: &Device, model: &Model) {
    for audience in device
        .circles
        .iter()
        .map(|&circle| circle.into())
        .chain([Audience::Store])
    {
        let mut actual = Vec::new();
        for (table, (name, home, _)) in TABLES.iter().enumerate() {
            let column = if *home == Home::Store {
                "'store'"
            } else {
                "audience"
            };
            let sql = format!("SELECT id, claim, first, second, n FROM {name} WHERE {column} = ?");
            let rows = device
                .rows
                .query(&sql, &[audience.to_string().into()])
                .unwrap()
                .rows;
            actual.extend(rows.into_iter().map(|row| (table, row)));
        }
        let expected = &model.0[&audience].rows;
        let same =
            actual.len() == expected.len() && actual.iter().all(|row| expected.contains(row));
        assert!(same, "{audience} has {actual:?}, not {expected:?}");
    }
}

/// Stacks some undecided writes on the device, checks what it shows, and takes them off again.
fn try_tentative_writes(rng: &mut Rng, device: &mut Device, model: &Model, log: &[Entry]) {
    let (mut shown, mut undos) = (model.clone(), Vec::new());
    for _ in 0..3 {
        let (entry, mut next) = (random_entry(rng, log), shown.clone());
        let holds = next.fold(&entry, false).values().all(Vec::is_empty);
        let (verdicts, undo) = device.show(&entry);
        assert_eq!(verdicts.applied(), holds, "{entry:?}");
        shown = if holds { next } else { shown };
        undos.push(undo);
    }
    assert_rows(device, &shown);
    undos
        .iter()
        .rev()
        .for_each(|undo| device.rows.shown().undo(undo).unwrap());
}

/// Replays some more of circle A, which always lags the joiner's store.
fn load(joiner: &mut Device, log: &[Entry], verdicts: &[Verdicts], range: std::ops::Range<usize>) {
    for index in range {
        let late = joiner
            .rows
            .fold_lagging(A, Position(index as u64 + 1), &log[index].seen_by(&[A]))
            .unwrap();
        assert_eq!(
            late.get(A.into()),
            verdicts[index].get(A.into()),
            "{:?}",
            log[index]
        );
    }
}

fn run_history(seed: u64, seen: &mut BTreeSet<String>) {
    let mut rng = Rng::with_seed(seed);
    let mut model = Model(
        AUDIENCES
            .map(|audience| (audience, Default::default()))
            .into(),
    );
    let [mut insider, mut outsider, mut joiner] =
        [&[A, B][..], &[], &[B]].map(|circles| Device::new(&schema(TABLES.len()), circles));
    let (mut log, mut verdicts) = (Vec::new(), Vec::new());
    for step in 0..400 {
        let entry = random_entry(&mut rng, &log);
        let (expected, reached) = (
            model.fold(&entry, entry.parts.len() > 1),
            insider.fold(&entry),
        );
        for (audience, verdict) in reached.iter() {
            let allowed = &expected[&audience];
            assert!(
                verdict.map_or_else(|loss| allowed.contains(&loss), |()| allowed.is_empty()),
                "{reached:?} is not {expected:?} for {entry:?}"
            );
        }
        for reader in [&mut outsider, &mut joiner] {
            reader
                .fold(&entry)
                .iter()
                .for_each(|(audience, verdict)| assert_eq!(Some(verdict), reached.get(audience)));
        }
        assert_rows(&insider, &model);
        log.push(entry);
        verdicts.push(reached);
        if rng.u8(..8) == 0 {
            try_tentative_writes(&mut rng, &mut insider, &model, &log);
            insider.commit();
        }
        if step == 350 {
            let mut loaded = 0;
            while loaded < log.len() {
                let until = log.len().min(loaded + rng.usize(1..120));
                load(&mut joiner, &log, &verdicts, loaded..until);
                joiner.commit();
                loaded = until;
            }
            joiner.rows.end_lag(A, joiner.position).unwrap();
            joiner.circles.push(A);
        }
    }
    assert_rows(&outsider, &model);
    assert_rows(&joiner, &model);
    outsider.assert_agrees(&insider, Audience::Store);
    AUDIENCES
        .into_iter()
        .for_each(|audience| joiner.assert_agrees(&insider, audience));
    seen.extend(insider.read("SELECT DISTINCT error FROM circlestore_conflicts"));
}

/// `HISTORIES=5000` runs more.
#[test]
fn insider_outsider_and_late_joiner_agree_with_the_model() {
    let mut seen = BTreeSet::new();
    for seed in 0..std::env::var("HISTORIES").map_or(60, |count| count.parse().unwrap()) {
        println!("seed {seed}");
        run_history(seed, &mut seen);
    }
    assert_eq!(
        seen.len(),
        10,
        "every kind of conflict but Malformed should occur: {seen:?}"
    );
}
