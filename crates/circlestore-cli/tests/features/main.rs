//! Every feature, from the command line, on a cluster: the one that `./run cluster up` starts, or
//! one of your own.
//!
//! | variable | |
//! | --- | --- |
//! | `CIRCLESTORE_RELAYS` | your relays' URLs, separated by commas. They are used as they are, and never killed. |
//! | `SSL_CERT_FILE` | the authority that signed their certificates |
//! | `CIRCLESTORE_TOKEN` | their token for creating stores |
//! | `CIRCLESTORE_RACE_SECONDS` | how long the migrations go on racing, so that you can break things meanwhile |
//! | `CIRCLESTORE_PROGRAM` | the `circlestore` to test, where this program was built on another machine |

#[path = "../../../circlestore-cluster/tests/engine/nodes.rs"]
mod nodes;
#[path = "../rig/mod.rs"]
mod rig;

mod race;
mod relays;

use relays::Relays;
use rig::{Guide, Site, keeping, sightings};

macro_rules! guides {
    ($folder:literal: $($name:literal),*) => { [$(($name, Guide(include_str!(concat!($folder, $name, ".md"))))),*] };
}

/// It is one test because a cluster takes longer to start than any of its parts takes to run.
#[test]
fn every_feature_works_on_a_cluster() {
    let relays = Relays::given_or_started();
    race::migrations_race_offline_writes(&relays);
    for story in [
        keeping::those_who_were_away_load_checkpoints_and_are_told_how_far_they_are,
        keeping::a_follower_in_the_background_hears_nothing_until_it_writes,
    ] {
        story(&relays.found(&Site::new(), keeping::SCHEMA));
    }
    sightings::an_admin_sees_how_far_devices_are_and_on_which_schema(
        &relays.found(&Site::new(), sightings::SCHEMA),
    );
    rig::sign_in::the_guide_is_true(&relays.found(&Site::new(), rig::LARKSPUR));
    let pages = guides!["../../../../docs/guide/":
        "live-queries", "encryption", "local-tables", "files", "change-feed", "retiring"];
    let scenes = guides!["../scenes/":
        "merge-rules", "conflicts", "moving-rows", "migrations", "permissions", "recovery", "audits"];
    for (name, guide) in pages.into_iter().chain(scenes) {
        let site = Site::new();
        guide.follow(&relays.found(&site, &guide.schema()));
        println!("The examples of {name} are true");
    }
}
