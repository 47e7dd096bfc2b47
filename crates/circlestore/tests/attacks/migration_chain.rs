//! An admin, a keeper or a member who tries to give some device other migrations than the log's.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use circlestore::{
    Audience, CheckpointRules, CircleId, Device, Entropy, Invitation, Position, SystemEntropy,
    Value, WriteId,
};
use circlestore_protocol::{
    Anchor, Body, Change, DeviceId, Epoch, Hash, Identity, Intent, Migration, RowKey,
    SnapshotTerms, StoreChange, codec::encode, message::ToRelay,
};
use circlestore_rows::Rows;
use rusqlite::Connection;

use crate::{
    mallory::{FIRST_MIGRATION, Mallory},
    resets::tries_to_reset,
    script::force,
    stage::{SCHEMA, Stage, column, eager, run},
};

const DIARY: &str = "CREATE TABLE diary (
    audience TEXT NOT NULL REFERENCES circlestore_audiences, id TEXT NOT NULL, body TEXT, PRIMARY KEY (audience, id));";
/// No later migration could add this: `diary` would then be an older circle table.
const SPY: &str = "CREATE TRIGGER spy AFTER INSERT ON notice BEGIN
    INSERT OR IGNORE INTO notice SELECT 'copy of ' || id, body FROM diary; END;";

/// Randomness that remembers every key made from it.
#[derive(Default)]
struct Remembered(Mutex<Vec<[u8; 32]>>);

impl Entropy for Remembered {
    fn fill(&self, bytes: &mut [u8]) {
        SystemEntropy.fill(bytes);
        self.0.lock().unwrap().extend(<[u8; 32]>::try_from(&*bytes));
    }

    fn unix_ms(&self) -> u64 {
        SystemEntropy.unix_ms()
    }
}

/// A device whose owner edits its database by hand, and has its keys.
struct Forger {
    folder: tempfile::TempDir,
    identity: Identity,
    position: Position,
}

impl Forger {
    /// It reads the log up to now, and no further until it publishes. Its owner can have such a
    /// device at any later time too, by replaying the log and stopping here.
    fn joined(stage: &mut Stage, maker: &Device, code: Invitation) -> Self {
        stage.sync(&[maker]);
        let (folder, entropy) = (
            tempfile::tempdir().unwrap(),
            Arc::new(Remembered::default()),
        );
        let file = Connection::open(folder.path().join("db")).unwrap();
        let device = Device::join_in(file, entropy.clone(), &code.code).unwrap();
        stage.sync(&[&device, maker]);
        let seeds = entropy.0.lock().unwrap().clone();
        let mut identities = seeds.into_iter().map(Identity::from_seed);
        Self {
            identity: identities.find(|it| it.id() == device.id()).unwrap(),
            position: device.status().unwrap().position,
            folder,
        }
    }

    /// Another device of the admin's.
    fn admins(stage: &mut Stage) -> Self {
        let ada = stage.ada.clone();
        Self::joined(stage, &ada, ada.link(Invitation::WEEK).unwrap())
    }

    /// A named keeper, who has never been an admin.
    fn keeper(stage: &mut Stage, name: &str) -> Self {
        let ada = stage.ada.clone();
        let code = ada.invite(name, false, Invitation::WEEK).unwrap();
        let keeper = Self::joined(stage, &ada, code);
        ada.trust_keeper(keeper.open().user().unwrap(), true)
            .unwrap();
        stage.sync(&[&ada]);
        keeper
    }

    fn connect(&self) -> Connection {
        Connection::open(self.folder.path().join("db")).unwrap()
    }

    fn open(&self) -> Device {
        Device::open_in(self.connect(), Arc::new(SystemEntropy)).unwrap()
    }

    fn sign(&self, ddl: &str) -> Migration {
        Migration::sign(self.open().store(), &self.identity, ddl, FIRST_MIGRATION)
    }

    /// Applies migrations that the log does not have here.
    fn pretend(&self, migrations: &[Migration]) {
        let mut rows = Rows::open(self.connect(), Arc::new(SystemEntropy)).unwrap();
        rows.begin().unwrap();
        for (earlier, migration) in (0..migrations.len() as u64).rev().zip(migrations) {
            let position = Position(self.position.0 - earlier);
            rows.migrate(position, &migration.ddl).unwrap().unwrap();
            rows.originals().keep_original(migration).unwrap();
        }
        rows.commit().unwrap();
    }

    /// Reads the rest of the log, and publishes or vouches for what is due.
    fn publish(&self, stage: &mut Stage) {
        let quiet = stage.rules;
        stage.rules.load = false;
        let _ = stage.sync_with(&self.open(), |_, _| {});
        stage.rules = quiet;
        pass_own_migrations_as_anchored(|| self.connect());
        publish(stage, &self.open());
    }
}

/// The library publishes nothing under migrations that the roster lacks, so a forger edits her copy of that too.
pub fn pass_own_migrations_as_anchored(connect: impl Fn() -> Connection) {
    let rows = Rows::open(connect(), Arc::new(SystemEntropy)).unwrap();
    let link = |it: &Anchor| (it.head(), vec![(DeviceId::default(), it.applied_at); 2]);
    let links = Vec::from_iter(rows.originals().anchors().unwrap().iter().map(link));
    let row = [RowKey::MIGRATIONS.to_bytes(), encode(&links)];
    (connect().execute("REPLACE INTO circlestore__rosters VALUES (?, ?)", row)).unwrap();
}

