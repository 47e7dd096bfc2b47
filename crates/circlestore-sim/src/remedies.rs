//! What people do about a device that still lacks a key or a route once the faults have stopped, as
//! the guides tell them to. An audience is beyond repair only if no remedy could exist.

use std::collections::BTreeSet;

use circlestore::{Allow, Audience, AudienceState, Epoch, Position, SyncStatus};

use crate::{
    actions::membership::{queue, reset_from},
    catalog::select,
    healing::{PATIENCE_MS, STEP_MS},
    violation::{Checked, ensure, violation},
    world::World,
};

/// How long members have to answer an ask for a key, or to replace a false checkpoint.
const HELP_PATIENCE_MS: u64 = 5_000;
const ROUNDS: usize = 16;

impl World {
    /// Goes on until every device has each of its audiences that is not beyond repair.
    pub fn repair(&mut self) -> Checked {
        for _ in 0..ROUNDS {
            if self.lacking().is_empty() && self.without_a_route().is_empty() {
                return Ok(());
            }
            self.let_pass(HELP_PATIENCE_MS)?;
            self.settle()?;
            crate::actions::holds::end_holds(self)?;
            // A device that lacks the store can do little else, so the store comes first.
            let troubles = self.lacking().into_iter().map(|it| (it, false));
            let troubles = troubles.chain(self.without_a_route().into_iter().map(|it| (it, true)));
            match troubles.min_by_key(|((_, audience), _)| *audience) {
                Some(((_, audience), _)) if self.is_beyond_repair(audience)? => {
                    self.write_off(audience)?
                }
                Some(((_, audience), true)) => self.appoint_a_publisher(audience)?,
                Some(((phone, audience), false)) => self.give_up_key(phone, audience)?,
                None => {}
            }
            self.settle()?;
        }
        // Only now, so that every reset that a relay might admit has been tried.
        let keyless = BTreeSet::from_iter(self.lacking().into_iter().map(|(_, it)| it));
        for audience in keyless {
            if self.needs_a_forbidden_reset(audience)? {
                self.write_off(audience)?;
            }
        }
        let (keys, routes) = (self.lacking(), self.without_a_route());
        ensure!(
            keys.is_empty() && routes.is_empty(),
            Liveness,
            "nothing helps: {keys:?} lack a key, and {routes:?} a route"
        );
        Ok(())
    }

    /// Waits until no device is without a route to an audience, but those that are excused.
    pub fn await_routes(&mut self, is_excused: impl Fn(&Self, usize, Audience) -> bool) -> Checked {
        let deadline = self.now() + PATIENCE_MS;
        self.settle()?;
        while let Some((phone, audience)) = self
            .without_a_route()
            .into_iter()
            .find(|(phone, audience)| !is_excused(self, *phone, *audience))
        {
            ensure!(
                self.now() < deadline,
                Liveness,
                "d{phone} finds no route to {audience}"
            );
            self.let_pass(10 * STEP_MS)?;
            self.settle()?;
        }
        Ok(())
    }

    /// The devices that are waiting for a key.
    pub fn lacking(&self) -> Vec<(usize, Audience)> {
        self.waiting(true)
    }

    pub fn without_a_route(&self) -> Vec<(usize, Audience)> {
        self.waiting(false)
    }

    /// The devices at rest that lack an audience, for want of a key or else of a route.
    fn waiting(&self, for_a_key: bool) -> Vec<(usize, Audience)> {
        let lacks = |phone: usize| match self.phones[phone].standing() {
            SyncStatus::BadKey(Audience::Store, _) => {
                Vec::from_iter(for_a_key.then_some(Audience::Store))
            }
            SyncStatus::BadCheckpoint(Audience::Store) => {
                Vec::from_iter((!for_a_key).then_some(Audience::Store))
            }
            SyncStatus::BadKey(..) | SyncStatus::BadCheckpoint(_) => {
                let audiences = self.phones[phone]
                    .device()
                    .status()
                    .into_iter()
                    .flat_map(|it| it.audiences);
                let hidden = audiences.filter(|(_, it)| it.state == AudienceState::Reloading);
                hidden
                    .filter(|(_, it)| it.error.is_some() == for_a_key)
                    .map(|(circle, _)| circle)
                    .collect()
            }
            _ => Vec::new(),
        };
        let all = self
            .present()
            .into_iter()
            .flat_map(|phone| lacks(phone).into_iter().map(move |it| (phone, it)));
        all.filter(|(_, audience)| !self.checker.beyond_repair.contains(audience))
            .collect()
    }

    /// Whether a device has an audience's rows, and could be let publish them. The custodian can never be
    /// given the right to write to a circle.
    fn has_rows(&self, phone: usize, audience: Audience) -> bool {
        let members = &self.checker.members;
        let user = members.owner(self.phones[phone].device().id());
        let is_custodian = user.is_some() && user == members.custodian;
        self.shows(phone, audience) && (audience == Audience::Store || !is_custodian)
    }

