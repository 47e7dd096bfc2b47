//! A relay that keeps a store's imported rows from a newcomer.

use circlestore::{Error, Position, Tampering};
use circlestore_protocol::message::ToDevice;

use crate::stage::{Stage, column};

#[test]
fn a_device_refuses_to_replay_an_imported_store_from_its_start() {
    let mut stage = Stage::imported(
        "CREATE TABLE notice (id TEXT PRIMARY KEY); INSERT INTO notice VALUES ('first')",
    );
    let tablet = stage.link(&stage.ada.clone());
    // The relay leaves out its offer, and says that the log so far has no writes.
    stage.lie = Box::new(|message| match message {
        ToDevice::Offer(_) => *message = ToDevice::Wait,
        ToDevice::Block(block) => block.after = Position::START,
        _ => {}
    });
    let outcome = stage.sync_with(&tablet, |_, _| {});
    assert!(
        matches!(
            outcome,
            Err(Error::RelayTampered(Tampering::FirstRowsWithheld))
        ),
        "{outcome:?}"
    );

    stage.lie = Box::new(|_| {});
    stage.sync(&[&tablet]);
    assert_eq!(column(&tablet, "SELECT id FROM notice"), ["first".into()]);
}

#[test]
fn an_import_matches_the_columns_of_an_fts_table_by_name() {
    for module in ["fts4", "fts5"] {
        let memory = || rusqlite::Connection::open_in_memory().unwrap();
        let (existing, entropy) = (memory(), std::sync::Arc::new(circlestore::SystemEntropy));
        let rows = "INSERT INTO doc VALUES ('Door', 'swordfish', 'Knock')";
        let create = format!("CREATE VIRTUAL TABLE doc USING {module}");
        existing
            .execute_batch(&format!("{create}(title, password, body); {rows}"))
            .unwrap();
        let new = circlestore::NewStore {
            relays: Vec::new(),
            schema: format!("{create}(body, title)"),
            user: "Ada".into(),
            token: None,
        };
        let device = circlestore::Device::import_in(memory(), entropy, &new, existing).unwrap();
        assert_eq!(
            column(&device, "SELECT title, body FROM doc"),
            ["Door".into(), "Knock".into()]
        );
    }
}

#[test]
fn an_import_retypes_a_reference_only_if_its_value_reads_the_same() {
    for (parent, child, value, is_kept) in [
        ("INTEGER", "TEXT", "'7'", true),
        ("INTEGER", "TEXT", "'007'", false),
        ("INTEGER", "TEXT", "'7.0'", false),
        ("INTEGER", "REAL", "7.0", true),
        ("REAL", "TEXT", "'7'", true),
        ("REAL", "TEXT", "'1.5'", true),
        ("REAL", "TEXT", "'1.50'", false),
        ("REAL", "INTEGER", "9007199254740993", false),
        ("TEXT", "INTEGER", "7", true),
        ("TEXT", "REAL", "7.0", true),
    ] {
        let memory = || rusqlite::Connection::open_in_memory().unwrap();
        let (existing, entropy) = (memory(), std::sync::Arc::new(circlestore::SystemEntropy));
        let sql = format!(
            "PRAGMA foreign_keys = OFF;
             CREATE TABLE staff (id {parent} PRIMARY KEY); INSERT INTO staff VALUES ({value});
             CREATE TABLE badge (staff {child} REFERENCES staff); INSERT INTO badge VALUES ({value})"
        );
        existing.execute_batch(&sql).unwrap();
        let new = crate::stage::new_store("");
        let outcome = circlestore::Device::import_in(memory(), entropy, &new, existing);
        assert_eq!(
            outcome.err().map(|it| it.name()),
            (!is_kept).then_some("UnsupportedSchema"),
            "{value} from {child} to {parent}"
        );
    }
}