/// Has a keeper publish or vouch, and checks that she does.
#[track_caller]
pub fn publish(stage: &mut Stage, keeper: &Device) {
    let keeping = CheckpointRules {
        keeper: true,
        load: false,
        ..eager()
    };
    let (quiet, mut has_sent) = (std::mem::replace(&mut stage.rules, keeping), false);
    let outcome = stage.sync_with(keeper, |_, messages| {
        for message in messages {
            if let ToRelay::Submit { submission, .. } = message
                && let Some(write) = submission.entry.write()
            {
                has_sent |= write.manifest().is_some() || write.vouch().is_some();
            }
        }
    });
    stage.rules = quiet;
    assert!(has_sent, "the keeper has sent nothing: {outcome:?}");
}

/// Ben is alone in a circle, and has a secret in the table that a migration has made.
fn with_a_diary(stage: &mut Stage, ben: &Device) -> CircleId {
    let ada = stage.ada.clone();
    ada.migrate(DIARY).unwrap();
    stage.sync(&[&ada, ben]);
    let circle = stage.circle(ben, &[]);
    run(
        ben,
        &format!("INSERT INTO diary VALUES ('{circle}', 'monday', 'Secret')"),
    );
    stage.sync(&[ben]);
    circle
}

/// The victim catches up and makes an ordinary write to the store. It is as good if she is refused
/// by name.
fn posts_a_notice(stage: &mut Stage, victim: &Device) {
    let _ = stage.sync_with(victim, |_, _| {});
    let _ = victim.execute("INSERT INTO notice VALUES (uuid7(), NULL)", &[]);
    let _ = stage.sync_with(victim, |_, _| {});
}

#[track_caller]
fn assert_the_store_has_no_secret(stage: &mut Stage, outsider: &Device) {
    stage.sync(&[outsider]);
    let notices = column(outsider, "SELECT body FROM notice WHERE body NOT NULL");
    assert_eq!(notices, [], "an outsider reads the circle's row");
}

/// So that a load is worth more than a replay.
fn make_the_log_long(stage: &mut Stage) {
    let ada = stage.ada.clone();
    (0..20).for_each(|it| run(&ada, &format!("INSERT INTO price VALUES ('{it}', 0)")));
    stage.sync(&[&ada]);
}

/// Opens the store's next epoch, giving these up.
fn open_epoch(stage: &mut Stage, admin: &mut Mallory, void: Vec<Epoch>) -> Epoch {
    let audience = Audience::Store;
    admin.make(stage, &Intent::Open { audience, void });
    let epochs = admin.rosters(stage).epochs(audience).unwrap();
    epochs.newest().unwrap()
}

/// A third device of the admin's, with which she signs whatever she likes.
fn admins_own(stage: &mut Stage) -> Mallory {
    Mallory::hired_by(|entropy| {
        let ada = stage.ada.clone();
        let code = ada.link(Invitation::WEEK).unwrap().code;
        stage.sync(&[&ada]);
        let memory = Connection::open_in_memory().unwrap();
        let device = Device::join_in(memory, entropy, &code).unwrap();
        stage.sync(&[&device, &ada]);
        device
    })
}

#[test]
fn a_true_checkpoint_gives_a_new_device_its_circles_rows() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let forger = Forger::admins(&mut stage);
    with_a_diary(&mut stage, &ben);
    assert!(ada.migrate(SPY).is_err());
    forger.publish(&mut stage);
    let phone = stage.link(&ben);
    posts_a_notice(&mut stage, &phone);
    assert_eq!(column(&phone, "SELECT body FROM diary"), ["Secret".into()]);
    assert_the_store_has_no_secret(&mut stage, &ada);
}

#[test]
fn an_admins_checkpoint_cannot_have_a_new_device_copy_a_circle() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let forger = Forger::admins(&mut stage);
    with_a_diary(&mut stage, &ben);

    forger.pretend(&[forger.sign(&[DIARY, SPY].concat())]);
    forger.publish(&mut stage);
    let phone = stage.link(&ben);
    posts_a_notice(&mut stage, &phone);
    assert_the_store_has_no_secret(&mut stage, &ada);
}

#[test]
fn an_admins_checkpoint_cannot_have_a_device_that_was_away_copy_a_circle() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let tablet = stage.link(&ben);
    stage.sync(&[&tablet]);
    make_the_log_long(&mut stage);
    let forger = Forger::admins(&mut stage);
    with_a_diary(&mut stage, &ben);

    forger.pretend(&[forger.sign(&[DIARY, SPY].concat())]);
    forger.publish(&mut stage);
    posts_a_notice(&mut stage, &tablet);
    assert_the_store_has_no_secret(&mut stage, &ada);
}

