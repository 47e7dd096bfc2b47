//! Tables that merge an insert into the row that has its key.

use circlestore_protocol::Audience;
use circlestore_rows::Loss;

use crate::device::Device;

const CART: &str = "
    CREATE TABLE cart (
      product  TEXT PRIMARY KEY,
      note     TEXT,
      buyer    TEXT /* merge: first */,
      quantity INTEGER CHECK (quantity < 100) /* merge: sum */ /* merge: upsert */
    )";

/// The verdict on the second of two inserts that were made offline, and the row afterwards.
fn race(schema: &str, first: &str, second: &str) -> (Option<Loss>, String) {
    let (mut ada, mut ben) = (Device::new(schema, &[]), Device::new(schema, &[]));
    let hers = ada.write(&format!("INSERT INTO cart VALUES ('tea', {first})"));
    let his = ben.make(&format!("INSERT INTO cart VALUES ('tea', {second})"));
    ben.fold(&hers);
    let loss = ada.loss(&his);
    assert_eq!(ben.loss(&his), loss);
    ada.assert_agrees(&ben, Audience::Store);
    (
        loss,
        ada.read("SELECT note, buyer, quantity FROM cart").concat(),
    )
}

#[test]
fn two_offline_devices_that_each_add_one_ten_times_end_at_twenty() {
    let add = "INSERT INTO cart (product, quantity) VALUES ('tea', 1)
               ON CONFLICT DO UPDATE SET quantity = quantity + 1";
    let mut reader = Device::new(CART, &[]);
    for _ in 0..2 {
        let mut writer = Device::new(CART, &[]);
        (0..10).for_each(|_| assert_eq!(reader.loss(&writer.write(add)), None));
    }
    assert_eq!(reader.read("SELECT quantity FROM cart"), ["20"]);
}

#[test]
fn each_column_of_a_second_insert_merges_by_its_own_rule() {
    for (second, loss, row) in [
        ("'new', 'Ada', 3", None, "new|Ada|5"),
        ("NULL, NULL, NULL", None, "null|Ada|2"),
        ("'new', 'Ben', 3", Some(Loss::ChangedSinceRead), "old|Ada|2"),
        ("'new', 'Ada', 99", Some(Loss::CheckFailed), "old|Ada|2"),
    ] {
        assert_eq!(race(CART, "'old', 'Ada', 2", second), (loss, row.into()));
    }
}

#[test]
fn the_first_claim_wins_without_the_rule_or_if_a_referenced_value_would_change() {
    let referenced = format!(
        "{}; CREATE TABLE gift (note TEXT REFERENCES cart (note))",
        CART.replace("note     TEXT", "note TEXT UNIQUE")
    );
    for schema in [CART.replace("/* merge: upsert */", ""), referenced] {
        let outcome = race(&schema, "'old', NULL, 2", "'new', NULL, 3");
        assert_eq!(outcome, (Some(Loss::DuplicateKey), "old|null|2".into()));
    }
}

#[test]
fn an_insert_from_before_a_column_was_added_leaves_that_column_alone() {
    let (mut ada, mut ben) = (Device::new(CART, &[]), Device::new(CART, &[]));
    let his = ben.make("INSERT INTO cart (product, quantity) VALUES ('tea', 1)");
    ada.migrate("ALTER TABLE cart ADD COLUMN shop TEXT DEFAULT 'any'");
    ada.write("INSERT INTO cart (product, quantity, shop) VALUES ('tea', 1, 'corner')");
    assert_eq!(ada.loss(&his), None);
    assert_eq!(ada.read("SELECT quantity, shop FROM cart"), ["2|corner"]);
}

/// Ada has put tea in the cart. Ben, who does not know, makes these writes. Returns the cart once they have applied.
fn cart_after(writes: &[&str]) -> Vec<String> {
    const SCHEMA: &str =
        "CREATE TABLE cart (product TEXT PRIMARY KEY, note TEXT /* merge: upsert */);
         CREATE TABLE gift (id INTEGER PRIMARY KEY, product TEXT REFERENCES cart ON UPDATE CASCADE)";
    let [mut ada, mut ben, mut offline] = [(); 3].map(|()| Device::new(SCHEMA, &[]));
    ben.fold(&ada.write("INSERT INTO cart VALUES ('tea', 'hers')"));
    for sql in writes {
        let his = offline.write(sql);
        assert_eq!((ada.loss(&his), ben.loss(&his)), (None, None), "{sql}");
    }
    ada.assert_agrees(&ben, Audience::Store);
    assert_eq!(ada.conflicts(), [""; 0]);
    ada.read(
        "SELECT product, note, (SELECT count(*) FROM gift WHERE product = cart.product) FROM cart",
    )
}

#[test]
fn later_writes_reach_the_row_that_a_key_update_was_merged_into() {
    let cart = cart_after(&[
        "INSERT INTO cart VALUES ('chai', 'his')",
        "UPDATE cart SET product = 'tea'",
        "UPDATE cart SET note = 'edited'",
        "INSERT INTO gift VALUES (1, 'tea')",
    ]);
    assert_eq!(cart, ["tea|edited|1"]);
}

#[test]
fn later_writes_follow_a_merged_row_to_its_new_keys() {
    let cart = cart_after(&[
        "INSERT INTO cart VALUES ('tea', 'his')",
        "INSERT INTO gift VALUES (1, 'tea')",
        "UPDATE cart SET product = 'chai'",
        "UPDATE cart SET product = 'mate'",
        "UPDATE cart SET note = 'edited'",
        "INSERT INTO gift VALUES (2, 'mate')",
    ]);
    assert_eq!(cart, ["mate|edited|2"]);
}
