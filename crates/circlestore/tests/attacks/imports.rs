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