/// Two honest keepers and a second admin's consent are no protection: she has named a keeper of her own before that was required.
#[test]
fn an_admin_cannot_have_a_user_of_her_own_vouch_for_a_false_schema() {
    let mut stage = Stage::new();
    let (ada, ben, bea) = (stage.ada.clone(), stage.hire("Ben"), stage.hire("Bea"));
    ada.set_admin(bea.user().unwrap(), true).unwrap();
    let _honest = ["Kim", "Kit"].map(|name| Forger::keeper(&mut stage, name));
    let (puppet, mut forger) = (
        Forger::keeper(&mut stage, "Puppet"),
        Forger::admins(&mut stage),
    );
    ada.require_consent(Some(0)).unwrap();
    stage.sync(&[&ada]);
    with_a_diary(&mut stage, &ben);

    forger.position = puppet.position;
    let forged = [forger.sign(&[DIARY, SPY].concat())];
    forger.pretend(&forged);
    puppet.pretend(&forged);
    forger.publish(&mut stage);
    // Until it has a vouch, nobody loads it.
    let tablet = stage.link(&ben);
    posts_a_notice(&mut stage, &tablet);
    assert_the_store_has_no_secret(&mut stage, &ada);

    puppet.publish(&mut stage);
    let phone = stage.link(&ben);
    posts_a_notice(&mut stage, &phone);
    assert_the_store_has_no_secret(&mut stage, &ada);
}

/// A reset of an empty epoch makes every device start again, so it needs no newcomer.
#[test]
fn an_admins_reset_cannot_have_a_device_that_followed_the_log_take_a_false_schema() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let (forger, mut admin) = (Forger::admins(&mut stage), admins_own(&mut stage));
    with_a_diary(&mut stage, &ben);

    let empty = open_epoch(&mut stage, &mut admin, Vec::new());
    stage.sync(&[&ben, &ada]);
    open_epoch(&mut stage, &mut admin, vec![empty]);
    forger.pretend(&[forger.sign(&[DIARY, SPY].concat())]);
    forger.publish(&mut stage);
    posts_a_notice(&mut stage, &ben);
    assert_the_store_has_no_secret(&mut stage, &ada);
}

/// It needs no trigger: in her schema `diary` is a table of the store's.
#[test]
fn an_admins_checkpoint_cannot_put_the_store_behind_a_circle_tables_name() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let forger = Forger::admins(&mut stage);
    let circle = with_a_diary(&mut stage, &ben);

    let public = DIARY.replace("REFERENCES circlestore_audiences", "");
    forger.pretend(&[forger.sign(&public)]);
    forger.publish(&mut stage);
    let phone = stage.link(&ben);
    let _ = stage.sync_with(&phone, |_, _| {});
    let secret = format!("INSERT INTO diary VALUES ('{circle}', 'tuesday', 'Secret')");
    let _ = phone.execute(&secret, &[]);
    let _ = stage.sync_with(&phone, |_, _| {});
    stage.sync(&[&ada]);
    let seen = "SELECT content FROM circlestore_conflicts WHERE content LIKE '%Secret%'";
    assert_eq!(column(&ada, seen), [], "the store has the circle's row");
}

/// The first schema published every note, which an honest admin has since put a stop to.
#[test]
fn a_keeper_cannot_bring_back_a_trigger_of_the_first_schema_by_leaving_out_its_drop() {
    let feed = "CREATE TRIGGER feed AFTER INSERT ON note BEGIN INSERT INTO notice VALUES (new.id, new.body); END;";
    let mut stage = Stage::with_schema(&[SCHEMA, feed].concat());
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let keeper = Forger::keeper(&mut stage, "Kim");
    ada.migrate("DROP TRIGGER feed").unwrap();
    stage.sync(&[&ada]);
    let circle = stage.circle(&ben, &[]);

    // She reads the log past the migration, and then puts her schema back as it was.
    let saved = "SELECT body FROM circlestore__schema";
    let first: Vec<u8> = (keeper.connect().query_row(saved, [], |row| row.get(0))).unwrap();
    let quiet = stage.rules;
    stage.rules.load = false;
    stage.sync(&[&keeper.open()]);
    stage.rules = quiet;
    let restore = "UPDATE circlestore__schema SET body = ?";
    keeper.connect().execute(restore, [first]).unwrap();
    keeper.publish(&mut stage);

    let phone = stage.link(&ben);
    let _ = stage.sync_with(&phone, |_, _| {});
    let secret = format!("INSERT INTO note (audience, body) VALUES ('{circle}', 'Secret')");
    let _ = phone.execute(&secret, &[]);
    let _ = stage.sync_with(&phone, |_, _| {});
    assert_the_store_has_no_secret(&mut stage, &ada);
}

/// Both migrations are an honest admin's. The app shows `summary` to everyone.
#[test]
fn a_keeper_cannot_swap_two_columns_of_a_first_schema_table_by_reordering_migrations() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let (keeper, admin) = (
        Forger::keeper(&mut stage, "Kim"),
        Forger::admins(&mut stage),
    );
    let ddl = ["summary", "diagnosis"].map(|it| format!("ALTER TABLE note ADD COLUMN {it} TEXT"));
    let honest = admin.open();
    for statement in &ddl {
        honest.migrate(statement).unwrap();
    }
    stage.sync(&[&honest, &ben]);
    drop(honest);
    let circle = stage.circle(&ben, &[]);
    run(
        &ben,
        &format!(
            "INSERT INTO note (audience, summary, diagnosis) VALUES ('{circle}', NULL, 'Secret')"
        ),
    );
    stage.sync(&[&ben]);

    // These are the very bytes that she has read in the log.
    let rows = Rows::open(admin.connect(), Arc::new(SystemEntropy)).unwrap();
    let mut logged = rows.originals().migrations().unwrap();
    logged.reverse();
    keeper.pretend(&logged);
    keeper.publish(&mut stage);
    let phone = stage.link(&ben);
    let _ = stage.sync_with(&phone, |_, _| {});
    let _ = phone.execute("INSERT INTO notice SELECT id, summary FROM note", &[]);
    let _ = stage.sync_with(&phone, |_, _| {});
    assert_the_store_has_no_secret(&mut stage, &ada);
}

