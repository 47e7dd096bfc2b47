//! Restoring a conflict on top of writes that are still undecided.

use crate::rig::Site;

#[test]
fn a_restore_does_not_apply_by_way_of_an_update_that_loses() {
    let site = Site::new();
    let relay = site.relay();
    let schema = "CREATE TABLE bed (id TEXT PRIMARY KEY);
        CREATE TABLE dose (circle TEXT REFERENCES circlestore_circles, id TEXT,
          bed TEXT REFERENCES bed ON DELETE CASCADE, drug TEXT, PRIMARY KEY (circle, id))";
    let ada = site.store(&relay.url, schema);
    let ben = ada.invite("ben");
    let circle = ben.circle("team", &[]);
    let give = |drug| format!("INSERT INTO dose VALUES ('{circle}', 'first', 'a', '{drug}')");
    ben.write(&format!(
        "INSERT INTO bed VALUES ('a'); {}",
        give("warfarin")
    ));
    ben.sync();
    ada.sync();
    let delete = ada.write("DELETE FROM bed");
    ada.write("INSERT INTO bed VALUES ('a')");
    ada.sync();
    ben.sync();
    ben.write(&give("aspirin"));
    ben.sync();

    ada.write("INSERT INTO bed VALUES ('taken')");
    ada.sync();
    ben.write("UPDATE dose SET drug = 'warfarin'; INSERT INTO bed VALUES ('taken')");
    ben.run(&["conflicts", "restore", &delete]);
    ben.run(&["sync"]);
    let kept = ben.count("circlestore_conflicts WHERE error = 'ParentDeleted'")
        + ben.count("dose WHERE drug = 'warfarin'");
    assert_eq!(kept, 1, "the restore applied without its row");
}