    fn shows(&self, phone: usize, audience: Audience) -> bool {
        let phone = &self.phones[phone];
        let is_behind = matches!(
            phone.standing(),
            SyncStatus::BadCheckpoint(Audience::Store) | SyncStatus::BadKey(Audience::Store, _)
        );
        let status = phone
            .device()
            .status()
            .ok()
            .and_then(|mut status| status.audiences.remove(&audience));
        !is_behind && status.is_some_and(|it| it.state == AudienceState::Ready)
    }

    /// No reader's device has the rows, and the engine no route to them that any reader could open.
    fn is_beyond_repair(&mut self, audience: Audience) -> Checked<bool> {
        let (held, chunks) = (self.epochs_held(audience)?, self.relays.chunks(self.store));
        // It seals the schema, so no reset can give it up.
        let has_first_key = audience != Audience::Store || held.contains(&Epoch(0));
        let has_a_route = has_first_key && self.checker.has_a_true_route(audience, &held, &chunks);
        let is_held = (self.present().into_iter()).any(|phone| self.has_rows(phone, audience));
        Ok(!is_held && !has_a_route)
    }

    /// No reader's device has the rows, and the only route to them is by a reset that would spoil the
    /// second checkpoint under the trim point.
    fn needs_a_forbidden_reset(&mut self, audience: Audience) -> Checked<bool> {
        let (held, chunks) = (self.epochs_held(audience)?, self.relays.chunks(self.store));
        let is_held = (self.present().into_iter()).any(|phone| self.has_rows(phone, audience));
        Ok(!is_held
            && self.checker.has_a_true_route(audience, &held, &chunks)
            && !self.checker.has_a_permitted_route(audience, &held, &chunks))
    }

    fn write_off(&mut self, audience: Audience) -> Checked {
        ensure!(
            self.checker.may_be_ruined(audience),
            Saved,
            "{audience} is beyond repair, and nobody has lied"
        );
        self.diary.note(|| format!("{audience} is beyond repair"));
        self.diary.count(if audience == Audience::Store {
            "beyond repair: the store"
        } else {
            "beyond repair: a circle"
        });
        self.checker.beyond_repair.insert(audience);
        for phone in self.present() {
            if self.shows(phone, audience) {
                self.checker.last_holders.insert((phone, audience));
            }
        }
        if audience == Audience::Store {
            self.checker.beyond_repair.extend(
                self.checker
                    .members
                    .circles
                    .keys()
                    .map(|it| Audience::from(*it)),
            );
        }
        Ok(())
    }

    /// If none of the devices that have the rows may publish them, one is given the right.
    fn appoint_a_publisher(&mut self, audience: Audience) -> Checked {
        let principals: Vec<_> = self
            .present()
            .into_iter()
            .filter(|it| self.has_rows(*it, audience))
            .collect();
        let publishes = |phone: &usize| {
            let (members, phone) = (&self.checker.members, &self.phones[*phone]);
            match audience {
                Audience::Store => phone.rules.keeper && members.may_keep(phone.device().id()),
                Audience::Circle(_) => !members.is_read_only(phone.device().id(), audience),
            }
        };
        if let Some(&publisher) = principals.iter().find(|it| publishes(it)) {
            return if audience == Audience::Store {
                self.leave_one_keeper(publisher)
            } else {
                self.leave_one_member(publisher, audience, &principals)
            };
        }
        let Some(&phone) = principals.first() else {
            return Ok(());
        };
        self.diary.count("publisher appointed");
        self.phones[phone].rules.keeper |= audience == Audience::Store;
        self.hang_up(phone);
        let (manager, user) = (
            self.manager_of(audience)?,
            self.phones[phone].device().user()?,
        );
        queue(
            self,
            manager,
            &format!("let d{phone} publish {audience}"),
            true,
            |device| match audience {
                Audience::Store => device.trust_keeper(user, true),
                Audience::Circle(circle) => device.add_members(circle, &[user], false),
            },
        )
    }

    /// The other keepers cannot vouch for rows that they do not have.
    fn leave_one_keeper(&mut self, publisher: usize) -> Checked {
        let (admin, own) = (
            self.manager_of(Audience::Store)?,
            self.phones[publisher].device().user()?,
        );
        let others: Vec<_> = self
            .checker
            .members
            .named_keepers()
            .filter(|user| *user != own)
            .collect();
        for user in others {
            queue(self, admin, "stop trusting a keeper", true, |device| {
                device.trust_keeper(user, false)
            })?;
        }
        Ok(())
    }

