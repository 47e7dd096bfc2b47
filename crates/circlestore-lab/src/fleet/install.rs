//! Joining a shard's full devices, each as a person would, with a code.

use std::{
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use circlestore::{Code, Device, Options};
use rayon::prelude::*;

use super::{
    socket::{Dialer, Relays},
    world::World,
};
use crate::link::Proxy;

/// Far longer than a first install takes. It turns a hang into an error.
const PATIENCE: Duration = Duration::from_secs(3600);
/// How many devices of a shard install at once, at most.
const AT_ONCE: usize = 8;

/// Each with the number of the full device that joins by it.
pub type Codes = Vec<(u32, Code)>;

#[derive(Default)]
pub struct Installed {
    pub devices: Vec<(u32, Device)>,
    /// How long each took from its code to being current.
    pub seconds: Vec<f64>,
    /// Carries the traffic of those with a slow link.
    _links: Option<tokio::runtime::Runtime>,
}

impl Relays {
    /// What a real device needs to reach them. Their authority's certificate is put in `folder`.
    pub fn options(&self, folder: &Path) -> Result<Options> {
        let root_certificates = self
            .authority
            .as_ref()
            .map(|_| folder.join("authority.pem"));
        if let (Some(path), Some(pem)) = (&root_certificates, &self.authority) {
            std::fs::write(path, pem)?;
        }
        Ok(Options {
            allow_plain: true,
            root_certificates,
            expect: circlestore::ExpectedCode::Any,
            ..Options::default()
        })
    }
}

/// A device installs over a direct connection, and has its own link from then on.
pub fn install(world: &World, relays: &Relays, codes: Codes, folder: &Path) -> Result<Installed> {
    if codes.is_empty() {
        return Ok(Installed::default());
    }
    let options = relays.options(folder)?;
    let links = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(2)
        .enable_all()
        .build()?;
    let mut urls = Vec::new();
    for class in &world.settings.links {
        let proxy = |url: &String| Ok(links.block_on(Proxy::start(url, Some(*class)))?.url);
        let linked = Relays {
            urls: relays.urls.iter().map(proxy).collect::<Result<_>>()?,
            ..relays.clone()
        };
        links
            .block_on(Dialer::new(&linked)?.check())
            .context("a full device could not reach the relays through its link")?;
        urls.push(linked.urls);
    }
    let join = |(number, code): (u32, Code)| {
        let began = Instant::now();
        let device = Device::prepare_join(
            &folder.join(format!("device-{number}")),
            &code,
            options.clone(),
        )?;
        device
            .sync(Some(PATIENCE))
            .with_context(|| format!("full device {number} cannot join"))?;
        if let Some(class) = world.population.link(number, &world.settings.links) {
            device.set_relays(&urls[class])?;
        }
        Ok(((number, device), began.elapsed().as_secs_f64()))
    };
    // The library verifies on the global pool, whose threads must therefore not be the ones that
    // wait for it.
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(cores.min(AT_ONCE))
        .build()?;
    let (devices, seconds) =
        pool.install(|| codes.into_par_iter().map(join).collect::<Result<_>>())?;
    Ok(Installed {
        devices,
        seconds,
        _links: Some(links),
    })
}
