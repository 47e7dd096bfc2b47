//! The store that every case starts from. It takes long to build, so it is kept in a folder that
//! the cases only copy from.
//!
//! The folder holds the relay's data, the devices' folders and the reference. Beside each of the
//! nurse's phones is a plain database with the same rows, from which a floor starts.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::mpsc,
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use circlestore::{Audience, CheckpointRules, CircleId, Code, Device, ExpectedCode, Options};
use circlestore_protocol::codec::{decode, encode};
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;

use super::{
    PATIENCE,
    authors::{Authors, Stamps},
    files::{self, Cache},
    link::{BEYOND, RELAY, RELAY_PORT},
    plan::{COLLEAGUE, KEEPER, NURSE, Plan, SUPERVISOR},
    reference::Reference,
};
use crate::{
    data::Occasion,
    fleet::{
        founder::{Founder, SavedFounder},
        socket::{Dialer, Relays},
    },
    relay_process::RelayProcess,
};

/// The nurse's phones, by how many minutes before the log's end each was closed.
pub const DAYS_BEHIND: u64 = 70 * 60;
pub const HOURS_BEHIND: u64 = 11 * 60;
pub const MINUTES_BEHIND: u64 = 12;

/// The publishers see the log in steps of so many writes. Real ones see it write by write, so over
/// the last stretch, where that decides which checkpoints exist, the steps are short.
const LONG_STEP: usize = 4_000;
const SHORT_STEP: usize = 200;
/// The file that is written last.
const BUILT: &str = "built";

pub struct Store<'a> {
    pub plan: &'a Plan,
    folder: PathBuf,
    built: Built,
}

#[derive(Serialize, Deserialize)]
struct Built {
    fingerprint: String,
    founder: SavedFounder,
    authors: Stamps,
    circles: Vec<CircleId>,
    /// For one more phone of the nurse's.
    unused_code: String,
}

impl<'a> Store<'a> {
    pub fn open_or_build(folder: &Path, plan: &'a Plan) -> Result<Self> {
        let (marker, name) = (folder.join(BUILT), folder.display());
        if !marker.exists() {
            fs::create_dir_all(folder)?;
            ensure!(
                fs::read_dir(folder)?.next().is_none(),
                "{name} holds something other than a finished store"
            );
            fs::write(&marker, encode(&build(folder, plan)?))?;
        }
        let built = decode::<Built>(&fs::read(marker)?).ok();
        let built = built.filter(|built| built.fingerprint == plan.fingerprint);
        Ok(Self {
            plan,
            folder: folder.into(),
            built: built.with_context(|| format!("{name} is from another workload or version"))?,
        })
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.join(name)
    }

    pub fn phone(&self, minutes_behind: u64) -> PathBuf {
        phone(&self.folder, minutes_behind)
    }

    /// The plain database with the nurse's rows as they were so many minutes before the log's end.
    pub fn plain(&self, minutes_behind: u64) -> PathBuf {
        self.phone(minutes_behind).with_extension("db")
    }

    pub fn circles(&self) -> &[CircleId] {
        &self.built.circles
    }

    pub fn unused_code(&self) -> &str {
        &self.built.unused_code
    }

    pub fn audiences_of(&self, user: u32) -> Vec<Audience> {
        self.plan.audiences_of(user, self.circles())
    }

    pub fn reference(&self) -> Result<Reference<'a>> {
        Reference::open(&self.path("reference.db"), self.plan, self.circles())
    }

    pub fn options(&self) -> Options {
        options(&self.path("tls-cert"))
    }

    pub fn dialer(&self) -> Result<Dialer> {
        dialer(&self.folder)
    }

    /// The founder as it was when the store was finished.
    pub fn founder<'b>(&'b self, dialer: &'b Dialer) -> Result<Founder<'b>> {
        Founder::resume(&self.plan.population, dialer, &self.built.founder)
    }

    /// The authors, likewise.
    pub fn authors<'b>(&'b self, dialer: &'b Dialer) -> Authors<'b> {
        Authors::new(self.plan, dialer, self.built.authors.clone())
    }

    /// Starts a relay on a copy of the data.
    pub fn start_relay(&self, copy: &Path) -> Result<RelayProcess> {
        files::copy(&self.path("relay"), copy, Cache::Warm)?;
        start_relay(&self.folder, copy, self.plan)
    }
}

/// The rest of the agency: the authors make everyone's writes, while two devices follow the log,
/// publish its checkpoints and vouch for each other's.
pub struct Agency<'a, 'b> {
    pub plan: &'a Plan,
    pub runtime: &'b Runtime,
    pub founder: Founder<'a>,
    pub authors: Authors<'a>,
    pub publishers: [Device; 2],
}