    /// If one member alone has the rows, nobody can vouch for them. So she removes the others, and
    /// adds them again. This is done only where no device could have found a route by itself.
    fn leave_one_member(
        &mut self,
        publisher: usize,
        audience: Audience,
        holders: &[usize],
    ) -> Checked {
        let Some(circle) = audience.circle() else {
            return Ok(());
        };
        let own = self.phones[publisher].device().user()?;
        let (held, chunks) = (self.epochs_held(audience)?, self.relays.chunks(self.store));
        let members = &self.checker.members;
        let is_own =
            |it: &usize| members.devices.get(&self.phones[*it].device().id()) == Some(&own);
        if !holders.iter().all(is_own)
            || self.checker.has_a_true_route(audience, &held, &chunks)
            || self.checker.has_been_alone_since_trimming(audience, own)
        {
            return Ok(());
        }
        self.diary.count("others removed and added again");
        let others: Vec<_> = members.circles[&circle]
            .iter()
            .filter(|(user, _)| *user != own && Some(*user) != members.custodian)
            .map(|&(user, manages)| (user, manages, members.read_only.contains(&(circle, user))))
            .collect();
        if !members.manages(self.phones[publisher].device().id(), circle) {
            let manager = self.manager_of(audience)?;
            queue(self, manager, "appoint a manager", true, |device| {
                device.add_members(circle, &[own], true)
            })?;
            self.settle()?;
        }
        let users: Vec<_> = others.iter().map(|(user, ..)| *user).collect();
        queue(self, publisher, "remove the others", true, |device| {
            device.remove_members(circle, &users)
        })?;
        self.settle()?;
        for (user, manages, is_read_only) in others {
            queue(self, publisher, "add a member again", true, |device| {
                if is_read_only {
                    device.add_read_only(circle, &[user])
                } else {
                    device.add_members(circle, &[user], manages)
                }
            })?;
        }
        Ok(())
    }

    /// A reset is only for a key that no member could have given again.
    fn give_up_key(&mut self, needy: usize, audience: Audience) -> Checked {
        if let SyncStatus::BadKey(of, epoch) = self.phones[needy].standing() {
            let is_held = self.epochs_held(of)?.contains(&epoch);
            ensure!(
                !is_held,
                Liveness,
                "d{needy} waits for epoch {} of {of}, which a member holds",
                epoch.0
            );
        }
        let manager = self.manager_of(audience)?;
        reset_from(self, manager, audience)
    }

    fn epochs_held(&mut self, audience: Audience) -> Checked<BTreeSet<Epoch>> {
        let mut held = BTreeSet::new();
        for phone in self.present() {
            // Someone who has left may still have keys, and can answer no request.
            if !(self.checker.members).reads(self.phones[phone].device().id(), audience) {
                continue;
            }
            let keys = self.phones[phone].keys_on_disk()?.into_iter();
            held.extend(
                keys.filter(|(of, ..)| *of == audience)
                    .map(|(_, epoch, _)| epoch),
            );
        }
        Ok(held)
    }

    /// A device that is in use, and may manage the audience. If a circle's managers have none left,
    /// an admin removes them, so that its longest-standing member takes over.
    fn manager_of(&mut self, audience: Audience) -> Checked<usize> {
        for round in 0..ROUNDS {
            if let Some(manager) = self.governor_of(audience) {
                return Ok(manager);
            }
            let Some(circle) = audience.circle() else {
                break;
            };
            let Some(admin) = self.governor_of(Audience::Store) else {
                break;
            };
            // Its first revocation may have been queued behind its author's own standing down.
            if let Some(liar) = self.liar_to_revoke() {
                self.revoke_liar(admin, liar)?;
                self.settle()?;
                if let Some(heir) = self.governor_of(audience) {
                    return Ok(heir);
                }
            }
            if round > 0 && self.may_require_consent {
                self.agree_to_need_no_consent(admin)?;
            }
            let members = self.checker.members.circles[&circle].iter();
            let managers = members.filter(|(_, manages)| *manages);
            let managers: Vec<_> = managers.map(|(user, _)| *user).collect();
            self.diary.count("managers with no device removed");
            // They may be the last who have the circle's key.
            queue(self, admin, "remove the managers", true, |device| {
                device.remove_members_with(circle, &managers, Allow::DESTROY)
            })?;
            self.settle()?;
        }
        Err(violation!(Liveness, "{audience} has nobody to manage it"))
    }

    /// One admin may not remove a circle's last holders of its key while she needs consent.
    fn agree_to_need_no_consent(&mut self, admin: usize) -> Checked {
        queue(self, admin, "propose to need no consent", true, |device| {
            device.require_consent(None)
        })?;
        self.settle()?;
        let sql = "SELECT '' || id FROM circlestore_proposals WHERE kind NOT IN ('revoked', 'removed') ORDER BY id DESC LIMIT 1";
        for [id] in select(self.phones[admin].device(), sql, &[])? {
            let proposal = Position(id.parse().unwrap_or_default());
            for phone in self.present() {
                let device = self.phones[phone].device().id();
                if phone != admin && self.checker.members.governs(device, Audience::Store) {
                    queue(self, phone, "consent", false, |it| it.consent_to(proposal))?;
                }
            }
        }
        self.settle()
    }

    fn governor_of(&mut self, audience: Audience) -> Option<usize> {
        self.any_phone(|world, phone| {
            let phone = &world.phones[phone];
            !phone.has_ended && world.checker.members.governs(phone.device().id(), audience)
        })
    }
}
