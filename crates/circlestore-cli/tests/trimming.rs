//! A cluster trims its log while devices write, publish checkpoints, come back from behind the trim
//! point and join, and while its nodes are killed.
//!
//! It takes the variables of `tests/features`. Relays of your own need a `--retention` of a few
//! seconds.

#[path = "../../circlestore-cluster/tests/engine/nodes.rs"]
mod nodes;
mod rig;

use std::{
    env,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use circlestore::{CheckpointRules, Options};
use nodes::Nodes;
use rig::{Device, Relay, SetOnDrop, Site, assert_agree, eventually};

/// Each write counts itself, so one that is lost or applied twice shows. Few rows make full
/// checkpoints frequent.
const SCHEMA: &str = "
    CREATE TABLE visit (id INTEGER NOT NULL, carer TEXT, made INTEGER NOT NULL /* merge: sum */, PRIMARY KEY (carer, id));
    CREATE TABLE note (
      circle TEXT NOT NULL REFERENCES circlestore_circles, id INTEGER NOT NULL, carer TEXT,
      made INTEGER NOT NULL /* merge: sum */, PRIMARY KEY (circle, carer, id)
    )";
const ROWS_EACH: usize = 20;
const WRITE_EVERY: Duration = Duration::from_millis(20);
const LEAST_ROUNDS: usize = 4;
/// It outlasts any fault.
const PATIENT: [&str; 2] = ["--timeout", "170"];

#[test]
fn no_write_is_lost_or_doubled_while_a_failing_cluster_trims() {
    let site = Site::new();
    let mut cluster = env::var("CIRCLESTORE_RELAYS")
        .is_err()
        .then(|| Cluster::start(&site));
    let urls = cluster
        .as_ref()
        .map_or_else(|| env::var("CIRCLESTORE_RELAYS").unwrap(), Cluster::urls);
    let ada = site.store_with_token(&urls, SCHEMA);
    let [ben, cleo, dan, eve] = ["ben", "cleo", "dan", "eve"].map(|name| ada.invite(name));
    let team = ada.circle("team", &["ben", "cleo", "dan", "eve"]);
    let newcomers_code = eve.field(&["link"], "code");
    let everyone = [&ada, &ben, &cleo, &dan, &eve];
    Device::spread(&everyone);
    assert_agree(&everyone);
    let offline = eve.write("INSERT INTO visit VALUES (0, 'eve', 1)");

    println!("the writes begin");
    let is_over = AtomicBool::new(false);
    let made = thread::scope(|scope| {
        let _ending = SetOnDrop(&is_over);
        let writers =
            [&ada, &ben, &cleo].map(|it| scope.spawn(|| write_until(&is_over, it, &team)));
        commute(&dan, &mut cluster);
        is_over.store(true, Ordering::Relaxed);
        writers
            .map(|writer| writer.join().unwrap())
            .iter()
            .sum::<usize>()
    });

    let newcomer = site.device("newcomer");
    newcomer.ok(&["join", "--expect", "link", &newcomers_code]);
    let everyone = [&everyone[..], &[&newcomer]].concat();
    assert_agree(&everyone);
    assert_eq!(eve.outcome(&offline), "applied");
    for device in everyone {
        let counted =
            ["visit", "note"].map(|table| device.rows(&format!("SELECT sum(made) FROM {table}")));
        assert_eq!(counted.concat(), [(made + 1).to_string(), made.to_string()]);
        assert_eq!(device.count("circlestore_conflicts"), 0);
    }
    println!(
        "{} writes, and the log is trimmed to {:?} of {}",
        2 * made + 1,
        trim_points(&dan),
        dan.status()["position"]
    );
}

#[test]
fn rosters_are_trimmed_on_one_relay_and_those_who_were_away_come_back() {
    let site = Site::new();
    let mut relay = Relay::new(site.path("relay"))
        .with(&["--retention=1s"])
        .started();
    outlive_the_rosters(&site, &relay.url.clone(), || {
        relay.kill();
        relay.start();
    });
}

#[test]
fn rosters_are_trimmed_on_a_cluster_and_those_who_were_away_come_back() {
    let site = Site::new();
    let mut cluster = Cluster::start(&site);
    outlive_the_rosters(&site, &cluster.urls(), || {
        for relay in &mut cluster.relays {
            relay.kill();
            relay.start();
        }
    });
}

/// Dan, Eve and Fay stay away while Cleo comes and goes, until both rosters have forgotten what they
/// last saw. Eve is removed meanwhile, and Fay revoked. After `restart`, relays have only what their
/// engine has kept.
fn outlive_the_rosters(site: &Site, urls: &str, restart: impl FnOnce()) {
    let ada = site.store_with_token(urls, SCHEMA);
    let [ben, cleo, dan, eve, fay] =
        ["ben", "cleo", "dan", "eve", "fay"].map(|name| ada.invite(name));
    let team = ada.circle("team", &["ben", "cleo", "dan", "eve", "fay"]);
    Device::spread(&[&ada, &ben, &dan, &eve, &fay]);
    assert_agree(&[&ada, &ben, &dan, &eve, &fay]);
    let note = |carer| format!("INSERT INTO note VALUES ('{team}', 0, '{carer}', 1)");
    let [kept, refused] = [dan.write(&note("dan")), eve.write(&note("eve"))];
    ada.change(&["circle", "remove", "team", "eve"]);
    ada.change(&["revoke", "fay"]);
    let (admin, left_at) = (ada.link("office"), ada.status()["position"].as_u64());

    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        let _ending = SetOnDrop(&is_over);
        for writer in [&ada, &ben] {
            scope.spawn(|| write_until(&is_over, writer, &team));
        }
        let office = circlestore::Device::open(&admin.folder, Options::default()).unwrap();
        let (circle, cleo) = (team.parse().unwrap(), office.find_user("cleo").unwrap());
        let forgotten = |audience: &[&str]| {
            let log = ben.run(&[&["log", "--roster", "--limit", "1"], audience].concat());
            log.json()["after"].as_u64()
        };
        // The second round's horizons are past whole epochs, whose changes then go.
        let mut goal = left_at;
        for _ in 0..2 {
            eventually("both rosters forget", || {
                for _ in 0..3 {
                    office.remove_members(circle, &[cleo]).unwrap();
                    office.add_members(circle, &[cleo], false).unwrap();
                    let link = office.link(Duration::from_secs(600)).unwrap();
                    office
                        .revoke(
                            &[],
                            &[circlestore_protocol::Identity::from_seed(link.code.seed).id()],
                        )
                        .unwrap();
                }
                office.sync(None).unwrap();
                forgotten(&[]).min(forgotten(&["--circle", "team"])) > goal
            });
            goal = Some(office.status().unwrap().position.0);
        }
    });
    restart();

    let newcomer = ben.link("newcomer");
    assert_agree(&[&ada, &ben, &cleo, &dan, &newcomer]);
    eve.sync();
    assert_eq!(
        [dan.outcome(&kept), eve.outcome(&refused)],
        ["applied", "rejected AccessLost"]
    );
    assert_eq!(
        [eve.count("circlestore_circles"), eve.count("note")],
        [0, 0]
    );
    assert_eq!(
        newcomer.rows("SELECT name FROM circlestore_circles"),
        ["team"]
    );
    assert_eq!(
        newcomer.count("circlestore_users WHERE name IS NOT NULL"),
        5
    );
    fay.run(&["sync"]);
    assert_eq!(fay.count("circlestore_users"), 0);
}