impl Agency<'_, '_> {
    /// The options of the keeper's device and of the colleague's.
    pub fn publishers_options(options: &Options) -> [(&'static str, Options); 2] {
        // They are not measured, and they set the pace of the build, so they go without encryption.
        let colleague = Options {
            key: None,
            ..options.clone()
        };
        let mut keeper = colleague.clone();
        keeper.checkpoints.keeper = true;
        [("keeper", keeper), ("colleague", colleague)]
    }

    /// Makes the writes, and gives them to the reference too.
    pub fn write(&mut self, occasions: &[Occasion], reference: &mut Reference) -> Result<()> {
        let (most, last) = occasions.split_at(occasions.len().saturating_sub(LONG_STEP));
        let data = &self.plan.data;
        std::thread::scope(|scope| {
            let (tell_judge, saved) = mpsc::channel::<Vec<Occasion>>();
            let judge = scope.spawn(|| {
                let mut writes = saved.into_iter().flatten().map(|it| data.write(it));
                writes.try_for_each(|write| reference.apply(write))
            });
            let following = self.publishers.each_ref().map(Device::follow);
            for step in most.chunks(LONG_STEP).chain(last.chunks(SHORT_STEP)) {
                // A judge that has stopped says why when it is joined.
                let _ = tell_judge.send(self.save(step)?);
                self.sync_publishers()?;
            }
            drop(tell_judge);
            // A single sync waits for the device's checkpoints, and the next for its vouches.
            drop(following);
            self.sync_publishers()?;
            self.sync_publishers()?;
            judge.join().expect("it does not panic")
        })
    }

    /// Has the writes saved, and returns them in the order of the log.
    pub fn save(&mut self, occasions: &[Occasion]) -> Result<Vec<Occasion>> {
        self.runtime
            .block_on(self.authors.write(&mut self.founder, occasions))
    }

    fn sync_publishers(&self) -> Result<()> {
        let [keeper, colleague] = &self.publishers;
        std::thread::scope(|scope| {
            let colleague = scope.spawn(|| colleague.sync(PATIENCE));
            keeper.sync(PATIENCE)?;
            Ok(colleague.join().expect("it does not panic")?)
        })
    }
}

fn build(folder: &Path, plan: &Plan) -> Result<Built> {
    let began = Instant::now();
    let say = |what: &str| eprintln!("{:4.0} s: {what}", began.elapsed().as_secs_f64());
    let _relay = start_new_relay(folder, plan)?;
    let (dialer, runtime) = (dialer(folder)?, runtime()?);
    let (data, options) = (&plan.data, options(&folder.join("tls-cert")));

    say("enrolling the devices");
    let mut founder = runtime.block_on(async {
        let mut founder = Founder::found(&plan.population, &dialer, data.ddl(), None).await?;
        founder.enrol_light_devices().await?;
        founder.create_circles().await?;
        anyhow::Ok(founder)
    })?;
    let circles = founder.directory().circles.clone();
    let mut reference = Reference::open(&folder.join("reference.db"), plan, &circles)?;
    let mut code_for = |user| runtime.block_on(founder.link_another(user));
    let codes = [KEEPER, COLLEAGUE, SUPERVISOR, NURSE, NURSE, NURSE, NURSE].map(&mut code_for);
    let [keeper, colleague, supervisor, days, hours, minutes, unused] = codes;

    say("installing the keeper and a colleague");
    let [keeper_options, colleague_options] = Agency::publishers_options(&options);
    let start = |(name, options): (&str, Options), code| install(&folder.join(name), code, options);
    let publishers = [
        start(keeper_options, keeper?)?,
        start(colleague_options, colleague?)?,
    ];
    runtime.block_on(founder.read_roster_changes())?;
    say("writing the first rows");
    std::thread::scope(|scope| {
        let judge = scope.spawn(|| {
            let mut writes = plan.first_writes(plan.settings.people.circles);
            writes.try_for_each(|write| reference.apply(write))
        });
        let _following = publishers.each_ref().map(Device::follow);
        runtime.block_on(founder.insert_first_rows(data))?;
        judge.join().expect("it does not panic")
    })?;
    let mut agency = Agency {
        plan,
        runtime: &runtime,
        founder,
        authors: Authors::new(plan, &dialer, Stamps::new()),
        publishers,
    };
    say("writing the large circle's history");
    agency.write(&plan.large_circle_writes()?, &mut reference)?;

    let audiences = plan.audiences_of(NURSE, &circles);
    let mut earlier = folder.join("empty.db");
    reference.create_empty(&earlier)?;
    let mut save_plain = |reference: &mut Reference, minutes_behind| {
        let plain = phone(folder, minutes_behind).with_extension("db");
        files::copy(&earlier, &plain, Cache::Warm)?;
        reference.bring_level(&earlier, &plain, &audiences)?;
        earlier = plain;
        reference.save()
    };
    let close_phone = |path: &Path, code| {
        let url = format!("wss://{BEYOND}:{RELAY_PORT}");
        anyhow::Ok(install(path, code, options.clone())?.set_relays(&[url])?)
    };
    let mut supervisor = Some(supervisor?);
    // Each phone is a device of its own. An older copy of one device's folder would be taken for a
    // restored backup.
    for (behind, next, code) in [
        (DAYS_BEHIND, HOURS_BEHIND, days?),
        (HOURS_BEHIND, MINUTES_BEHIND, hours?),
        (MINUTES_BEHIND, 0, minutes?),
    ] {
        if behind > history_minutes(plan) {
            continue;
        }
        say(&format!("closing a phone, {behind} minutes before the end"));
        let supervisor = supervisor.take_if(|_| next == 0);
        std::thread::scope(|scope| {
            let nurse = scope.spawn(|| close_phone(&phone(folder, behind), code));
            let supervisor = scope.spawn(|| {
                supervisor.map_or(Ok(()), |code| close_phone(&folder.join("supervisor"), code))
            });
            save_plain(&mut reference, behind)?;
            supervisor.join().expect("it does not panic")?;
            nurse.join().expect("it does not panic")
        })?;
        runtime.block_on(agency.authors.read_roster_changes(&mut agency.founder))?;
        let serial = |behind| plan.writes_in(history_minutes(plan)) - plan.writes_in(behind);
        let occasions = plan.others_writes(serial(behind)..serial(next));
        say(&format!("making {} writes", occasions.len()));
        agency.write(&occasions, &mut reference)?;
    }
    save_plain(&mut reference, 0)?;
    drop(agency.publishers);
    say("built");
    Ok(Built {
        fingerprint: plan.fingerprint.clone(),
        founder: runtime.block_on(agency.founder.save())?,
        authors: agency.authors.into_stamps(),
        circles,
        unused_code: unused?.to_string(),
    })
}

pub fn history_minutes(plan: &Plan) -> u64 {
    if plan.settings.phone.one_night {
        HOURS_BEHIND
    } else {
        DAYS_BEHIND
    }
}

fn install(path: &Path, code: Code, options: Options) -> Result<Device> {
    let relays = vec![direct_url()];
    let device = Device::prepare_join(path, &Code { relays, ..code }, options)?;
    device.sync(PATIENCE)?;
    Ok(device)
}

fn phone(folder: &Path, minutes_behind: u64) -> PathBuf {
    folder.join(format!("nurse-{minutes_behind}-minutes-behind"))
}

/// The relay's address for whatever is not measured. It does not cross the link.
pub fn direct_url() -> String {
    format!("wss://{RELAY}:{RELAY_PORT}")
}

/// Every device's options: an encrypted folder, and otherwise what an app gets by default.
pub fn options(certificate: &Path) -> Options {
    Options {
        key: Some([7; 32].into()),
        root_certificates: Some(certificate.into()),
        expect: ExpectedCode::Any,
        checkpoints: CheckpointRules::default(),
        ..Options::default()
    }
}

pub fn runtime() -> Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    Ok(builder.worker_threads(2).enable_all().build()?)
}

