//! The main job on three devices and a relay, each figure beside plain SQLite doing the same work.
//!
//! The two take turns, so that a change in the machine's speed falls on both. Plain SQLite is also
//! the oracle: it is given every write, and in the end each device must hold exactly its rows.

pub mod catch_up;
mod commit;
pub mod plain;
mod rig;
mod visible;
mod wire;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde::Deserialize;

use self::rig::Rig;
use crate::{
    data::{Class, Data, Description},
    usage, workload,
};

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[arg(default_value = "workloads/bench.toml")]
    workload: PathBuf,
    #[command(flatten)]
    overrides: workload::Overrides,
    /// Where to keep the databases; it should be on a real disk
    #[arg(long, value_name = "DIR", default_value = ".")]
    scratch: PathBuf,
    /// Gives the devices' folders a key; plain SQLite stays plain
    #[arg(long)]
    encrypt: bool,
    /// Prints one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Workload {
    seed: u64,
    data: Description,
    bench: BenchSizes,
}

/// A workload's `[bench]` table.
#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
struct BenchSizes {
    circles: u32,
    /// How often Circlestore and plain SQLite take turns at `visible_writes` and `catch_up_writes`.
    rounds: u32,
    commits: u32,
    visible_writes: u32,
    visible_per_second: f64,
    wire_writes: u32,
    catch_up_writes: u32,
}

/// Named numbers, in the order in which they were measured.
#[derive(Default)]
struct Figures(Vec<(String, f64)>);

impl Figures {
    fn add(&mut self, name: &str, value: f64) {
        self.0
            .push((name.to_owned(), (value * 1000.0).round() / 1000.0));
    }

    fn add_beside(&mut self, name: &str, ours: f64, plain: f64) {
        self.add(name, ours);
        self.add(&format!("{name}_plain"), plain);
        self.add(&format!("{name}_ratio"), ours / plain);
    }
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let Workload {
        seed,
        data,
        bench: sizes,
    } = workload::parse(&workload::resolve(
        &arguments.workload,
        &arguments.overrides,
    )?)?;
    ensure!(
        sizes.circles > 0 && sizes.rounds > 0,
        "[bench] needs a circle and a round"
    );
    ensure!(
        sizes.visible_per_second >= 1.0,
        "`visible_per_second` is 1 or more"
    );
    let data = Data::new(seed, data)?;
    Class::ALL
        .into_iter()
        .try_for_each(|class| data.require(class))?;

    eprintln!("building the store");
    let mut rig = Rig::new(
        data,
        seed,
        sizes.circles,
        &arguments.scratch,
        arguments.encrypt,
    )?;
    let mut figures = Figures::default();
    eprintln!("local commits");
    commit::measure(&mut rig, sizes, &mut figures)?;
    eprintln!("commit to visible");
    visible::measure(&mut rig, sizes, &mut figures)?;
    eprintln!("bytes on the wire");
    wire::measure(&mut rig, sizes, &mut figures)?;
    eprintln!("catching up");
    catch_up::measure(&mut rig, sizes, &mut figures)?;
    figures.add("relay_peak_mb", usage::peak_memory_mb(rig.relay.pid())?);
    eprintln!("comparing every row");
    figures.add("rows_checked", rig.compare_rows()? as f64);

    if arguments.json {
        let object = figures
            .0
            .into_iter()
            .map(|(name, value)| (name, value.into()))
            .collect();
        println!("{}", serde_json::Value::Object(object));
    } else {
        figures
            .0
            .iter()
            .for_each(|(name, value)| println!("{name} {value}"));
    }
    Ok(())
}
