//! The system tables that show the rosters to the app. No decision about an entry reads them.

use circlestore_protocol::{
    Audience, CircleId, DeviceId, Invitee, Keyring, Position, PrincipalKind, Rejection, Right,
    Role, Rosters, UserId,
};
use circlestore_rows::RosterView;
use rusqlite::Connection;

use super::{Sql, describe, kind_of, parsed, people};
use crate::{AudienceState, Result};

/// The rosters as this device last showed them, by which it judges its own undecided writes.
pub(super) struct ShownRosters;

impl RosterView for ShownRosters {
    fn manages(
        &self,
        connection: &Connection,
        user: UserId,
        circle: CircleId,
        _: Position,
    ) -> circlestore_rows::Result<bool> {
        let sql = "SELECT 1 FROM circlestore__members WHERE circle = ? AND user = ? AND role = ? AND waiting IS NULL";
        let member = (circle.to_string(), user.to_string(), Role::Manager.name());
        Ok(connection.prepare_cached(sql)?.exists(member)?)
    }

    fn can_be_referenced(
        &self,
        connection: &Connection,
        user: UserId,
        _: Position,
    ) -> circlestore_rows::Result<bool> {
        let sql = "SELECT 1 FROM circlestore_people WHERE id = ?";
        Ok(connection.prepare_cached(sql)?.exists([user.to_string()])?)
    }

    /// The device has checked that when it fetched the hand-over.
    fn is_device_of(&self, _: UserId, _: &circlestore_protocol::Pedigree, _: Position) -> bool {
        true
    }
}

/// The system tables that show the rosters.
pub(crate) struct Directory<'a>(&'a Connection);

/// How one user stands in one circle.
pub(crate) struct CircleStanding {
    pub state: AudienceState,
    pub is_closed: bool,
    pub is_read_only: bool,
}

impl<'a> Directory<'a> {
    pub(super) fn of(connection: &'a Connection) -> Self {
        Self(connection)
    }

    pub fn circle_state(&self, circle: CircleId) -> Result<Option<AudienceState>> {
        let sql = "SELECT state FROM circlestore_circles WHERE id = ?";
        Ok(self
            .0
            .select(sql, [circle.to_string()], |row| {
                Ok(AudienceState::named(row.get_ref(0)?.as_str()?))
            })?
            .pop())
    }

    /// What decides whether the user may write to a circle, unless it is not listed.
    pub fn standing_in(&self, user: UserId, circle: CircleId) -> Result<Option<CircleStanding>> {
        let sql = "SELECT state, closed, (SELECT role FROM circlestore__members WHERE circle = ?1 AND user = ?2) \
                   FROM circlestore_circles WHERE id = ?1";
        let read_only = [Role::ReadOnly, Role::Custodian].map(|role| Some(role.name()));
        let mut found = self
            .0
            .select(sql, (circle.to_string(), user.to_string()), |row| {
                Ok(CircleStanding {
                    state: AudienceState::named(row.get_ref(0)?.as_str()?),
                    is_closed: row.get(1)?,
                    is_read_only: read_only.contains(&row.get_ref(2)?.as_str_or_null()?),
                })
            })?;
        Ok(found.pop())
    }

    pub fn shown_circles(&self) -> Result<Vec<(Audience, AudienceState, Option<String>)>> {
        self.0.select(
            "SELECT id, state, error FROM circlestore_circles",
            [],
            |row| {
                Ok((
                    parsed(row, 0)?,
                    AudienceState::named(row.get_ref(1)?.as_str()?),
                    row.get(2)?,
                ))
            },
        )
    }

    /// A name that is not known now leaves the one that was.
    pub fn show_circle(
        &self,
        circle: CircleId,
        name: Option<&str>,
        state: AudienceState,
        error: Option<&str>,
    ) -> Result<()> {
        let sql = "INSERT INTO circlestore_circles (id, name, state, error) VALUES (?1, ?2, ?3, ?4)
                   ON CONFLICT DO UPDATE SET name = coalesce(?2, name), state = ?3, error = ?4";
        self.0
            .run(sql, (circle.to_string(), name, state.name(), error))
            .map(drop)
    }

    pub fn show_closed(&self, circle: CircleId, closed: bool) -> Result<()> {
        let sql = "UPDATE circlestore_circles SET closed = ?2 WHERE id = ?1 AND closed != ?2";
        self.0.run(sql, (circle.to_string(), closed)).map(drop)
    }

    pub fn hide_circle(&self, circle: CircleId) -> Result<()> {
        self.0
            .run(
                "DELETE FROM circlestore_circles WHERE id = ?",
                [circle.to_string()],
            )
            .map(drop)
    }