/// Returns how many writes it made to each audience. Only the admin may keep the store.
fn write_until(is_over: &AtomicBool, writer: &Device, team: &str) -> usize {
    let (carer, keeper) = (writer.folder.display(), writer.folder.ends_with("ada"));
    let checkpoints = CheckpointRules {
        keeper,
        first_weight: 40,
        delta_weight: 40,
        spread_ms: 300,
        ..Default::default()
    };
    let device = circlestore::Device::open(
        &writer.folder,
        Options {
            checkpoints,
            ..Options::default()
        },
    )
    .unwrap();
    let _following = device.follow();
    let write_both = |number: usize| {
        let row = format!("{}, '{carer}', 1", number % ROWS_EACH);
        for insertion in [
            format!("visit VALUES ({row})"),
            format!("note VALUES ('{team}', {row})"),
        ] {
            let sql = format!("INSERT INTO {insertion} ON CONFLICT DO UPDATE SET made = made + 1");
            device.execute(&sql, &[]).unwrap();
        }
        thread::sleep(WRITE_EVERY);
    };
    (0..)
        .take_while(|_| !is_over.load(Ordering::Relaxed))
        .map(write_both)
        .count()
}

/// In each round something is killed, and a device comes back after a pause. It goes on until both
/// audiences have been trimmed past where that device once stood.
fn commute(device: &Device, cluster: &mut Option<Cluster>) {
    let seconds =
        env::var("CIRCLESTORE_RACE_SECONDS").map_or(0, |seconds| seconds.parse().unwrap());
    let end = Instant::now() + Duration::from_secs(seconds);
    let (mut rounds, mut overtaken, mut stood) = (0, 0, 0);
    while rounds < LEAST_ROUNDS || overtaken == 0 || Instant::now() < end {
        assert!(
            Instant::now() < end + rig::PATIENCE,
            "the log is not trimmed"
        );
        cluster
            .iter_mut()
            .for_each(|cluster| cluster.kill_and_restart(rounds));
        thread::sleep(Duration::from_secs(2 + rounds as u64 % 4 * 2));
        let position = device.ok(&[&["sync"], &PATIENT[..]].concat())["position"]
            .as_u64()
            .unwrap();
        overtaken += usize::from(
            stood > 0
                && trim_points(device)
                    .iter()
                    .all(|trim_point| *trim_point > Some(stood)),
        );
        (rounds, stood) = (rounds + 1, position);
    }
    println!(
        "a device came back {rounds} times, and was seen to be behind both trim points {overtaken} times"
    );
}

