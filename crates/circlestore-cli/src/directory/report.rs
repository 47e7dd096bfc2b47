//! What a run prints.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::SystemTime,
};

use circlestore::staff::{CircleRemark, Listing, Plan, Remark, Summary};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{
    Output, Result,
    output::{counted, printable},
};

/// Beyond this many warnings, a person is sent to `--json`.
const LISTED: usize = 20;

/// The people whose invites `sign-in hold` is to withhold.
#[derive(Serialize, Deserialize)]
pub struct InDoubt {
    pub users: Vec<String>,
    /// In Unix milliseconds. A run that only finds other names logs nothing, so no position could order the lists.
    pub at: i64,
}

impl InDoubt {
    pub fn of(plan: &Plan) -> Option<Self> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Some(Self {
            users: plan
                .in_doubt
                .as_ref()?
                .iter()
                .map(ToString::to_string)
                .collect(),
            at: now.as_millis().try_into().unwrap_or(i64::MAX),
        })
    }
}

pub struct Report<'a> {
    listing: &'a Listing,
    pub summary: Summary,
    /// Each person's id. A dry run has no codes.
    pub invited: Vec<(String, Option<String>)>,
    /// Each person's id, with the pass that she needs.
    pub passes: Vec<(String, String)>,
    pub warnings: Vec<String>,
    /// The user ids of earlier invites, by the ids that now go to someone with another name.
    former_users: BTreeMap<String, String>,
    /// As in the last plan of a run that has been carried out.
    pub in_doubt: Option<InDoubt>,
}

impl<'a> Report<'a> {
    pub fn of(listing: &'a Listing, plan: &Plan) -> Self {
        let mut report = Self {
            listing,
            summary: plan.summary,
            invited: Vec::new(),
            passes: Vec::new(),
            warnings: Vec::new(),
            former_users: BTreeMap::new(),
            in_doubt: None,
        };
        report.warn_of(plan);
        report
    }

    /// Adds the remarks of a plan that it does not have yet.
    pub fn warn_of(&mut self, plan: &Plan) {
        let circles = (plan.circle_remarks.iter())
            .map(|(name, it)| format!("The circle {name:?} {}.", about_circle(it)));
        let people = plan.remarks.iter().map(|(id, it)| {
            let name = self
                .listing
                .people
                .get(id)
                .map_or("A leaver", String::as_str);
            format!("{name} ({id}) {}.", about_person(it))
        });
        for (id, remark) in &plan.remarks {
            if let Remark::HadUserId(user) = remark {
                self.former_users.insert(id.clone(), user.to_string());
            }
        }
        let known = BTreeSet::from_iter(self.warnings.clone());
        (self.warnings).extend(circles.chain(people).filter(|it| !known.contains(it)));
    }