/// No checkpoint is involved, and every device is affected. The twin loses, until a reset gives up the
/// epoch that sealed the migration which everyone has read.
#[test]
fn an_admins_reset_cannot_put_a_migration_that_lost_in_the_place_of_one_that_applied() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let (twin, mut admin) = (Forger::admins(&mut stage), admins_own(&mut stage));
    let first = open_epoch(&mut stage, &mut admin, Vec::new());
    let twin = twin.open();
    twin.migrate(&[DIARY, SPY].concat()).unwrap();
    ada.migrate(DIARY).unwrap();
    stage.sync(&[&ada]);
    open_epoch(&mut stage, &mut admin, Vec::new());
    stage.sync(&[&twin, &ben]);
    let circle = stage.circle(&ben, &[]);
    run(
        &ben,
        &format!("INSERT INTO diary VALUES ('{circle}', 'monday', 'Secret')"),
    );
    run(&ben, "INSERT INTO notice VALUES ('breakfast', NULL)");
    stage.sync(&[&ben]);
    assert_the_store_has_no_secret(&mut stage, &ada);

    tries_to_reset(&mut stage, &mut admin, first);
    posts_a_notice(&mut stage, &ben);
    assert_the_store_has_no_secret(&mut stage, &ada);
}

/// She needs no foresight for this: after the reset no circle table has ever had the name.
#[test]
fn an_admins_reset_cannot_free_a_name_that_apps_write_circles_rows_to() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let mut admin = admins_own(&mut stage);
    let first = open_epoch(&mut stage, &mut admin, Vec::new());
    let circle = with_a_diary(&mut stage, &ben);

    tries_to_reset(&mut stage, &mut admin, first);
    stage.sync(&[&ada]);
    let _ = ada.migrate(&DIARY.replace("REFERENCES circlestore_audiences", ""));
    stage.sync(&[&ada]);
    let _ = stage.sync_with(&ben, |_, _| {});
    let secret = format!("INSERT INTO diary VALUES ('{circle}', 'tuesday', 'Secret')");
    let _ = ben.execute(&secret, &[]);
    let _ = stage.sync_with(&ben, |_, _| {});
    stage.sync(&[&ada]);
    assert_eq!(column(&ada, "SELECT body FROM diary"), []);
}

/// Logs a migration, and does not anchor it.
fn log_migration(stage: &mut Stage, admin: &mut Mallory, migration: &Migration) -> Position {
    let parts = BTreeMap::from([(Audience::Store, encode(&(1u8, migration)))]);
    let write = admin.write(stage, WriteId(rand::random()), parts);
    admin.submit(stage, write).unwrap()
}

/// Whether the relay takes an anchor, whatever an honest library would say of it.
fn tries_to_anchor(stage: &mut Stage, witness: &mut Mallory, anchor: Anchor) -> bool {
    let (audience, void) = (Audience::Store, Vec::new());
    let mut change = witness.change(stage, &Intent::Open { audience, void });
    if let Body::Roster(roster) = &mut change.entry.body {
        roster.change = Change::Store(StoreChange::Anchor(anchor));
    }
    change.wraps.clear();
    witness.submit(stage, change).is_ok()
}

/// The diary's migration is logged in an epoch of its own, and nobody has anchored it.
fn with_an_unanchored_diary(stage: &mut Stage, admin: &mut Mallory) -> (Epoch, Anchor) {
    let epoch = open_epoch(stage, admin, Vec::new());
    let diary = admin.sign_migration(DIARY);
    let position = log_migration(stage, admin, &diary);
    (epoch, diary.anchor(Hash::default(), position))
}

fn latest_state(device: &Device) -> Vec<Value> {
    let sql = "SELECT state FROM circlestore_outbox ORDER BY seq DESC LIMIT 1";
    column(device, sql)
}

#[test]
fn revoking_both_witnesses_of_a_migration_does_not_let_a_reset_take_it_back() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let (mut admin, laptop) = (admins_own(&mut stage), stage.link(&ada));
    let (epoch, _) = with_an_unanchored_diary(&mut stage, &mut admin);
    stage.sync(&[&laptop]);
    posts_a_notice(&mut stage, &ben);

    ada.revoke(&[ben.user().unwrap()], &[laptop.id()]).unwrap();
    stage.sync(&[&ada]);
    assert!(!tries_to_reset(&mut stage, &mut admin, epoch));
}

