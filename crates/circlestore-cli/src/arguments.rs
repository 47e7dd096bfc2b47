//! The commands and their flags. The comments here are the text of `--help`.

use std::{path::PathBuf, time::Duration};

use circlestore::{DeviceId, WriteId};
use clap::{ArgGroup, Args, Parser, Subcommand};

use crate::{
    administration, audit, backup, circle, conflicts, demo, enrolment, folder::FolderArguments,
    keeper, rekey, relay, sql, watch,
};

/// One SQL database on all of a group's devices, with rows that only a circle's members can read
#[derive(Parser)]
#[command(
    name = "circlestore",
    version,
    after_help = "To see it work: circlestore demo"
)]
pub struct Arguments {
    #[command(flatten)]
    pub folder: FolderArguments,
    /// Print one JSON value on stdout, for a failure too
    #[arg(
        long,
        global = true,
        overrides_with = "json",
        help_heading = "Options of every command"
    )]
    json: bool,
    #[command(subcommand)]
    pub command: Command,
}

#[derive(Subcommand)]
pub enum Command {
    /// Run a relay and a small home-care agency, and check each promise on it
    Demo(demo::DemoArguments),
    /// Order, keep and forward the history of stores, without being able to read it
    Relay(Box<relay::RelayArguments>),
    /// As an operator, list the stores, or give one a quota, or suspend it
    #[command(subcommand)]
    Stores(Box<crate::stores::StoresCommand>),
    /// Copy the relays' logs to a folder, while they run
    Backup(Box<backup::Backup>),
    /// Copy a backup to a relay's folder or to a cluster
    Restore(Box<backup::Restore>),
    /// Choose the place for a new relay's mirror, once, before its first start
    CreateMirror(relay::CreateMirror),
    /// Read a cluster's mirror back, and check that each store can be restored from it
    VerifyMirror(backup::VerifyMirror),
    /// Say whether the store has the newest format; if not, the next sync raises it
    Upgrade,
    /// Read the log again at the next sync, if this device has loaded false rows; it keeps its outbox
    Reload,
    /// As an admin, resume a store whose relay has lost the end of its log
    Restart(crate::restart::RestartArguments),
    /// Move every store of an embedded relay to a cluster, and retire its folder
    Move(Box<backup::BackupArguments>),
    /// Show the latest entries in a relay's folder: all that the relay can tell of them
    Inspect(crate::inspect::InspectArguments),
    /// Work with a schema file
    #[command(subcommand)]
    Schema(SchemaCommand),
    /// Create a store, with this device as its first admin
    Init(enrolment::Init),
    /// Make a one-time code for a new user, or for one who has lost every device
    Invite {
        /// The new user's name
        #[arg(required_unless_present = "replace")]
        name: Option<String>,
        /// Her id in your own records, such as a staff number. If her earlier invite has ended unused, she keeps its user id
        #[arg(long, value_name = "ID", conflicts_with_all = ["replace", "admin"])]
        external_id: Option<String>,
        /// Bring back this user. Using the code revokes her old devices, and the managers of her
        /// circles must then confirm her
        #[arg(long, value_name = "USER", conflicts_with_all = ["name", "admin"])]
        replace: Option<String>,
        /// With --replace: go ahead although she is the last member of circles, which then end for good
        #[arg(long, requires = "replace")]
        destroy: bool,
        /// Let them invite and revoke users, and migrate the schema
        #[arg(long)]
        admin: bool,
        #[command(flatten)]
        expiry: Expiry,
    },
    /// Make a one-time code for another device of this user
    Link {
        #[command(flatten)]
        expiry: Expiry,
    },
    /// Make a code to print and keep, which enrols a device of this user after all others are lost
    PaperKey {
        /// Name the store's custodian and print her key instead, if `init --custodian` was cut short
        #[arg(long, value_name = "NAME")]
        custodian: Option<String>,
    },
    /// Appoint admins, and stand them down
    #[command(subcommand)]
    Admin(administration::AdminCommand),
    /// Require a second admin's consent for drastic changes, and give it
    #[command(subcommand)]
    Consent(administration::ConsentCommand),
    /// Limit who creates circles
    #[command(subcommand)]
    Creators(administration::CreatorsCommand),
    /// Enrol this device with a code, and load what it may read
    Join(enrolment::Join),
    /// Let staff join with their OpenID Connect login: run the service, or use it
    SignIn(Box<crate::sign_in::SignInArguments>),
    /// List the users and their devices
    Users,
    /// List this user's devices, each of which reads all that she may read
    Devices {
        /// As an admin, ask a relay when each of the store's devices last synced, and how far
        #[arg(long)]
        all: bool,
    },
    /// Create circles, and change or list their members
    #[command(subcommand)]
    Circle(circle::CircleCommand),
    /// Make users, circles and members match a staff directory
    #[command(subcommand)]
    Directory(crate::directory::DirectoryCommand),
    /// End the access of users or devices to everything, in one change
    #[command(group(ArgGroup::new("whom").required(true).multiple(true)))]
    Revoke {
        /// Users, by id or name
        #[arg(value_name = "USER", group = "whom")]
        users: Vec<String>,
        /// One device or code, with the devices, paper keys and copies that descend from it
        #[arg(long = "device", value_name = "ID", group = "whom")]
        devices: Vec<DeviceId>,
        /// Spare this descendant, and its own
        #[arg(long, value_name = "ID", requires = "devices")]
        keep: Vec<DeviceId>,
        /// Erase even the last keys of a circle, and do not only suspend them; where consent is required, that takes a second admin
        #[arg(long)]
        destroy: bool,
        /// Take none of their unsent writes as hand-overs, as for a stolen phone
        #[arg(long)]
        no_handovers: bool,
    },
    /// Take back a suspension, or a revocation or a removal that `consent list` still shows
    Reinstate {
        /// From `consent list`
        proposal: u64,
    },
    /// Run statements as one transaction, with no network unless --wait is given
    Sql {
        /// Without it: the SQL on stdin, or a shell at a terminal
        #[arg(allow_hyphen_values = true, value_parser = sql_text)]
        sql: Option<String>,
        /// Lose if any row that it updates or deletes has changed by the time it reaches the log
        #[arg(long)]
        strict: bool,
        #[command(flatten)]
        wait: sql::Wait,
        #[command(flatten)]
        form: crate::output::RowForm,
    },
    /// Print a query's rows, and again whenever they change, syncing meanwhile
    Watch(watch::WatchArguments),
    /// Send and receive until nothing is pending and every audience is current
    Sync {
        /// Stay on, and print what happens
        #[arg(long)]
        follow: bool,
        /// With --follow: act as a phone in a pocket, which takes no stream of writes and catches up
        /// every 15 minutes; own writes and removals still go through at once
        #[arg(long, requires = "follow")]
        background: bool,
        /// Give up after this long; with --follow, stop after this long
        #[arg(long, value_name = "SECONDS", value_parser = seconds)]
        timeout: Option<Duration>,
    },
    /// Follow, and publish the store's checkpoints, so that other devices catch up in seconds
    Keeper {
        #[command(subcommand)]
        command: Option<keeper::KeeperCommand>,
    },
    /// Change the schema on every device
    Migrate {
        /// The DDL statements
        file: PathBuf,
        /// Let it drop tables and columns that hold circles' data, which is erased in every circle
        #[arg(long)]
        destroy: bool,
        /// Let it add constraints that circles' rows could break. Those rows become conflicts
        #[arg(long)]
        set_aside: bool,
    },
    /// Create, alter or drop this device's local tables and search indexes
    Local {
        /// Without it: the DDL on stdin
        ddl: Option<String>,
    },
    /// Sync, then show who changed rows or a roster, and when, as far back as the relays keep
    /// writes
    Log(audit::AuditArguments),
    /// Give every confirmed change of a row once and in order, or keep a copy of the rows in PostgreSQL
    Feed(crate::feed::FeedArguments),
    /// Store and fetch photos and other files that are too large for a row
    #[command(subcommand)]
    File(crate::file::FileCommand),
    /// Write all that this device reads to a plain SQLite file
    Export {
        /// A file that does not exist yet
        file: PathBuf,
    },
    /// Show where this device stands, with no network
    Status,
    /// Say why this device is not current, and check its rows against their digests
    Doctor,
    /// Print TypeScript types for the schema's tables and views, and the system tables
    Types {
        /// Mark the columns that an insert may leave out, as Kysely expects
        #[arg(long)]
        kysely: bool,
    },
    /// List this device's writes and changes that are undecided, lost, rejected or unknown
    Outbox {
        /// List the applied ones too
        #[arg(long)]
        all: bool,
    },
    /// List the rows that lost or were set aside, in every audience that this device reads, or
    /// resolve them
    Conflicts {
        #[command(subcommand)]
        command: Option<conflicts::ConflictsCommand>,
    },
    /// Bring back what a write deleted within the store's retention, with its cascades and its nulled references
    Undo(conflicts::Deletion),
    /// Sync, and move the rows that are older than their table's `keep` to archives, wherever this user may
    Retire {
        /// Only count them
        #[arg(long)]
        dry_run: bool,
    },
    /// Read retired rows, or bring them back
    #[command(subcommand)]
    Archive(crate::archive::ArchiveCommand),
    /// Work with one row
    #[command(subcommand)]
    Row(conflicts::RowCommand),
    /// List, accept or dismiss the writes that removed members and revoked devices could not send
    #[command(subcommand)]
    Handover(crate::handover::HandoverCommand),
    /// Make a rejected write again, once you have the right back
    Retry {
        /// The write, as `outbox` lists it
        id: WriteId,
    },
    /// Take finished items out of the outbox
    Dismiss {
        /// The items
        #[arg(value_name = "ID", required_unless_present = "all")]
        ids: Vec<WriteId>,
        /// Every lost, rejected or unknown item
        #[arg(long, conflicts_with = "ids")]
        all: bool,
    },
    /// Give up an audience's missing keys, and what they sealed: the last resort after BadKey
    Reset {
        /// `store`, or a circle's id or name
        audience: String,
        /// Go ahead although every reader then loses what those keys sealed
        #[arg(long)]
        destroy: bool,
    },
    /// List the rows that resets have taken away and that this device has kept, or resolve them
    Voided {
        #[command(subcommand)]
        command: Option<crate::resets::VoidedCommand>,
    },
    /// Encrypt this folder, or change its key; --key-file gives the old one
    Rekey(rekey::RekeyArguments),
    /// List this device's relays, or replace them
    Relays {
        /// The new relays
        #[arg(value_name = "URL", value_delimiter = ',')]
        urls: Vec<String>,
    },
}

#[derive(Subcommand)]
pub enum SchemaCommand {
    /// Show every rule that a schema breaks, with its place and its fix
    Check {
        /// SQLite DDL
        file: PathBuf,
    },
}

#[derive(Args)]
pub struct Expiry {
    /// How long the code is good for; the default is a week
    #[arg(long, value_name = "SECONDS", value_parser = seconds, default_value = "604800")]
    pub expires_in: Duration,
}

pub fn seconds(text: &str) -> Result<Duration, &'static str> {
    let duration = text
        .parse()
        .ok()
        .and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    duration.ok_or("give a number of seconds, such as 30 or 0.5")
}

/// SQL may open with a comment, but a mistyped flag must not pass for one.
fn sql_text(text: &str) -> Result<String, &'static str> {
    if text.starts_with('-') && !text.contains('\n') {
        Err("there is no such flag")
    } else {
        Ok(text.to_owned())
    }
}
