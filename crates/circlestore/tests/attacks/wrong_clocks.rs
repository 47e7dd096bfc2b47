//! No one wrong clock makes a device forget what a restored relay would need from it.

use rusqlite::Connection;

use crate::backups::{Ward, take};

const YEAR_MS: u64 = 365 * 86_400_000;

#[test]
fn saved_writes_and_roster_changes_are_forgotten_only_once_both_clocks_have_moved_on() {
    let (mut ward, ben) = Ward::new(false);
    take(&ben, 1);
    (0..270).for_each(|_| _ = ben.create_circle("Team").unwrap());
    let kept = |ward: &mut Ward| {
        ward.stage.sync(&[&ben]);
        let folder = Connection::open(ward.path("ben")).unwrap();
        ["sent_writes", "stamped_changes"].map(|table| {
            let sql = format!("SELECT count(*) FROM circlestore__{table}");
            folder
                .query_row(&sql, [], |row| row.get::<_, u32>(0))
                .unwrap()
        })
    };
    let all = kept(&mut ward);
    // Time makes it open an epoch, which is one more change.
    let has_all = |[writes, changes]: [u32; 2]| writes == all[0] && changes >= all[1];
    ward.let_a_year_pass();
    assert!(has_all(kept(&mut ward)));
    ward.stage.relay.set_unix_ms(YEAR_MS);
    assert!(has_all(kept(&mut ward)));

    ward.let_a_year_pass();
    ward.stage.relay.set_unix_ms(2 * YEAR_MS);
    let [writes, changes] = kept(&mut ward);
    assert!(writes < all[0] && changes < all[1]);
}

#[test]
fn an_author_gives_up_her_file_only_once_both_clocks_have_moved_on() {
    let (mut ward, ben) = Ward::new(false);
    let file = ben.put_file(&b"photo"[..]).unwrap();
    crate::stage::run(&ben, &format!("INSERT INTO stock (id) VALUES ('{file}')"));
    let evicts = |ward: &mut Ward, relay_unix_ms| {
        ward.stage.relay.set_unix_ms(relay_unix_ms);
        ward.stage.sync(&[&ben, &ben]);
        ben.evict_file(&file).unwrap()
    };
    assert!(!evicts(&mut ward, YEAR_MS) && !evicts(&mut ward, 9 * YEAR_MS));
    assert!(!evicts(&mut ward, YEAR_MS));
    ward.let_a_year_pass();
    assert!(evicts(&mut ward, 2 * YEAR_MS));
}