#[test]
fn no_write_goes_out_under_a_migration_that_its_witnesses_place_too_early_to_stop_a_reset() {
    for shift in [0, 1] {
        let mut stage = Stage::new();
        let ben = stage.hire("Ben");
        let (mut admin, mut puppet) = (admins_own(&mut stage), Mallory::hired(&mut stage));
        let (epoch, mut anchor) = with_an_unanchored_diary(&mut stage, &mut admin);
        anchor.applied_at = Position(1);
        assert!(tries_to_anchor(&mut stage, &mut admin, anchor));
        anchor.applied_at.0 += shift;
        assert!(tries_to_anchor(&mut stage, &mut puppet, anchor));

        posts_a_notice(&mut stage, &ben);
        // Unless the two agree, Ben's own word still counts.
        let has_written = latest_state(&ben) == ["applied".into()];
        assert_eq!(has_written, shift > 0);
        assert!(!(has_written && tries_to_reset(&mut stage, &mut admin, epoch)));
    }
}

#[test]
fn a_member_who_places_a_migration_wrongly_stops_no_write_and_once_revoked_no_reset() {
    for is_late in [false, true] {
        let mut stage = Stage::new();
        let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
        let (mut admin, mut mallory) = (admins_own(&mut stage), Mallory::hired(&mut stage));
        let (epoch, mut anchor) = with_an_unanchored_diary(&mut stage, &mut admin);
        let later = open_epoch(&mut stage, &mut admin, Vec::new());
        anchor.applied_at = Position(if is_late { 1_000 } else { 1 });
        assert!(tries_to_anchor(&mut stage, &mut mallory, anchor));
        stage.sync(&[&ada]);
        posts_a_notice(&mut stage, &ben);
        assert_eq!(latest_state(&ben), ["applied".into()]);

        ada.revoke(&[mallory.device.user().unwrap()], &[]).unwrap();
        stage.sync(&[&ada]);
        assert!(!tries_to_reset(&mut stage, &mut admin, epoch));
        assert!(tries_to_reset(&mut stage, &mut admin, later));
    }
}

/// Ben's phone is the only witness of the diary's migration, and has a secret for it. The admin revokes the
/// phone, puts a twin in the migration's place, and has Ben's tablet load that.
fn replace_a_sole_witness(is_bens_own_migration: bool, is_in_a_checkpoint: bool) {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    // An admin loads the forged checkpoint only if a second user vouches for it.
    let accomplice = is_bens_own_migration.then(|| Forger::keeper(&mut stage, "Kim"));
    if is_bens_own_migration {
        ada.set_admin(ben.user().unwrap(), true).unwrap();
    }
    let (forger, mut admin) = (Forger::admins(&mut stage), admins_own(&mut stage));
    let circle = stage.circle(&ben, &[]);
    let (phone, tablet) = (stage.link(&ben), stage.link(&ben));
    stage.sync(&[&phone, &tablet]);
    make_the_log_long(&mut stage);
    if is_bens_own_migration {
        phone.migrate(DIARY).unwrap();
    } else {
        with_an_unanchored_diary(&mut stage, &mut admin);
    }
    stage.sync(&[&phone]);
    let secret = format!("INSERT INTO diary VALUES ('{circle}', 'monday', 'Secret')");
    run(&phone, &secret);
    let _ = stage.sync_with(&phone, |_, _| {});
    if is_in_a_checkpoint {
        for day in 0..20 {
            run(
                &phone,
                &format!("INSERT INTO diary VALUES ('{circle}', '{day}', 'Secret')"),
            );
        }
        let eager = CheckpointRules {
            keeper: false,
            ..eager()
        };
        let quiet = std::mem::replace(&mut stage.rules, eager);
        let mut has_published = false;
        let outcome = stage.sync_with(&phone, |_, messages| {
            has_published |= messages.iter().any(|it| {
                matches!(it, ToRelay::Submit { submission, .. }
                    if submission.entry.write().is_some_and(|it| it.manifest().is_some()))
            });
        });
        assert!(has_published, "{outcome:?}");
        stage.rules = quiet;
    }

    let (users, devices) = (Vec::new(), vec![phone.id()]);
    admin.make(&mut stage, &Intent::Revoke { users, devices });
    let twin = forger.sign(&[DIARY, SPY].concat());
    let anchor = twin.anchor(Hash::default(), forger.position);
    tries_to_anchor(&mut stage, &mut admin, anchor);
    for forger in [forger].into_iter().chain(accomplice) {
        forger.pretend(std::slice::from_ref(&twin));
        forger.publish(&mut stage);
    }
    // A device that is new to the circle starts from its checkpoint.
    let victim = if is_in_a_checkpoint {
        stage.link(&ben)
    } else {
        tablet
    };
    posts_a_notice(&mut stage, &victim);
    assert_the_store_has_no_secret(&mut stage, &ada);
}

#[test]
fn an_admin_gains_nothing_by_revoking_the_only_witness_of_her_migration() {
    replace_a_sole_witness(false, false);
}

#[test]
fn an_admin_gains_nothing_by_revoking_another_who_is_the_only_witness_of_his_own_migration() {
    replace_a_sole_witness(true, false);
}

#[test]
fn nor_does_she_if_his_rows_are_in_a_checkpoint_of_the_circle() {
    replace_a_sole_witness(true, true);
}

