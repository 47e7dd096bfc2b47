//! Times how soon a store takes writes again, after a relay with no mirror has lost a day.
//!
//! Every device runs the whole library, and goes on writing throughout. The admin is in no circle, so each
//! circle resumes by itself. In the end all readers must agree, and have every write once.

pub mod crew;

use std::{
    collections::BTreeMap,
    process::Command,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Result, ensure};
use circlestore::{Device, Invitation, NewStore, Options, UserId};

use self::crew::{Crews, Order, Seen};
use crate::relay_process::RelayProcess;

const SCHEMA: &str = "CREATE TABLE note (audience TEXT NOT NULL REFERENCES circlestore_audiences,
    id TEXT NOT NULL DEFAULT (uuid7()), body TEXT, PRIMARY KEY (audience, id))";
const MEMBERS: usize = 6;
/// Far longer than any step should take. It turns a hang into an error.
const PATIENCE: Duration = Duration::from_secs(300);

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 3_000, value_parser = clap::value_parser!(u32).range(MEMBERS as i64..))]
    devices: u32,
    /// Each has six members
    #[arg(long, default_value_t = 800)]
    circles: usize,
    /// How many writes each device makes in the lost day. The first is to the store, and the others to its circles
    #[arg(long, default_value_t = 120)]
    writes: usize,
    /// How long devices report before the admin restarts the store, in seconds
    #[arg(long, default_value_t = 20)]
    wait: u64,
    /// The relay's retention, such as 10s. The day then lasts until every audience has been trimmed past the backup
    #[arg(long, value_name = "TIME")]
    retention: Option<String>,
    /// How many teams of six stay away until all other devices have saved a new write
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=(crew::DEVICES / MEMBERS) as i64))]
    away: u32,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let (folder, began) = (tempfile::tempdir()?, Instant::now());
    let path = |name| folder.path().join(name);
    let tell = |what| eprintln!("{what} after {:.0?}", began.elapsed());
    let away = arguments.away as usize * MEMBERS;
    ensure!(away < arguments.devices as usize, "some devices must stay");
    let flags = Vec::from_iter(
        arguments
            .retention
            .iter()
            .map(|it| format!("--retention={it}")),
    );
    let relay = RelayProcess::start(&path("relay"), &flags)?;
    let address = relay.url.trim_start_matches("ws://").to_owned();
    let store = NewStore {
        relays: vec![relay.url.clone()],
        schema: SCHEMA.into(),
        user: "admin".into(),
        token: None,
    };
    let mut options = Options::default();
    options.checkpoints.keeper = true;
    let admin = Device::create(&path("admin"), &store, options)?;
    let mut crews = Crews::start(folder.path(), arguments.devices as usize)?;
    staff(&admin, &mut crews, arguments)?;
    tell("the circles are made");

    drop(relay);
    let mut copy = Command::new("cp");
    copy.arg("-R").args([path("relay"), path("backup")]);
    ensure!(copy.status()?.success(), "the backup failed");
    let relay = RelayProcess::start_at(&path("relay"), &address, &flags)?;
    let (backed_up, following) = (admin.status()?.position, admin.follow());
    let mut day: Vec<u64> = crews.ask(|_| Order::Work(arguments.writes))?;
    if arguments.retention.is_some() {
        day.extend(crews.ask::<u64>(|_| Order::Outlast(backed_up))?);
        tell("every audience is trimmed past the backup");
    }
    crews.ask::<Seen>(|_| Order::Sync)?;
    admin.sync(Some(PATIENCE))?;
    tell("the day is over");

    // A relay that finds its folder to be a copy stops its stores, as after `restore`.
    drop((following, relay));
    let _relay = RelayProcess::start_at(&path("backup"), &address, &flags)?;
    let away_in = |crew| if crew == 0 { away } else { 0 };
    crews.send(|crew| Order::WorkUntilSaved(away_in(crew)..crew::DEVICES))?;
    std::thread::sleep(Duration::from_secs(arguments.wait));
    let restarted = SystemTime::now();
    admin.restart_store()?;
    let first = crew::write(&admin, circlestore::Audience::Store)?;
    let _following = admin.follow();
    admin.wait_for(first, circlestore::Milestone::Saved, Some(PATIENCE))?;
    let since = |at: SystemTime| {
        at.duration_since(restarted)
            .unwrap_or_default()
            .as_secs_f64()
    };
    println!("{} writes were lost", day.iter().sum::<u64>());
    println!(
        "the store takes writes after {:.1} s",
        since(SystemTime::now())
    );

    let (mut saved, mut later): (Vec<SystemTime>, Vec<u64>) =
        crews.answers::<(SystemTime, u64)>()?.into_iter().unzip();
    saved.sort();
    let [half, most, all] = [50, 99, 100].map(|it| since(saved[(saved.len() - 1) * it / 100]));
    println!(
        "a new write is saved on half the devices after {half:.1} s, on 99% after {most:.1} s, on all after {all:.1} s"
    );
    if away > 0 {
        let returned = Instant::now();
        let answers: Vec<(SystemTime, u64)> =
            crews.ask(|crew| Order::WorkUntilSaved(0..away_in(crew)))?;
        later.extend(answers.iter().map(|it| it.1));
        println!(
            "the {away} that were away have saved one {:.1?} after their return",
            returned.elapsed()
        );
    }
    crews.ask::<Seen>(|_| Order::Sync)?;
    check(
        crews.ask(|_| Order::Sync)?,
        day.iter().chain(&later).sum::<u64>() + 1,
    )
}

fn staff(admin: &Device, crews: &mut Crews, arguments: &Arguments) -> Result<()> {
    let invite = |it| {
        Ok(admin
            .invite(&format!("nurse {it}"), false, Invitation::WEEK)?
            .code
            .to_string())
    };
    let codes = (0..arguments.devices)
        .map(invite)
        .collect::<Result<Vec<_>>>()?;
    admin.sync(Some(PATIENCE))?;
    let shares = Vec::from_iter(codes.chunks(crew::DEVICES));
    let mut users: Vec<UserId> = crews.ask(|crew| Order::Join(shares[crew].to_vec()))?;
    // Otherwise a circle could have one member present, and would wait for the admin's choice.
    if arguments.away > 0 {
        users.truncate(users.len() / MEMBERS * MEMBERS);
    }
    admin.sync(Some(PATIENCE))?;
    let (mut users, mut circles) = (users.into_iter().cycle(), Vec::new());
    for number in 0..arguments.circles {
        let circle = admin.create_circle(&format!("team {number}"))?;
        let members = Vec::from_iter(users.by_ref().take(MEMBERS));
        admin.add_members(circle, &members[..1], true)?;
        admin.add_members(circle, &members[1..], false)?;
        circles.push(circle);
    }
    admin.sync(Some(PATIENCE))?;
    for circle in circles {
        admin.leave_circle(circle)?;
    }
    admin.sync(Some(PATIENCE))?;
    crews.ask::<Seen>(|_| Order::Sync).map(drop)
}

fn check(devices: Vec<Seen>, writes: u64) -> Result<()> {
    let mut audiences = BTreeMap::new();
    for (audience, state) in devices.into_iter().flatten() {
        let first = audiences.entry(audience.clone()).or_insert(state);
        ensure!(*first == state, "two readers of {audience} differ");
    }
    let rows: u64 = audiences.values().map(|(rows, _)| rows).sum();
    ensure!(rows == writes, "{writes} writes have left {rows} rows");
    println!("all devices agree, and have all {writes} writes");
    Ok(())
}