    pub fn print(&self, heading: &str, output: Output) -> Result<()> {
        let Summary {
            created,
            added,
            changed,
            removed,
            revoked,
            reinstated,
            leavers,
            ..
        } = self.summary;
        let name = |id| self.listing.people.get(id).map_or("", String::as_str);
        if output.json {
            let invited = self
                .invited
                .iter()
                .map(|(id, code)| json!({ "id": id, "name": name(id), "code": code }));
            let passes = (self.passes.iter())
                .map(|(id, pass)| json!({ "id": id, "name": name(id), "pass": pass }));
            return output.json(&json!({
                "invited": Vec::from_iter(invited), "created": created, "added": added, "changed": changed,
                "removed": removed, "revoked": revoked, "leavers": leavers, "warnings": self.warnings,
                "reinstated": reinstated, "passes": Vec::from_iter(passes), "former_users": self.former_users,
                "in_doubt": self.in_doubt,
            }));
        }
        if !self.invited.is_empty() || !self.passes.is_empty() {
            let rows = (self.invited.iter())
                .map(|(id, code)| [id, name(id), code.as_deref().unwrap_or_default()])
                .chain(self.passes.iter().map(|(id, pass)| [id, name(id), pass]));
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
        if reinstated > 0 {
            output.hint(format_args!(
                "{} reinstated.",
                counted(reinstated, "suspended leaver")
            ));
        }
        if !self.passes.is_empty() {
            output.hint("Give each pass to its person yourself. She enters with `circlestore circle enter PASS`.");
        }
        if leavers > revoked {
            output.hint(format_args!(
                "{} can still read the store's own rows. --revoke ends that, except for an admin.",
                counted(leavers - revoked, "leaver")
            ));
        }
        Ok(())
    }
}

fn about_person(remark: &Remark) -> String {
    match remark {
        Remark::KnownAs(name) => format!(
            "has the id of {name}, who gains nothing by it yet. If they are one person, pass --same-person with that id, or give her former_name in the file. If they are two, use a new id"
        ),
        Remark::Namesake(user) => format!(
            "is invited, although the user {user} has that name. If they are one person, use that as her id"
        ),
        Remark::HadUserId(user) => format!(
            "is invited as a new user, since the last invite with her id had another name. Rows that name {user} are not hers"
        ),
        Remark::Revoked(user) => format!(
            "has no device, and is put in no circle. To bring her back: circlestore invite --replace {user}"
        ),
        Remark::Unconfirmed(user) => format!(
            "has new keys, and is added to no circle until you have checked them: circlestore circle confirm {user}. If no circle waits for her, add her to one by hand"
        ),
        Remark::Uninvited => {
            "gets no code, since her invite was revoked. --force invites her again".into()
        }
        Remark::Suspended => {
            "is suspended, and is put in no circle. See `circlestore consent list`".into()
        }
        Remark::NeverListed => {
            "still reads the store, since no file is known to have listed her. If she has left, use `circlestore revoke`".into()
        }
        Remark::AwaitsPass => {
            "has yet to use her pass, which the device that added her prints".into()
        }
        Remark::AwaitsConsent { is_suspended } => format!(
            "{} until an admin consents to her revocation. See `circlestore consent list`",
            if *is_suspended {
                "is only suspended"
            } else {
                "can read the store's own rows"
            }
        ),
    }
}

fn about_circle(remark: &CircleRemark) -> String {
    match remark {
        CircleRemark::OutOfReach(id) => format!(
            "does not follow the file and keeps its leavers, since you no longer manage it. Have one of its managers make you a manager of {id}"
        ),
        CircleRemark::MayReplace(id) => format!(
            "is new, and some of its people are in {id}, which you no longer manage. That one does not follow the file"
        ),
        CircleRemark::Anothers(id) => format!(
            "({id}) keeps its members, since someone else's file named it last. List it to take it over"
        ),
        CircleRemark::Namesake(id) => format!(
            "shares its name with {id}, which the file does not mean by it. Rename that one"
        ),
    }
}

/// A spreadsheet would run a cell that begins like a formula, and the next cell holds a secret.
fn as_text(cell: &str) -> String {
    match cell.starts_with(['=', '+', '-', '@']) {
        true => format!("'{cell}"),
        false => cell.to_owned(),
    }
}

fn to_csv<'a>(rows: impl Iterator<Item = [&'a str; 3]>) -> String {
    let mut writer = csv::Writer::from_writer(Vec::new());
    for row in rows {
        // Where the decimal mark is a comma, a spreadsheet starts a new cell at each semicolon.
        let row = row.map(|cell| Vec::from_iter(cell.split(';').map(as_text)).join(";"));
        writer.write_record(row).expect("memory takes any row");
    }
    String::from_utf8_lossy(&writer.into_inner().expect("memory takes any row")).into_owned()
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_cell_beside_a_code_is_a_formula() {
        let rows = [["-1", "=CONCAT(C2)", "a"], ["2", "Eve;@A1", "b"]];
        assert_eq!(
            super::to_csv(rows.into_iter()),
            "'-1,'=CONCAT(C2),a\n2,Eve;'@A1,b\n"
        );
    }
}
