//! Which values a device puts back, after lost writes have changed places.

use crate::device::{Device, Entry};

/// The writes that the device would make, if these had applied, at these places of its first order.
fn drafts_after(device: &Device, log: &[(&Entry, Option<usize>)]) -> Vec<Entry> {
    let mut reorderer = device.rows.reorderer();
    for (entry, place) in log {
        reorderer.follow(entry.parts[0].1.as_ref().unwrap(), *place);
    }
    let drafts = reorderer.drafts().unwrap().into_iter();
    drafts.map(|it| Entry::new(it.parts)).collect()
}

#[test]
fn two_devices_that_had_read_opposite_orders_do_not_take_turns_for_ever() {
    let mut device = Device::new("CREATE TABLE stock (id INTEGER PRIMARY KEY, name)", &[]);
    device.write("INSERT INTO stock VALUES (1, 'gloves')");
    let [a, b] = ["a", "b"].map(|name| device.write(&format!("UPDATE stock SET name = '{name}'")));
    let mut log = vec![(&a, Some(1)), (&b, Some(0))];
    let own = drafts_after(&device, &log).remove(0);
    assert_eq!(device.loss(&own), None);
    assert_eq!(device.read("SELECT name FROM stock"), ["a"]);

    let others = drafts_after(&device, &[(&b, Some(1)), (&a, Some(0))]).remove(0);
    assert_eq!(device.loss(&others), None);
    assert_eq!(device.read("SELECT name FROM stock"), ["b"]);
    log.extend([(&own, None), (&others, None)]);
    assert_eq!(drafts_after(&device, &log).len(), 0);
}