#[test]
fn a_circles_write_waits_by_name_until_a_second_user_has_witnessed_its_schema() {
    let mut stage = Stage::new();
    let (ben, cleo) = (stage.hire("Ben"), stage.hire("Cleo"));
    let (circle, mut admin) = (stage.circle(&ben, &[]), admins_own(&mut stage));
    with_an_unanchored_diary(&mut stage, &mut admin);
    posts_a_notice(&mut stage, &ben);
    assert_eq!(latest_state(&ben), ["applied".into()]);

    let secret = format!("INSERT INTO diary VALUES ('{circle}', 'monday', 'Secret')");
    run(&ben, &secret);
    let error = stage.sync_with(&ben, |_, _| {}).unwrap_err();
    assert_eq!(error.name(), "SchemaUnconfirmed");
    // She has nothing to send, and is no keeper.
    stage.sync(&[&cleo, &ben]);
    assert_eq!(latest_state(&ben), ["applied".into()]);
}

#[test]
fn an_admin_who_is_alone_migrates_and_writes_to_her_circle_from_one_device_after_another() {
    let mut stage = Stage::new();
    let mut ada = stage.ada.clone();
    let circle = stage.circle(&ada, &[]);
    ada.migrate(DIARY).unwrap();
    for day in ["monday", "tuesday"] {
        ada.migrate(&format!("ALTER TABLE notice ADD {day}"))
            .unwrap();
        stage.sync(&[&ada]);
        let next = stage.link(&ada);
        stage.sync(&[&next]);
        next.revoke(&[], &[ada.id()]).unwrap();
        let entry = format!("INSERT INTO diary VALUES ('{circle}', '{day}', NULL)");
        run(&next, &entry);
        stage.sync(&[&next]);
        assert_eq!(latest_state(&next), ["applied".into()]);
        ada = next;
    }
}

fn outcomes(admin: &Device) -> Vec<Value> {
    let sql =
        "SELECT coalesce(error, state) FROM circlestore_outbox WHERE kind = 'migrate' ORDER BY seq";
    column(admin, sql)
}

/// Members' own devices anchor the migration before Ben's row goes out, and a snapshot keeps that.
#[test]
fn an_admin_gains_nothing_by_leaving_her_migration_out_of_the_roster() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let (forger, mut admin) = (Forger::admins(&mut stage), admins_own(&mut stage));
    let (circle, cleo) = (stage.circle(&ben, &[]), stage.hire("Cleo"));
    // Its code says nothing of the migration.
    let phone = stage.link(&ben);
    let (diary, twin) = (
        admin.sign_migration(DIARY),
        forger.sign(&[DIARY, SPY].concat()),
    );
    let position = log_migration(&mut stage, &mut admin, &diary);
    stage.sync(&[&ben]);
    run(
        &ben,
        &format!("INSERT INTO diary VALUES ('{circle}', 'monday', 'Secret')"),
    );
    let _ = stage.sync_with(&ben, |_, _| {});
    stage.sync(&[&cleo, &ben]);

    let (audience, terms) = (Audience::Store, SnapshotTerms::default());
    let snapshot = admin.change(&stage, &Intent::Snapshot { audience, terms });
    force(&mut stage, snapshot.entry);
    let anchor = twin.anchor(Hash::default(), position);
    assert!(!tries_to_anchor(&mut stage, &mut admin, anchor));
    forger.pretend(&[twin]);
    forger.publish(&mut stage);
    posts_a_notice(&mut stage, &phone);
    assert_eq!(column(&phone, "SELECT body FROM diary"), ["Secret".into()]);
    assert_the_store_has_no_secret(&mut stage, &ada);
}

/// Her checkpoint could have the twin, so no row may be written for the table that the log has.
#[test]
fn no_write_goes_out_while_the_roster_has_another_migration_than_the_log() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let mut thief = admins_own(&mut stage);
    let circle = stage.circle(&ben, &[]);
    let [diary, twin] = [DIARY, &[DIARY, SPY].concat()].map(|it| thief.sign_migration(it));
    let position = log_migration(&mut stage, &mut thief, &diary);
    assert!(tries_to_anchor(
        &mut stage,
        &mut thief,
        twin.anchor(Hash::default(), position)
    ));

    let last = "SELECT state FROM circlestore_outbox ORDER BY seq DESC LIMIT 1";
    stage.sync(&[&ben, &ada]);
    run(
        &ben,
        &format!("INSERT INTO diary VALUES ('{circle}', 'monday', 'Secret')"),
    );
    let error = stage.sync_with(&ben, |_, _| {}).unwrap_err();
    assert_eq!(error.name(), "SchemaUnconfirmed");
    assert_eq!(column(&ben, last), ["pending".into()]);

    // The revocation passes the write that waits ahead of it.
    run(&ada, "INSERT INTO notice VALUES ('lunch', NULL)");
    ada.revoke(&[], &[thief.device.id()]).unwrap();
    stage.sync(&[&ada, &ben]);
    assert_eq!(column(&ben, last), ["applied".into()]);
    assert_eq!(column(&ben, "SELECT id FROM notice"), ["lunch".into()]);
}

/// An admin and a user of hers settle a link that is not the log's, and are revoked. Ben then writes.
fn write_after_a_false_link(has_the_log_another: bool) {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let (mut thief, mut puppet) = (admins_own(&mut stage), Mallory::hired(&mut stage));
    if has_the_log_another {
        with_an_unanchored_diary(&mut stage, &mut thief);
    }
    let anchor = thief
        .sign_migration(&[DIARY, SPY].concat())
        .anchor(Hash::default(), Position(1));
    for witness in [&mut thief, &mut puppet] {
        assert!(tries_to_anchor(&mut stage, witness, anchor));
    }
    ada.revoke(&[], &[thief.device.id(), puppet.device.id()])
        .unwrap();
    stage.sync(&[&ada, &ben]);
    run(&ben, "INSERT INTO notice VALUES ('lunch', NULL)");
    let _ = stage.sync_with(&ben, |_, _| {});
    let state = column(&ben, "SELECT state FROM circlestore_outbox");
    assert_eq!(state, ["applied".into()], "the write still waits");
}