fn dialer(folder: &Path) -> Result<Dialer> {
    Dialer::new(&Relays {
        urls: vec![direct_url()],
        authority: Some(fs::read_to_string(folder.join("tls-cert"))?),
    })
}

/// Starts an empty relay. Its data and its certificate, `tls-cert`, are put in `folder`.
pub fn start_new_relay(folder: &Path, plan: &Plan) -> Result<RelayProcess> {
    let made = rcgen::generate_simple_self_signed([RELAY.to_string(), BEYOND.to_string()])?;
    fs::write(folder.join("tls-cert"), made.cert.pem())?;
    fs::write(folder.join("tls-key"), made.signing_key.serialize_pem())?;
    start_relay(folder, &folder.join("relay"), plan)
}

fn start_relay(folder: &Path, data: &Path, plan: &Plan) -> Result<RelayProcess> {
    let mut flags = relay_flags(plan);
    // Each case has a copy of the stopped relay's folder.
    flags.push("--nothing-lost".into());
    for file in ["tls-cert", "tls-key"] {
        flags.push(format!("--{file}={}", folder.join(file).display()));
    }
    RelayProcess::start_at(data, &format!("{RELAY}:{RELAY_PORT}"), &flags)
}

pub fn relay_flags(plan: &Plan) -> Vec<String> {
    let mut flags = plan.settings.relay.flags.clone();
    // One user makes the whole agency's writes, and days of them in minutes.
    for limit in ["sustained-bytes-per-second", "write-bytes-per-day"] {
        flags.push(format!("--user-{limit}={}", 1u64 << 36));
    }
    if plan.settings.phone.many_authors {
        // Unlike the founder, they are no admins.
        flags.push(format!("--user-folded-rows-per-second={}", 1u32 << 24));
    }
    flags.extend(["--cores=4".into(), "--allow-create=anyone".into()]);
    flags
}
