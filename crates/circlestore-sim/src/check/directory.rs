//! What a device that is current lists in its system tables, against what the log says.

use std::collections::BTreeSet;

use circlestore::{Audience, CircleId, CodeKind, Device, UserId};

use super::Checker;
use crate::{
    catalog::select,
    violation::{Checked, ensure},
};

impl Checker {
    pub(super) fn check_directory(&self, phone: usize, device: &Device) -> Checked {
        let (id, members) = (self.watched[phone].id, &self.members);
        let expect = |what: &str, sql: &str, due: Vec<String>| {
            let shown: BTreeSet<_> = select(device, sql, &[])?
                .into_iter()
                .map(|[row]| row)
                .collect();
            let due = BTreeSet::from_iter(
                due.into_iter()
                    .filter(|_| members.reads(id, Audience::Store)),
            );
            ensure!(
                shown == due,
                Outcome,
                "d{phone} lists the {what} {shown:?}, and the log says {due:?}"
            );
            Checked::Ok(())
        };
        let sees = |circle: &CircleId| members.is_admin(id) || members.reads(id, (*circle).into());
        let role = |circle: CircleId, user: UserId, manages: bool| match manages {
            true => "manager",
            false if members.custodian == Some(user) => "custodian",
            false if members.read_only.contains(&(circle, user)) => "read-only",
            false => "member",
        };

        let circles = members.circles.iter().filter(|(circle, _)| sees(circle));
        let listed = circles.flat_map(|(circle, all)| {
            all.iter().map(|(user, manages)| {
                format!("{} {user} {}", *circle, role(*circle, *user, *manages))
            })
        });
        let sql = "SELECT concat_ws(' ', audience, user, role) FROM circlestore_members WHERE audience != 'store'";
        expect("members", sql, listed.collect())?;

        let absent = members.absent.iter().filter(|(place, _)| {
            let is_own = members.devices.get(&id) == Some(&place.1)
                && members.keys_changed.get(&place.1) <= members.barred_at.get(place);
            sees(&place.0) || (is_own && members.barred.contains(place))
        });
        let waiting = absent.filter_map(|(&(circle, user), manages)| {
            let reason = if members.has_user(user) && members.barred.contains(&(circle, user)) {
                "pass"
            } else if members.has_user(user) {
                "keys-changed"
            } else {
                members.is_invited(user).then_some("invited")?
            };
            Some(format!(
                "{circle} {user} {} {reason}",
                role(circle, user, *manages)
            ))
        });
        let sql = "SELECT concat_ws(' ', circle, user, role, reason) FROM circlestore_waiting";
        expect("waiting", sql, waiting.collect())?;

        let user = |user: UserId| {
            let [admin, creates] =
                [&members.admins, &members.creators].map(|users| u8::from(users.contains(&user)));
            format!(
                "{user} {admin} {creates} {}",
                members.keys_changed.get(&user).unwrap_or(&0)
            )
        };
        let sql = "SELECT concat_ws(' ', id, admin, creates_circles, coalesce(keys_changed, 0)) FROM circlestore_users";
        expect(
            "users",
            sql,
            members.users().into_iter().map(user).collect(),
        )?;

        let kinds = [
            CodeKind::Invite,
            CodeKind::Link,
            CodeKind::PaperKey,
            CodeKind::Replacement,
        ];
        let codes = kinds.into_iter().flat_map(|kind| {
            members
                .unused(kind)
                .map(move |(code, _, user)| format!("{code} {kind} {user}"))
        });
        expect(
            "codes",
            "SELECT concat_ws(' ', id, kind, user) FROM circlestore_codes",
            codes.collect(),
        )?;

        let proposals = members
            .consent
            .proposals
            .iter()
            .map(|it| format!("{} {}", it.position, it.user));
        expect(
            "proposals",
            "SELECT concat_ws(' ', id, proposer) FROM circlestore_proposals WHERE kind NOT IN ('revoked', 'removed')",
            proposals.collect(),
        )?;

        let closed = members
            .closed
            .iter()
            .filter(|circle| members.reads(id, (**circle).into()));
        expect(
            "closed circles",
            "SELECT id FROM circlestore_circles WHERE closed",
            closed.map(ToString::to_string).collect(),
        )
    }
}
