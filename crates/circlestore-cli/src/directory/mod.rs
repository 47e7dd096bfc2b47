//! `directory apply`: making users, circles and members match a file.

mod file;

use std::path::PathBuf;

use circlestore::{
    Device, ItemState, WriteId,
    staff::{Listing, Options, Plan, Remark, Summary},
};
use encoding_rs::Encoding;
use serde_json::json;

use crate::{
    CommandFailure, Output, Result,
    arguments::Expiry,
    membership::sync_what_it_can,
    output::{counted, printable},
};

/// Beyond this many warnings, a person is sent to `--json`.
const LISTED: usize = 20;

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
    /// Also revoke the people who are no longer in the file; otherwise they only leave its circles
    #[arg(long)]
    revoke: bool,
    /// Go ahead although the file is empty, much shorter than before, or seems to be another's, and take an id with a new name for the same person
    #[arg(long)]
    force: bool,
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
    let file::Content { listing, open_role } = file::read(&arguments.file, arguments.encoding)?;
    // This also sends what an interrupted run has left in the outbox.
    sync_what_it_can(device)?;
    let options = Options {
        revokes_leavers: arguments.revoke,
        trusts_new_names: arguments.force,
    };
    let mut plan = device.plan_directory(&listing, options)?;
    if let Some(circle) = plan.unmanaged.first() {
        let problem = format!("it has the circle {circle:?}, which you are in but do not manage");
        return Err(CommandFailure::BadDirectory(arguments.file, problem));
    }
    if let Some(doubt) = doubt(&listing, open_role, &plan).filter(|_| !arguments.force) {
        return Err(CommandFailure::DoubtfulDirectory(doubt));
    }
    let mut report = Report::of(&listing, &plan);
    if arguments.dry_run {
        report.invited = plan
            .invites
            .iter()
            .map(|(id, _)| (id.clone(), None))
            .collect();
        return report.print("Nothing was changed. The plan", output);
    }

    let carry_out = |plan: Plan| {
        let items = device.queue_directory(&plan, arguments.expiry.expires_in)?;
        drop(plan);
        sync_what_it_can(device)?;
        require_applied(device, &items).map(|()| items)
    };
    if plan.could_have_a_rival() && !arguments.force {
        carry_out(plan.invites_alone())?;
        plan = device.plan_directory(&listing, options)?;
        report.summary = plan.summary;
        if plan.summary.may_be_anothers {
            plan = plan.invites_alone();
            report.summary = Summary::default();
            report.warnings.push("Another admin began to apply a directory just before you, so you have made no circle. She has the codes of those whom she invited first.".into());
        }
    }
    let items = carry_out(plan)?;
    // The revocation is the first item. One that has long left the outbox is in `consent list` all the same.
    let revocation = items.first().filter(|_| report.summary.revoked > 0);
    if revocation.is_some_and(|it| {
        device
            .devices_suspended_by(*it)
            .is_ok_and(|it| !it.is_empty())
    }) {
        report.warnings.push("The leavers are only suspended, since one has a circle's last keys. See `circlestore consent list`.".into());
    }
    let codes = device.directory_codes()?;
    report.invited = (codes
        .iter()
        .map(|(id, code)| (id.clone(), Some(code.to_string()))))
    .collect();
    report.print("Done", output)?;
    Ok(device.forget_directory_codes(&codes)?)
}