    /// Lists a circle's members if `viewer` may still see them.
    pub fn show_members(&self, rosters: &Rosters, viewer: UserId, circle: CircleId) -> Result<()> {
        self.0.run(
            "DELETE FROM circlestore__holds WHERE audience = ?",
            [circle.to_string()],
        )?;
        if let Some(chain) = rosters.chain(circle.into()) {
            let row = (circle.to_string(), chain.last().0.cast_signed());
            // A roster that starts again from a snapshot is behind for a moment, and what was seen stays so.
            let sql = "INSERT INTO circlestore__members_seen VALUES (?1, ?2)
                       ON CONFLICT DO UPDATE SET position = max(position, ?2)";
            self.0.run(sql, row)?;
        }
        let roster = rosters
            .circle(circle)
            .filter(|_| rosters.sees_roster(viewer, circle, Rosters::NOW));
        let Some(roster) = roster else {
            return self.replace_members(circle, Vec::new());
        };
        let members = roster
            .roles(rosters.store(), Rosters::NOW)
            .into_iter()
            .map(|(user, role)| (user, role, None));
        let waiting = roster
            .waiting(rosters.store())
            .into_iter()
            .map(|(user, role, reason)| (user, role, Some(reason.name())));
        // Someone who has yet to show her pass is sent the roster, and is shown only her own place.
        let is_outside = roster.awaited_pass(viewer).is_some() && !rosters.store().is_admin(viewer);
        let mut rows = Vec::new();
        for (user, role, waiting) in members
            .chain(waiting)
            .filter(|it| !is_outside || it.0 == viewer)
        {
            rows.push((user.to_string(), role.name(), waiting));
            // A circle's turn comes after an admin's confirmation.
            if roster.is_on_hold(rosters.store(), user, Rosters::NOW)
                && !rosters.store().is_on_hold(user, Rosters::NOW)
            {
                self.show_hold(circle.into(), user, role)?;
            }
        }
        self.replace_members(circle, rows)
    }

    /// Takes each user with her role and why she waits. It writes only the differences, since a mass revocation changes
    /// a few rows of each of thousands of circles.
    fn replace_members(
        &self,
        circle: CircleId,
        mut rows: Vec<(String, &str, Option<&str>)>,
    ) -> Result<()> {
        rows.sort_unstable();
        let (circle, mut is_shown) = (circle.to_string(), vec![false; rows.len()]);
        let sql = "SELECT user, role, waiting FROM circlestore__members WHERE circle = ?";
        let outdated = self.0.select(sql, [&circle], |row| {
            let text = |column| Ok::<_, rusqlite::Error>(row.get_ref(column)?.as_str_or_null()?);
            let shown = (text(0)?.unwrap_or(""), text(1)?.unwrap_or(""), text(2)?);
            let found = rows.binary_search_by(|it| (it.0.as_str(), it.1, it.2).cmp(&shown));
            found.iter().for_each(|index| is_shown[*index] = true);
            Ok(found.is_err().then(|| shown.0.to_owned()))
        })?;
        for user in outdated.iter().flatten() {
            let sql = "DELETE FROM circlestore__members WHERE circle = ? AND user = ?";
            self.0.run(sql, [&circle, user])?;
        }
        for ((user, role, waiting), _) in rows.iter().zip(is_shown).filter(|it| !it.1) {
            let sql = "INSERT INTO circlestore__members VALUES (?, ?, ?, ?)";
            self.0.run(sql, (&circle, user, role, waiting))?;
        }
        Ok(())
    }

    fn show_hold(&self, audience: Audience, user: UserId, role: Role) -> Result<()> {
        let row = (audience.to_string(), user.to_string(), role.name());
        self.0
            .run("INSERT INTO circlestore__holds VALUES (?, ?, ?)", row)
            .map(drop)
    }

    /// Fails if an audience has yet to confirm this device's user, who is `None` until it has joined.
    pub fn require_confirmed(&self, user: Option<UserId>, audience: Audience) -> Result<()> {
        let sql = "SELECT 1 FROM circlestore__holds WHERE audience = ? AND user = ?";
        let hold = (audience.to_string(), user.map(|it| it.to_string()));
        match self.0.prepare_cached(sql)?.exists(hold)? {
            true => Err(Rejection::Unconfirmed.into()),
            false => Ok(()),
        }
    }

