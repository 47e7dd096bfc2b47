use fastrand::Rng;

use super::*;
use crate::schema::TableId;

fn any_value(rng: &mut Rng, kind: u8, spread: u32) -> Value {
    let number = rng.u64(..) >> spread;
    match kind {
        0 => Value::Null,
        1 => number.cast_signed().wrapping_mul(15).into(),
        2 => rng.choice([i64::MIN, i64::MAX, 0, -1]).into(),
        3 => rng.choice([i64::MIN, 0]).into(),
        4 => f64::from_bits(number).into(),
        5 => "é".repeat(number as usize % 40).into(),
        6 => vec![number as u8; number as usize % 70].into(),
        7 => {
            let uuid = uuid::Uuid::from_u64_pair(!number, number % 3).to_string();
            uuid[..rng.choice([36, 36, 14, 19, 18]).unwrap()].into()
        }
        _ => {
            let [hour, minute, second] = [25, 61, 62].map(|below| number % below);
            let (day, time) = (
                format!("{:04}-13-00", number % 10_000),
                format!("{hour:02}:{minute:02}:{second:02}"),
            );
            let exact = format!("{day}T{time}.{:03}Z", number % 1000);
            rng.choice([
                format!("{day} {time}"),
                format!("{day}T{time}Z"),
                exact,
                day,
            ])
            .into()
        }
    }
}

/// Several blocks of one run, and their records.
fn any_blocks(rng: &mut Rng) -> (Slice, Vec<Vec<Value>>) {
    let columns = Vec::from_iter((0..rng.u8(1..5)).map(|_| (rng.u8(..12), rng.u32(..64))));
    let (mut slice, mut known, mut records) =
        (Slice::default(), KnownValues::default(), Vec::new());
    for table in [0, 0, 0, 1, 1] {
        let mut block = BlockWriter::new(Section::Table(TableId(table)), known);
        for _ in 0..rng.choice([0, 1, 5, 300]).unwrap() {
            let value = |&(kind, spread)| {
                let kind = if kind < 9 { kind } else { rng.u8(..9) };
                any_value(rng, kind, spread)
            };
            let record = Vec::from_iter(columns.iter().map(value));
            block.push(false, &record);
            records.push(record);
        }
        known = block.finish(&mut slice);
    }
    (slice, records)
}

#[test]
fn any_values_come_back_exactly_and_damaged_blocks_cause_no_panic() {
    let mut rng = Rng::with_seed(1);
    for _ in 0..500 {
        let (slice, records) = any_blocks(&mut rng);
        let (mut bytes, mut read) = (Vec::from_iter(slice.pieces()).concat(), Vec::new());
        read_all(&bytes, &mut Dictionaries::default(), |it| {
            read.push(it.values)
        })
        .unwrap();
        assert_eq!(read, records);
        for _ in 0..bytes.len().min(20) {
            let at = rng.usize(..bytes.len());
            let sound = std::mem::replace(&mut bytes[at], rng.u8(..));
            can_be_read(&bytes, &mut Dictionaries::default());
            bytes[at] = sound;
        }
    }
}

#[test]
fn a_writer_keeps_its_dictionaries_within_the_bound_that_a_reader_enforces() {
    let is_read = |blocks: u32, records: u32| {
        let (mut slice, mut known) = (Slice::default(), KnownValues::default());
        for block in 0..blocks {
            let mut writer = BlockWriter::new(Section::Table(TableId(0)), known);
            for record in 0..records {
                let value = format!("{block:032}{:032}", record * 9 / 10).into();
                writer.push(false, [&value; 4]);
            }
            known = writer.finish(&mut slice);
        }
        can_be_read(slice.bytes(), &mut Dictionaries::default())
    };
    assert!(is_read(20, 2000));
    assert!(!is_read(1, 40_000));
}

#[test]
fn a_block_of_format_6_is_read_unless_a_number_in_it_is_padded() {
    let (mut block, mut read) = (vec![1, 1, 1, 2, 1, 0, 3, 1, b'a'], Vec::new());
    read_all(&block, &mut Dictionaries::default(), |it| {
        read.extend(it.values)
    })
    .unwrap();
    assert_eq!(read, ["a".into()]);
    // The count of records follows the section.
    block.splice(1..2, [0x81, 0x80, 0x80, 0x80, 0x80, 0]);
    assert!(!can_be_read(&block, &mut Dictionaries::default()));
}