/// How far the store's and the circle's writes are trimmed, if a relay answers.
fn trim_points(device: &Device) -> [Option<u64>; 2] {
    [&[][..], &["--circle", "team"]].map(|audience| {
        device
            .run(&[&["log", "--limit", "1"], audience].concat())
            .json()["after"]
            .as_u64()
    })
}

struct Cluster {
    relays: [Relay; 3],
    nodes: Nodes,
}

impl Cluster {
    fn start(site: &Site) -> Self {
        let nodes = Nodes::start();
        // The ports that the cluster has claimed for relays of its own are nobody else's, even
        // while a relay is down.
        let spare = nodes.each("relays", "url");
        let relays = [0, 1, 2].map(|index| {
            let mut relay = Relay::new(site.path("unused"))
                .with(&["--retention=1s", "--etcd-retention-ms=1000"]);
            relay.flags.extend(nodes.flags(&nodes.each("etcd", "url")));
            // The relays borrow the operator's certificate, which has this name and no address.
            let port = spare[index].rsplit(':').next().unwrap();
            let peers = [
                format!("--peer-listen=127.0.0.1:{port}"),
                format!("--peer-advertise=localhost:{port}"),
            ];
            relay.flags.extend(peers);
            relay.started()
        });
        Self { relays, nodes }
    }

    fn urls(&self) -> String {
        self.relays
            .each_ref()
            .map(|relay| relay.url.as_str())
            .join(",")
    }

    /// Each relay in turn, with the leader of one engine or the other.
    fn kill_and_restart(&mut self, round: usize) {
        let relay = &mut self.relays[round % 3];
        relay.kill();
        relay.start();
        self.nodes.tell(
            "kill",
            &[self.nodes.leader(["etcd", "postgres"][round % 2])],
        );
        self.nodes.up();
    }
}