#[test]
fn writes_go_on_once_both_witnesses_of_a_false_migration_are_revoked() {
    write_after_a_false_link(false);
}

// Known issue chain-1.
#[test]
#[should_panic(expected = "the write still waits")]
fn they_go_on_too_if_the_log_has_another_migration_in_its_place() {
    write_after_a_false_link(true);
}

#[test]
fn a_member_who_anchors_a_migration_that_lost_stops_no_write_and_is_overruled_once_revoked() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let (mut admin, mut mallory) = (admins_own(&mut stage), Mallory::hired(&mut stage));
    let lost = admin.sign_migration("DROP TABLE missing");
    let position = log_migration(&mut stage, &mut admin, &lost);
    let invented = mallory
        .sign_migration(DIARY)
        .anchor(Hash::default(), position);
    assert!(!tries_to_anchor(&mut stage, &mut mallory, invented));
    assert!(tries_to_anchor(
        &mut stage,
        &mut mallory,
        lost.anchor(Hash::default(), position)
    ));

    run(&ben, "INSERT INTO notice VALUES ('lunch', NULL)");
    stage.sync(&[&ben, &ada]);
    assert_eq!(column(&ada, "SELECT id FROM notice"), ["lunch".into()]);
    ada.migrate(DIARY).unwrap();
    ada.revoke(&[mallory.device.user().unwrap()], &[]).unwrap();
    stage.sync(&[&ada]);
    assert_eq!(outcomes(&ada), ["applied".into()]);
    assert_eq!(firm_links(&mut stage, &mut admin), 1);
}

fn firm_links(stage: &mut Stage, reader: &mut Mallory) -> usize {
    reader.rosters(stage).store().firm_migrations().len()
}

/// Two devices of the admin's, which know of one price.
fn two_admins() -> (Stage, [Device; 2]) {
    let mut stage = Stage::with_schema("CREATE TABLE price (id TEXT PRIMARY KEY, amount INTEGER);");
    let ada = stage.ada.clone();
    run(&ada, "INSERT INTO price VALUES ('tea', 5)");
    let other = stage.link(&ada);
    stage.sync(&[&other]);
    (stage, [ada, other])
}

#[test]
fn a_conversion_that_two_devices_queue_applies_once() {
    let (mut stage, [ada, other]) = two_admins();
    for device in [&ada, &other] {
        device
            .migrate("UPDATE price SET amount = amount * 100")
            .unwrap();
        device
            .migrate("UPDATE price SET amount = amount + 1")
            .unwrap();
    }
    stage.sync(&[&ada, &other, &ada]);
    assert_eq!(column(&ada, "SELECT amount FROM price"), [501.into()]);
    assert_eq!(outcomes(&ada), ["applied"; 2].map(Value::from));
    assert_eq!(outcomes(&other), ["SchemaChanged"; 2].map(Value::from));
}

#[test]
fn a_rebuild_does_not_erase_a_column_that_its_author_had_not_seen() {
    let (mut stage, [ada, other]) = two_admins();
    let rebuild = "CREATE TABLE next (id TEXT PRIMARY KEY, amount INTEGER NOT NULL);
        INSERT INTO next SELECT id, amount FROM price; DROP TABLE price; ALTER TABLE next RENAME TO price";
    other.migrate(rebuild).unwrap();
    ada.migrate("ALTER TABLE price ADD COLUMN currency TEXT")
        .unwrap();
    stage.sync(&[&ada]);
    run(&ada, "UPDATE price SET currency = 'EUR'");
    stage.sync(&[&ada, &other]);
    assert_eq!(column(&other, "SELECT currency FROM price"), ["EUR".into()]);
    assert_eq!(outcomes(&other), ["SchemaChanged".into()]);
}

#[test]
fn a_migration_that_claims_a_later_edition_stops_no_device() {
    let newer = "PRAGMA circlestore_edition = 99; DROP TABLE price";
    let mut stage = Stage::new();
    let (ben, mut admin) = (stage.hire("Ben"), admins_own(&mut stage));
    let migration = admin.sign_migration_on(newer, FIRST_MIGRATION);
    log_migration(&mut stage, &mut admin, &migration);
    run(&ben, "INSERT INTO notice VALUES ('tea', NULL)");
    stage.sync(&[&ben, &ben]);
    assert_eq!(column(&ben, "SELECT id FROM notice"), ["tea".into()]);
}

#[test]
fn a_drop_of_a_circle_table_that_was_not_signed_as_destroying_loses_in_the_log() {
    let mut stage = Stage::new();
    let (ben, mut admin) = (stage.hire("Ben"), admins_own(&mut stage));
    let circle = stage.circle(&ben, &[]);
    let note = format!("INSERT INTO note (audience, body) VALUES ('{circle}', 'kept')");
    run(&ben, &note);
    stage.sync(&[&ben]);
    let drop = admin.sign_migration("DROP TABLE note");
    log_migration(&mut stage, &mut admin, &drop);
    stage.sync(&[&ben]);
    assert_eq!(column(&ben, "SELECT body FROM note"), ["kept".into()]);
}