    /// The position of the roster change that the circle's list of members stands on, for a
    /// decision about them.
    ///
    /// The roster's chain vouches for that position. The device's own cursor is only a relay's
    /// word, and a decision dated by it could pass for having seen removals that came later.
    ///
    /// A circle that is in no roster yet stands on the store's latest resume.
    pub fn members_seen_at(&self, circle: CircleId) -> Result<Position> {
        let sql = "SELECT position FROM circlestore__members_seen WHERE circle IN (?, 'store')
                   ORDER BY circle = 'store' LIMIT 1";
        let seen = self
            .0
            .select(sql, [circle.to_string()], |row| {
                row.get(0).map(i64::cast_unsigned)
            })?
            .pop();
        Ok(seen.map_or(Position::START, Position))
    }

    /// The store's latest resume is at this position.
    pub fn note_resume(&self, position: Position) -> Result<()> {
        let sql = "REPLACE INTO circlestore__members_seen VALUES ('store', ?)";
        self.0.run(sql, [position.0.cast_signed()]).map(drop)
    }

    /// Lists a user and their devices, or takes out those that have been revoked.
    pub fn show_user(
        &self,
        rosters: &Rosters,
        keyring: &Keyring,
        id: UserId,
        viewer: DeviceId,
    ) -> Result<()> {
        let label = people::label_of(rosters.store(), keyring, id);
        let Some(user) = rosters.store().user(id) else {
            return people::show_invitee(self.0, rosters.store(), id, label.as_ref());
        };
        let name = label.as_ref().map(|it| &it.name);
        let external_id = label.as_ref().and_then(|it| it.directory_id.as_ref());
        let safety_number = rosters.safety_number(id, viewer);
        self.0.run(
            "DELETE FROM circlestore__holds WHERE audience = 'store' AND user = ?",
            [id.to_string()],
        )?;
        // There is nothing to confirm until one of her paper keys has been used.
        if let Some(role) = user.role(Rosters::NOW)
            && safety_number.is_some()
            && rosters.store().is_on_hold(id, Rosters::NOW)
        {
            self.show_hold(Audience::Store, id, role)?;
        }
        if user.span.holds(Rosters::NOW) {
            self.0.run(
                "DELETE FROM circlestore_former_users WHERE id = ?",
                [id.to_string()],
            )?;
            self.0.run(
                "INSERT OR REPLACE INTO circlestore_users VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
                (
                    id.to_string(),
                    name,
                    user.has(Right::Admin, Rosters::NOW),
                    rosters.store().custodian() == Some(id),
                    user.has(Right::CreateCircles, Rosters::NOW),
                    user.keys_changed().map(|at| at.0.cast_signed()),
                    &safety_number,
                    external_id,
                ),
            )?;
        } else {
            self.0.run(
                "DELETE FROM circlestore_users WHERE id = ?",
                [id.to_string()],
            )?;
            self.0.run(
                "REPLACE INTO circlestore_former_users VALUES (?, ?, ?)",
                (id.to_string(), name, external_id),
            )?;
        }
        people::show_invitee(self.0, rosters.store(), id, label.as_ref())?;
        for device in &user.principals {
            if rosters.store().acting_user(*device, Rosters::NOW).is_ok() {
                let joined = rosters
                    .store()
                    .principal(*device)
                    .map(|it| it.span.from.0.cast_signed());
                let linked_by = rosters.store().linked_by(*device).map(|it| it.to_string());
                self.0.run(
                    "INSERT OR IGNORE INTO circlestore_devices VALUES (?, ?, ?, ?)",
                    (device.to_string(), id.to_string(), joined, linked_by),
                )?;
            } else {
                self.0.run(
                    "DELETE FROM circlestore_devices WHERE id = ?",
                    [device.to_string()],
                )?;
            }
        }
        Ok(())
    }

    /// Lists a code, or takes it out once it has ended.
    pub fn show_code(&self, rosters: &Rosters, keyring: &Keyring, id: DeviceId) -> Result<()> {
        let unused = rosters
            .store()
            .principal(id)
            .filter(|code| code.span.until.is_none());
        let Some((
            code,
            PrincipalKind::Invite {
                maker,
                expires,
                invitee,
            },
        )) = unused.map(|code| (code, &code.kind))
        else {
            return self
                .0
                .run(
                    "DELETE FROM circlestore_codes WHERE id = ?",
                    [id.to_string()],
                )
                .map(drop);
        };
        let admin = matches!(**invitee, Invitee::NewUser { admin: true, .. });
        let name = people::label_of(rosters.store(), keyring, code.user).map(|it| it.name);
        let expires = i64::try_from(*expires).ok().filter(|_| !code.is_lasting());
        self.0
            .run(
                "REPLACE INTO circlestore_codes VALUES (?, ?, ?, ?, ?, ?, ?)",
                (
                    id.to_string(),
                    invitee.code_kind().name(),
                    code.user.to_string(),
                    name,
                    admin,
                    maker.to_string(),
                    expires,
                ),
            )
            .map(drop)
    }

