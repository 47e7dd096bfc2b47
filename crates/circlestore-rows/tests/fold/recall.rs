//! Records of lost writes are kept for the schema's recall, and pruning them changes no verdict.

use circlestore_protocol::{Audience, Position, WriteId};
use circlestore_rows::{ImportMode, Loss, Part, schema::Schema};
use fastrand::Rng;

use crate::{
    device::{A, Device, Entry},
    histories::random_entry,
    model::{TABLES, schema},
};

const STORE: Audience = Audience::Store;
const RECALL: u64 = 100;

fn device(circles: &[circlestore_protocol::CircleId]) -> Device {
    Device::new(&format!("PRAGMA circlestore_recall = {RECALL}; {}", schema(TABLES.len())), circles)
}

fn records(device: &Device) -> u64 {
    let count = "SELECT count(*) FROM circlestore__lost";
    device.rows.connection().query_row(count, [], |row| row.get::<_, i64>(0)).unwrap().cast_unsigned()
}

fn prune(device: &mut Device, through: Position) {
    device.rows.prune_ledger(through).unwrap();
    device.rows.forget_changes(A.into(), through).unwrap();
}

fn depending_on(audience: Audience, earlier: WriteId) -> Entry {
    Entry::new([(audience, Part { after: vec![earlier], ..Part::default() })])
}

fn withdrawn(audience: Audience) -> Entry {
    Entry { withdrawn: true, ..Entry::new([(audience, Part::default())]) }
}

/// Any kind of write. Many depend on one that is about as old as the recall.
fn next_entry(rng: &mut Rng, log: &[Entry]) -> Entry {
    let id = WriteId((log.len() as u64).to_le_bytes());
    let earlier = log.len().checked_sub(rng.usize(RECALL as usize - 3..RECALL as usize + 3));
    match earlier.filter(|_| rng.bool()) {
        Some(earlier) => Entry { id, ..depending_on([STORE, A.into()][rng.usize(..2)], log[earlier].id) },
        None => Entry { id, ..random_entry(rng, log) },
    }
}

#[test]
fn a_lost_write_takes_its_dependents_with_it_for_just_as_long_as_the_recall() {
    for (lost_in, depends_in) in [(STORE, STORE), (STORE, A.into()), (A.into(), A.into())] {
        let (mut device, lost) = (device(&[A]), withdrawn(lost_in));
        device.fold(&lost);
        device.position = Position(RECALL);
        prune(&mut device, Position(RECALL));
        assert_eq!(device.loss(&depending_on(depends_in, lost.id)), Some(Loss::DependsOnLostWrite));
        assert_eq!(device.loss(&depending_on(depends_in, lost.id)), None);
    }
}

#[test]
fn the_records_level_off_and_devices_that_pruned_different_amounts_agree() {
    let (mut rng, mut log) = (Rng::with_seed(1), Vec::new());
    let (mut hoarder, mut pruner) = (device(&[A]), device(&[A]));
    for _ in 0..20 * RECALL {
        log.push(next_entry(&mut rng, &log));
        let entry = log.last().unwrap();
        assert_eq!(pruner.loss(entry), hoarder.loss(entry));
        prune(&mut pruner, hoarder.position);
        assert!(records(&pruner) <= 2 * RECALL);
    }
    assert!(records(&hoarder) > 6 * RECALL);
    [STORE, A.into()].into_iter().for_each(|audience| pruner.assert_agrees(&hoarder, audience));
    let forgotten = pruner.rows.verdicts_start(STORE).unwrap();
    let verdict = pruner.rows.verdict_of(STORE, Default::default(), log[0].id, forgotten);
    assert_eq!(verdict.unwrap_err().name(), "LedgerPruned");
}

#[test]
fn a_circle_from_an_old_checkpoint_is_replayed_rightly_over_a_store_from_a_pruned_base() {
    let (mut rng, mut log) = (Rng::with_seed(2), Vec::new());
    let (mut member, mut keeper) = (device(&[A]), device(&[]));
    let mut write = |count, member: &mut Device, keeper: &mut Device| {
        for _ in 0..count {
            log.push(next_entry(&mut rng, &log));
            [&mut *member, &mut *keeper].into_iter().for_each(|it| drop(it.fold(log.last().unwrap())));
        }
    };
    write(4 * RECALL, &mut member, &mut keeper);
    prune(&mut member, keeper.position);
    let old = member.publish(A, None);
    write(4 * RECALL, &mut member, &mut keeper);
    prune(&mut keeper, old.through);

    let mut joiner = Device::blank(&[A]);
    joiner.load(&keeper.publish(STORE, None), ImportMode::Install).unwrap();
    joiner.load(&old, ImportMode::Aside).unwrap();
    for audience in [STORE, A.into()] {
        assert!(joiner.rows.verdicts_start(audience).unwrap() > Position(2 * RECALL));
    }
    for (position, entry) in (1..).map(Position).zip(&log).skip(old.through.0 as usize) {
        joiner.rows.fold_aside(A, position, &entry.seen_by(&[A])).unwrap();
    }
    joiner.rows.swap_in(A, joiner.position).unwrap();
    [STORE, A.into()].into_iter().for_each(|audience| joiner.assert_agrees(&member, audience));
}

#[test]
fn a_circle_is_not_replayed_from_where_the_stores_records_no_longer_suffice() {
    let mut device = device(&[]);
    device.fold(&withdrawn(STORE));
    prune(&mut device, Position(RECALL + 1));
    let entry = withdrawn(A.into());
    let mut replay =
        |at| device.rows.fold_aside(A, Position(at), &entry.seen_by(&[A])).map_err(|it| it.name());
    assert_eq!(replay(RECALL + 1).err(), Some("LedgerPruned"));
    assert!(replay(RECALL + 2).is_ok());
}

#[test]
fn a_base_that_leaves_out_records_within_the_recall_is_refused_though_its_digest_is_true() {
    for (audience, mode) in [(STORE, ImportMode::Install), (A.into(), ImportMode::Aside)] {
        let mut liar = device(&[A]);
        liar.fold(&withdrawn(audience));
        liar.position = Position(RECALL + 1);
        prune(&mut liar, Position(RECALL + 1));
        let mut base = liar.publish(audience, None);
        device(&[]).load(&base, mode).unwrap();
        base.through = Position(RECALL);
        let error = device(&[]).load(&base, mode).unwrap_err();
        assert!(error.name() == "BadCheckpoint" && error.to_string().contains("lost writes"), "{error}");
    }
}

#[test]
fn only_the_schema_file_sets_the_recall() {
    let recall = |sql: &str| Schema::check(sql).map(|schema| schema.recall()).ok();
    assert_eq!(recall(""), Some(u64::MAX));
    assert_eq!(recall("PRAGMA circlestore_recall = 99"), None);
    let mut device = device(&[]);
    assert!(device.try_migrate("PRAGMA circlestore_recall = 500").is_err());
    device.migrate("CREATE TABLE later (id TEXT PRIMARY KEY)");
    assert_eq!(device.rows.schema().unwrap().recall(), RECALL);
}