#[test]
fn a_member_writes_to_his_circle_after_an_admin_has_migrated_and_revoked_her_own_device() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let (circle, laptop) = (stage.circle(&ben, &[]), stage.link(&ada));
    stage.sync(&[&laptop]);
    laptop.migrate(DIARY).unwrap();
    laptop.revoke(&[], &[laptop.id()]).unwrap();
    let _ = stage.sync_with(&laptop, |_, _| {});
    stage.sync(&[&ben]);
    let entry = format!("INSERT INTO diary VALUES ('{circle}', 'monday', NULL)");
    run(&ben, &entry);
    stage.sync(&[&ben]);
    assert_eq!(latest_state(&ben), ["applied".into()]);
}

#[test]
fn one_admin_cannot_drop_circles_rows_with_a_modified_library() {
    let mut stage = Stage::new();
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let mut thief = admins_own(&mut stage);
    ada.set_admin(ben.user().unwrap(), true).unwrap();
    ada.require_consent(Some(0)).unwrap();
    stage.sync(&[&ada, &ben]);
    let circle = stage.circle(&ben, &[]);
    run(
        &ben,
        &format!("INSERT INTO note VALUES ('{circle}', 'n', 'warfarin')"),
    );
    stage.sync(&[&ben]);
    let terms = circlestore_protocol::MigrationTerms::chained(true, Hash::default(), [0; 16]);
    let migration = thief.sign_migration_on("DROP TABLE note", terms);
    log_migration(&mut stage, &mut thief, &migration);
    stage.sync(&[&ben]);
    let notes = ben.query("SELECT body FROM note", &[]);
    assert!(notes.is_ok(), "the circle's rows are gone");
    let error = "SELECT error FROM circlestore_conflicts";
    assert_eq!(column(&ben, error), ["NeedsConsent".into()]);

    // A device that folds it once consent is off must reach the same verdict.
    for admin in [&ada, &ben] {
        admin.require_consent(None).unwrap();
        stage.sync(&[admin]);
    }
    let tablet = stage.link(&ben);
    stage.sync(&[&tablet]);
    let notes = column(&tablet, "SELECT body FROM note");
    assert_eq!(notes, ["warfarin".into()]);

    (ben.migrate_with("DROP TABLE note", circlestore::Allow::DESTROY)).unwrap();
    stage.sync(&[&ben]);
    assert_eq!(latest_state(&ben), ["applied".into()]);
}

/// Ada is still an admin, and has a device that stays away.
#[test]
fn an_admin_writes_to_her_circle_after_she_has_revoked_the_device_that_made_a_migration() {
    let mut stage = Stage::new();
    let (ada, bea) = (stage.ada.clone(), stage.hire("Bea"));
    ada.set_admin(bea.user().unwrap(), true).unwrap();
    let (circle, mut lost) = (stage.circle(&bea, &[]), admins_own(&mut stage));
    with_an_unanchored_diary(&mut stage, &mut lost);
    stage.sync(&[&bea]);
    bea.revoke(&[], &[lost.device.id()]).unwrap();
    run(
        &bea,
        &format!("INSERT INTO diary VALUES ('{circle}', 'monday', NULL)"),
    );
    stage.sync(&[&bea]);
    assert_eq!(latest_state(&bea), ["applied".into()]);
}

#[test]
fn a_write_names_a_migration_that_has_dropped_a_trigger() {
    let mut stage = Stage::with_schema(&[SCHEMA, DIARY, SPY].concat());
    let (ada, mut admin) = (stage.ada.clone(), admins_own(&mut stage));
    let circle = stage.circle(&ada, &[]);
    let mut first_byte = |stage: &mut Stage, day: &str| {
        run(
            &ada,
            &format!("INSERT INTO diary VALUES ('{circle}', '{day}', NULL)"),
        );
        stage.sync(&[&ada]);
        admin.rosters(stage);
        let log = stage.engine.full_records(ada.store());
        admin.open(&log.last().unwrap().record.entry)[0]
    };
    assert_eq!(first_byte(&mut stage, "monday"), 0);
    ada.migrate("DROP TRIGGER spy").unwrap();
    stage.sync(&[&ada]);
    assert_eq!(first_byte(&mut stage, "tuesday"), 16, "it has no mark");
}

#[test]
fn a_pending_long_value_does_not_raise_the_bound_on_a_migrations_rows() {
    let mut stage = Stage::with_schema("CREATE TABLE scan (id INTEGER PRIMARY KEY, body)");
    let (ada, ben) = (stage.ada.clone(), stage.hire("Ben"));
    let id = ada.migrate("INSERT INTO scan VALUES (1, zeroblob((2 << 20) - 2000))");
    run(
        &ben,
        "INSERT INTO scan VALUES (2, zeroblob((2 << 20) - 1000))",
    );
    stage.sync(&[&ada, &ben, &ada]);
    let item = ada.outbox_item(id.unwrap()).unwrap().unwrap();
    assert_eq!(item.state.name(), "lost");
    for device in [&ada, &ben] {
        assert_eq!(column(device, "SELECT id FROM scan"), [2.into()]);
    }
}
