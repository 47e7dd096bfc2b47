//! The signs that a valid file is not the one that was meant.

use circlestore::staff::{Plan, Remark, Summary};

use super::{file::Content, placeholders::may_mean_nothing};

/// Why the file should not be applied unless a person says so.
pub fn doubt(content: &Content, plan: &Plan) -> Option<String> {
    if content.listing.people.is_empty() {
        return Some("the file lists nobody".into());
    }
    (lacks_much(plan))
        .or_else(|| is_anothers(plan))
        .or_else(|| is_damaged(content, plan))
}

/// What the file adds makes up for nothing: a column that was sorted by itself adds as much as it takes.
fn lacks_much(plan: &Plan) -> Option<String> {
    let Summary {
        dropped,
        kept,
        lacking,
        changed,
        memberships,
        staffed,
        emptied,
        ..
    } = plan.summary;
    let renamed = (plan.remarks.iter())
        .filter(|(_, it)| matches!(it, Remark::KnownAs(_)))
        .count();
    let shares = [
        ("lacks", dropped, dropped + kept, "people"),
        ("lacks", lacking, memberships, "memberships"),
        ("lacks", emptied, staffed, "circles"),
        ("changes", changed, memberships, "roles"),
        ("has other names for", renamed, kept, "ids"),
    ];
    // The first two do not count, so that a small store can change.
    let (verb, part, whole, noun) =
        (shares.into_iter()).find(|(_, part, whole, _)| *part > 2 + whole / 4)?;
    Some(format!("the file {verb} {part} of {whole} {noun}"))
}

fn is_anothers(plan: &Plan) -> Option<String> {
    if let Some(circle) = plan.taken.first() {
        return Some(format!(
            "the circle {circle:?} belongs to someone else's directory, and the file would take it over"
        ));
    }
    (plan.summary.may_be_anothers && plan.summary.created > 0).then(|| {
        "its people were invited by another admin, or are in circles that you are not in, so someone else may have made its circles already".into()
    })
}

fn is_damaged(content: &Content, plan: &Plan) -> Option<String> {
    if let Some((old, new)) = plan.renumbered.first() {
        return Some(format!(
            "the id {old:?} has gone and the new id {new:?} has the same name, so they may be one person"
        ));
    }
    if let Some(name) = plan.new_circles.iter().find(|it| may_mean_nothing(it)) {
        return Some(format!(
            "the new circle {name:?} may stand for no circle, which takes an empty cell"
        ));
    }
    let row = (content.open_row.as_ref()).filter(|it| plan.affected.contains(&it.id))?;
    // On a first run a lost role shows her nothing more, and there are no rows for her to change.
    let is_harmless =
        row.column == "role" && plan.new_circles.len() == content.listing.circles.len();
    (!is_harmless).then(|| {
        format!("the last line changes something and has no line end, so its {} may have been cut short", row.column)
    })
}