/// Why the file may not be the one that was meant.
fn doubt(listing: &Listing, open_role: Option<(String, String)>, plan: &Plan) -> Option<String> {
    let Summary {
        dropped,
        kept,
        memberships,
        staffed,
        emptied,
        ..
    } = plan.summary;
    let is_much = |part: usize, whole: usize| part > 2 + whole / 4;
    let fewer = plan.summary.removed.saturating_sub(plan.summary.added);
    let renamed = (plan.remarks.iter())
        .filter(|(_, it)| matches!(it, Remark::KnownAs(_)))
        .count();
    if listing.people.is_empty() {
        Some("the file lists nobody".into())
    } else if is_much(dropped, dropped + kept) {
        Some(format!(
            "the file lacks {dropped} of {} people",
            dropped + kept
        ))
    } else if is_much(fewer, memberships) {
        Some(format!(
            "the file has {fewer} fewer than the present {memberships} memberships"
        ))
    } else if is_much(emptied, staffed) {
        Some(format!("the file lacks {emptied} of {staffed} circles"))
    } else if is_much(renamed, kept) {
        Some(format!(
            "{renamed} of {kept} ids have other names than before, and may be other people's"
        ))
    } else if plan.summary.may_be_anothers && plan.summary.created > 0 {
        Some("its people were invited by another admin, or are in circles that you are not in, so someone else may have made its circles already".into())
    } else {
        let (id, circle) = open_role.filter(|it| plan.new_writers.contains(it))?;
        Some(format!(
            "the file ends just where the role of {id:?} would be, who is read-only in {circle:?}, and may have been cut short"
        ))
    }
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

struct Report<'a> {
    listing: &'a Listing,
    summary: Summary,
    /// Each person's id. A dry run has no codes.
    invited: Vec<(String, Option<String>)>,
    warnings: Vec<String>,
}

impl<'a> Report<'a> {
    fn of(listing: &'a Listing, plan: &Plan) -> Self {
        let warning = |(id, remark): &(String, Remark)| {
            let what = match remark {
                Remark::KnownAs(name) => {
                    format!(
                        "has the id of {name}, who gains nothing by it without --force. If they are two people, use a new id"
                    )
                }
                Remark::Namesake(user) => format!(
                    "is invited, although the user {user} has that name. If they are one person, use that as her id"
                ),
                Remark::Revoked(user) => format!(
                    "has no device, and is put in no circle. To bring her back: circlestore invite --replace {user}"
                ),
                Remark::Unconfirmed(user) => format!(
                    "has new keys, and is added to no circle until you have checked them: circlestore circle confirm {user}"
                ),
            };
            format!("{} ({id}) {what}.", listing.people[id])
        };
        Self {
            listing,
            summary: plan.summary,
            invited: Vec::new(),
            warnings: plan.remarks.iter().map(warning).collect(),
        }
    }

    fn print(&self, heading: &str, output: Output) -> Result<()> {
        let Summary {
            created,
            added,
            changed,
            removed,
            revoked,
            leavers,
            ..
        } = self.summary;
        let name = |id| self.listing.people.get(id).map_or("", String::as_str);
        if output.json {
            let invited = self
                .invited
                .iter()
                .map(|(id, code)| json!({ "id": id, "name": name(id), "code": code }));
            return output.json(&json!({
                "invited": Vec::from_iter(invited), "created": created, "added": added, "changed": changed,
                "removed": removed, "revoked": revoked, "leavers": leavers, "warnings": self.warnings,
            }));
        }
        if !self.invited.is_empty() {
            let rows = (self.invited.iter())
                .map(|(id, code)| [id, name(id), code.as_deref().unwrap_or_default()]);
            output.text(printable(
                to_csv([["id", "name", "code"]].into_iter().chain(rows)).trim_end(),
            ))?;
        }
        (self.warnings.iter().take(LISTED)).for_each(|it| output.hint(printable(it)));
        if self.warnings.len() > LISTED {
            output.hint(format_args!(
                "--json has all {} warnings.",
                self.warnings.len()
            ));
        }
        output.hint(format_args!(
            "{heading}: {} invited, {} created, {} added, {removed} removed, {} changed, {revoked} revoked.",
            self.invited.len(),
            counted(created, "circle"),
            counted(added, "member"),
            counted(changed, "role"),
        ));
        if leavers > revoked {
            output.hint(format_args!(
                "{} can still read the store's own rows. --revoke ends that, except for an admin.",
                counted(leavers - revoked, "leaver")
            ));
        }
        Ok(())
    }
}

fn to_csv<'a>(rows: impl Iterator<Item = [&'a str; 3]>) -> String {
    let mut writer = csv::Writer::from_writer(Vec::new());
    for row in rows {
        writer.write_record(row).expect("memory takes any row");
    }
    String::from_utf8_lossy(&writer.into_inner().expect("memory takes any row")).into_owned()
}