    /// Lists the store's settings, and the proposals that wait for a second admin, and the revocations that can be taken back.
    pub fn show_settings(&self, rosters: &Rosters) -> Result<()> {
        let (store, consent) = (rosters.store(), rosters.store().consent());
        self.0.run(
            "REPLACE INTO circlestore_settings VALUES ('limit_creators', ?), ('consent_above', ?)",
            (store.limits_creators(Rosters::NOW), consent.threshold()),
        )?;
        let format = "REPLACE INTO circlestore_settings VALUES ('format', ?)";
        self.0.run(format, [store.format().0])?;
        let sql = "DELETE FROM circlestore_proposals WHERE kind != 'removed'";
        self.0.run(sql, [])?;
        for (position, revocation) in store.provisional_revocations() {
            let ended = revocation
                .ended
                .iter()
                .filter_map(|it| store.principal(*it));
            let users = std::collections::BTreeSet::from_iter(ended.map(|it| it.user.to_string()));
            let devices = Vec::from_iter(revocation.ended.iter().map(ToString::to_string));
            let content = serde_json::json!({ "owners": users, "devices": devices });
            self.show_proposal(position, revocation.author, "revoked", &content)?;
        }
        for proposal in consent.proposals() {
            let intent = proposal.motion.clone().into();
            let (mut content, suspended) =
                (describe(&intent), store.suspended_by(proposal.position));
            if !suspended.is_empty() {
                content["suspended"] = suspended.iter().map(ToString::to_string).collect();
            }
            self.show_proposal(proposal.position, proposal.user, kind_of(&intent), &content)?;
        }
        Ok(())
    }

    /// Lists the removals from a circle that the viewer can take back. Her own takes the circle's keys.
    pub fn show_removals(
        &self,
        rosters: &Rosters,
        (viewer, has_keys): (UserId, bool),
        id: CircleId,
    ) -> Result<()> {
        let sql =
            "DELETE FROM circlestore_proposals WHERE kind = 'removed' AND content ->> 'circle' = ?";
        self.0.run(sql, [id.to_string()])?;
        let open = (rosters.circle(id).into_iter())
            .flat_map(|it| it.removals_open_to(rosters.store(), viewer));
        for removal in open.filter(|it| has_keys || !it.users.contains(&viewer)) {
            let users = Vec::from_iter(removal.users.iter().map(ToString::to_string));
            let content = serde_json::json!({ "circle": id.to_string(), "users": users });
            self.show_proposal(removal.position, removal.author, "removed", &content)?;
        }
        Ok(())
    }

    fn show_proposal(
        &self,
        id: Position,
        proposer: UserId,
        kind: &str,
        content: &serde_json::Value,
    ) -> Result<()> {
        let row = (
            id.0.cast_signed(),
            proposer.to_string(),
            kind,
            content.to_string(),
        );
        self.0
            .run(
                "REPLACE INTO circlestore_proposals VALUES (?, ?, ?, ?)",
                row,
            )
            .map(drop)
    }

    /// The codes whose holders' names were sealed with a key that this device did not have.
    pub fn nameless_codes(&self) -> Result<Vec<DeviceId>> {
        self.0.select(
            "SELECT id FROM circlestore_codes WHERE name IS NULL",
            [],
            |row| parsed(row, 0),
        )
    }

    /// The users whose names were sealed with a key that this device did not have.
    pub fn nameless_users(&self) -> Result<Vec<UserId>> {
        self.0.select(
            "SELECT id FROM circlestore_people WHERE name IS NULL",
            [],
            |row| parsed(row, 0),
        )
    }

    /// Those that the roster has forgotten cannot be taken out one by one.
    pub fn clear_devices_and_codes(&self) -> Result<()> {
        self.0.clear(&["devices", "codes"])
    }

    pub fn clear(&self) -> Result<()> {
        self.0.clear(&["circles"])?;
        self.clear_all_but_circles()
    }

    pub fn clear_all_but_circles(&self) -> Result<()> {
        self.0.clear(&[
            "users",
            "former_users",
            "_invitees",
            "devices",
            "codes",
            "settings",
            "proposals",
            "_members",
            "_holds",
            "_members_seen",
        ])
    }

    pub fn is_admin(&self, user: UserId) -> Result<bool> {
        let sql = "SELECT admin FROM circlestore_users WHERE id = ?";
        let admin: Vec<bool> = self.0.select(sql, [user.to_string()], |row| row.get(0))?;
        Ok(admin == [true])
    }
}
