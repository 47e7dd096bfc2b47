//! `relay`: serves until it is told to stop, and then drains. `create-mirror` prepares its first start.

use std::sync::mpsc;

use circlestore_cluster::{ClusterStorage, ClusteredRelay, Peering};
use circlestore_relay::{
    Config, Relay, StartError,
    engine::{is_a_url, mirror::Place},
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;

use crate::{CommandFailure, Output, Result, signals};

#[derive(clap::Args)]
pub struct RelayArguments {
    #[command(flatten)]
    config: Config,
    #[command(flatten)]
    storage: ClusterStorage,
    #[command(flatten)]
    peering: Peering,
    /// Serve real users without a mirror or, in a cluster, a synchronous standby, although a lost disk then loses saved writes
    #[arg(long)]
    no_mirror: bool,
}

pub fn run(
    RelayArguments {
        config,
        storage,
        peering,
        no_mirror,
    }: RelayArguments,
    output: Output,
) -> Result<()> {
    allow_many_sockets();
    let mut stop = signals::catch_stop()?;
    let runtime = tokio::runtime::Runtime::new()
        .map_err(CommandFailure::system("start the relay's threads"))?;
    let stopper = stop.handle();
    let mut serve_until_stopped = |relay: &Relay| {
        let (url, address) = (relay.url(), relay.local_addr());
        // Devices are served whether or not anyone reads this.
        let _ = output.reply(
            json!({ "url": url, "address": address }),
            format_args!("Listening on {url}"),
        );
        stop.forever().next();
    };
    let lacks_a_mirror = config.is_for_real_users() && config.mirror.place.is_none() && !no_mirror;
    if storage.is_named() {
        if config.mirror.lag_ms > 0 || config.mirror.leave.is_some() {
            let problem = "--mirror-lag and --leave-mirror are for a single relay; a cluster needs only --mirror";
            return Err(CommandFailure::Usage(problem.into()));
        }
        let clustered = runtime.block_on(ClusteredRelay::start(config, &storage, &peering))?;
        let (refusal, no_standby) = (clustered.refusal(), clustered.lack_of_a_standby());
        let refusal = async move {
            tokio::select! {
                refusal = refusal => refusal,
                refusal = no_standby, if lacks_a_mirror => refusal,
            }
        };
        let told = stop_on(refusal, &runtime, stopper);
        serve_until_stopped(clustered.relay());
        runtime.block_on(clustered.shutdown());
        if let Ok(refusal) = told.try_recv() {
            return Err(refusal.into());
        }
    } else {
        if is_a_url(&config.data) {
            let problem = "--data is a URL, and must be a folder; for a copy in S3, add --mirror";
            return Err(CommandFailure::Usage(problem.into()));
        }
        if lacks_a_mirror {
            let problem = "without a mirror, a lost disk loses saved writes; add --mirror PLACE, or accept that with --no-mirror";
            return Err(CommandFailure::Usage(problem.into()));
        }
        let relay = runtime.block_on(Relay::start(config))?;
        let told = stop_on(relay.failure(), &runtime, stopper);
        serve_until_stopped(&relay);
        runtime.block_on(relay.shutdown());
        if let Ok(failure) = told.try_recv() {
            return Err(StartError::from(failure).into());
        }
    }
    Ok(())
}

#[derive(clap::Args)]
pub struct CreateMirror {
    /// A folder, or s3://BUCKET/PREFIX
    place: String,
}

pub fn create_mirror(CreateMirror { place }: CreateMirror, output: Output) -> Result<()> {
    let runtime =
        tokio::runtime::Runtime::new().map_err(CommandFailure::system("start threads"))?;
    // There is no relay's folder that it could overlap.
    runtime.block_on(async { Place::named(&place, "".as_ref())?.create_mirror().await })?;
    output.reply(
        json!({ "mirror": place }),
        format_args!("A new relay can now start with --mirror {place}"),
    )
}

/// Ends the wait for a signal once the relay can serve no more, and passes the reason on.
fn stop_on<T: Send + 'static>(
    failure: impl Future<Output = T> + Send + 'static,
    runtime: &tokio::runtime::Runtime,
    stopper: signal_hook::iterator::Handle,
) -> mpsc::Receiver<T> {
    let (tell, told) = mpsc::channel();
    runtime.spawn(async move {
        let _ = tell.send(failure.await);
        stopper.close();
    });
    told
}

/// The usual soft limit is 1,024 files, and each device takes one.
pub fn allow_many_sockets() {
    let limit = getrlimit(Resource::Nofile);
    // Where the system refuses, the relay serves as many as the old limit lets it.
    let _ = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: limit.maximum,
            ..limit
        },
    );
}
