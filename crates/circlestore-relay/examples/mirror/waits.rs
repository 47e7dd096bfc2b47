//! How long writes wait. They go out on schedule over real sockets, and waits count from the schedule.

use std::{sync::Arc, time::Duration};

use circlestore_relay::{
    Relay,
    engine::{
        Embedded,
        mirror::{Mirrored, Settings},
    },
    testing::Memory,
    transfer,
};
use futures_util::future::join_all;

use crate::{
    config, distant,
    fleet::Fleet,
    traffic::{self, Load},
};

const DEVICES: usize = 200;
/// Larkspur's peak, and the least that a mirror must keep up with.
const RATES: [usize; 2] = [400, 2000];
const PUT_MS: [u64; 3] = [5, 30, 100];
const LAG: Duration = Duration::from_secs(1);
const SETTLE: Duration = Duration::from_millis(500);

pub async fn measure(run: Duration) {
    let memory = Memory::default();
    let (fleet, members) = Fleet::build(memory.clone(), DEVICES);
    let fleet = Arc::new(fleet);
    let mirrors = [Duration::ZERO, LAG].map(|lag| PUT_MS.map(|put_ms| Some((put_ms, lag))));
    for rate in RATES {
        let load = Load {
            run,
            settle: SETTLE,
            ..Load::at(rate)
        };
        println!("{rate} writes a second, {} in all", load.writes());
        for mirror in [None].iter().chain(mirrors.as_flattened()) {
            let folder = tempfile::tempdir().unwrap();
            let (data, place) = (folder.path().join("relay"), folder.path().join("mirror"));
            let embedded = Embedded::open(&data).unwrap();
            let tip = transfer(fleet.rosters.id(), &memory, &embedded)
                .await
                .unwrap();
            embedded.close().await;
            let relay = match *mirror {
                None => Relay::start(config(&data)).await,
                Some((put_ms, lag)) => {
                    let place = distant(place.to_str().unwrap(), &data, put_ms);
                    let settings = Settings {
                        lag,
                        ..Settings::default()
                    };
                    let mirrored = Mirrored::open(&data, place, settings).await.unwrap();
                    Relay::start_mirrored(config(&data), mirrored).await
                }
            };
            let relay = relay.unwrap();
            let address = relay.local_addr().to_string();
            let connect =
                |member| traffic::connect(address.clone(), fleet.clone(), member, tip.mark());
            let sockets = join_all(members.iter().cloned().map(connect)).await;
            match mirror {
                None => println!("no mirror"),
                Some((put_ms, Duration::ZERO)) => println!("waiting, {put_ms} ms"),
                Some((put_ms, _)) => println!("lagging, {put_ms} ms"),
            }
            traffic::write(sockets, fleet.clone(), load).await;
            print_puts(&relay.hub().metrics());
            relay.shutdown().await;
        }
    }
}

fn print_puts(metrics: &str) {
    let value = |ending: &str| {
        let name = format!("circlestore_mirror_put_seconds_{ending} ");
        metrics
            .lines()
            .find_map(|line| line.strip_prefix(&name)?.parse::<f64>().ok())
    };
    if let Some((count, sum)) = value("count").zip(value("sum")) {
        println!("puts: {count}, mean {:.1}ms", 1000.0 * sum / count);
    }
}
