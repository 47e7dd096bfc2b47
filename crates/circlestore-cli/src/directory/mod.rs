//! `directory apply`: making users, circles and members match a file.

mod doubt;
mod file;
mod placeholders;
mod report;

use std::{path::PathBuf, time::Duration};

use circlestore::{
    Device, ItemState, WriteId,
    staff::{NameChanges, Options, Plan, Summary},
};
use encoding_rs::Encoding;

pub use self::report::InDoubt;
use self::{doubt::doubt, report::Report};
use crate::{
    CommandFailure, Output, Result,
    arguments::{Expiry, seconds},
    membership::sync_what_it_can,
};

#[derive(clap::Subcommand)]
pub enum DirectoryCommand {
    /// Invite, create, add and remove until the store matches a file, and print the new people's codes as CSV
    Apply(Apply),
}

#[derive(clap::Args)]
pub struct Apply {
    /// CSV with the columns id, name, circle and role: a row for each membership, or with no circle
    file: PathBuf,
    /// Say what would change, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Also shut the people who are no longer in the file out of the store; otherwise they only leave its circles
    #[arg(long)]
    revoke: bool,
    /// How long --revoke only suspends a leaver, so that a file which lists her again brings her back; the default is a week
    #[arg(long, value_name = "SECONDS", value_parser = seconds, default_value = "604800")]
    grace: Duration,
    /// Go ahead although the file looks damaged or another's, take an id with a new name for the same person, and renew revoked invites
    #[arg(long)]
    force: bool,
    /// The person with this id has changed her name, and goes on gaining circles; a former_name column says so too
    #[arg(long, value_name = "ID")]
    same_person: Vec<String>,
    /// The file's encoding, if it has no byte order mark
    #[arg(long, value_name = "NAME", default_value = "utf-8", value_parser = encoding)]
    encoding: &'static Encoding,
    #[command(flatten)]
    expiry: Expiry,
}

fn encoding(name: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label(name.as_bytes()).ok_or("give a name such as utf-8 or windows-1252")
}

pub fn run(
    device: &Device,
    DirectoryCommand::Apply(arguments): DirectoryCommand,
    output: Output,
) -> Result<()> {
    let content = file::read(&arguments.file, arguments.encoding)?;
    // The sync also sends what an interrupted run has left in the outbox.
    if arguments.dry_run {
        device.require_no_queued_directory()?;
    }
    sync_what_it_can(device)?;
    let options = Options {
        revokes_leavers: arguments.revoke,
        grace: arguments.grace,
        invites_again: arguments.force,
        trusts_new_names: arguments.force,
    };
    let changes = NameChanges {
        former_names: content.former_names.clone(),
        confirmed: arguments.same_person.iter().cloned().collect(),
    };
    let make_plan = || Ok(device.plan_directory_with(&content.listing, options, &changes)?);
    let plan: Plan = device.plan_directory_with(&content.listing, options, &changes)?;
    if let Some(circle) = plan.unmanaged.first() {
        let problem = format!("it has the circle {circle:?}, which you are in but do not manage");
        return Err(CommandFailure::BadDirectory(arguments.file, problem));
    }
    if let Some(doubt) = doubt(&content, &plan).filter(|_| !arguments.force) {
        return Err(CommandFailure::DoubtfulDirectory(doubt));
    }
    let mut report = Report::of(&content.listing, &plan);
    if arguments.dry_run {
        report.invited = Vec::from_iter(plan.invites.iter().map(|(id, _)| (id.clone(), None)));
        return report.print("Nothing was changed. The plan", output);
    }

    let rest = carry_out(device, plan, make_plan, &arguments, &mut report)?;
    report.warn_of(&rest);
    report.in_doubt = InDoubt::of(&rest);
    if rest.changes_access() {
        report.warnings.insert(0, "The store still differs from the file. Someone may have changed it meanwhile, so run the command again.".into());
    }
    let passes = device.directory_passes(&rest).into_iter();
    report.passes = passes.map(|(id, pass)| (id, pass.to_string())).collect();
    let codes = device.directory_codes()?;
    report.invited = Vec::from_iter(
        codes
            .iter()
            .map(|(id, code)| (id.clone(), Some(code.to_string()))),
    );
    report.print("Done", output)?;
    Ok(device.forget_directory_codes(&codes)?)
}

/// Sends a plan in stages, and returns the plan for the store as it is afterwards.
fn carry_out(
    device: &Device,
    mut plan: Plan,
    make_plan: impl Fn() -> Result<Plan>,
    arguments: &Apply,
    report: &mut Report<'_>,
) -> Result<Plan> {
    let send = |plan: &Plan| {
        let items = device.queue_directory(plan, arguments.expiry.expires_in)?;
        sync_what_it_can(device).map(|()| items)
    };
    if plan.could_have_a_rival() && !arguments.force {
        require_applied(device, &send(&plan.invites_alone())?)?;
        plan = make_plan()?;
        report.summary = plan.summary;
        if plan.summary.may_be_anothers {
            report.summary = Summary::default();
            report.warnings.push("Another admin began to apply a directory just before you, so you have made no circle. She has the codes of those whom she invited first.".into());
            return Ok(plan.invites_alone());
        }
    }
    if plan.summary.created > 0 || !plan.invites.is_empty() {
        // Whatever is rejected here is in the next plan again.
        let items = send(&plan.without_adds())?;
        plan = make_plan()?;
        device.discard_twins(&mut plan, &items)?;
    }
    let items = send(&plan)?;
    if items.is_empty() {
        return Ok(plan);
    }
    drop(plan);
    require_applied(device, &items)?;
    make_plan()
}

fn require_applied(device: &Device, items: &[WriteId]) -> Result<()> {
    let sql = "SELECT id, coalesce(error, state) FROM circlestore_outbox WHERE state NOT IN (?, ?)";
    let states = [ItemState::Applied, ItemState::Saved].map(|it| it.name().into());
    let items = std::collections::BTreeSet::from_iter(items.iter().map(ToString::to_string));
    let mut failed = device.query(sql, &states)?.rows;
    failed.retain(|row| row[0].as_text().is_some_and(|it| items.contains(it)));
    match failed.first().and_then(|row| row[1].as_text()) {
        Some(name) => Err(CommandFailure::DirectoryUnfinished(
            failed.len(),
            name.into(),
        )),
        None => Ok(()),
    }
}
