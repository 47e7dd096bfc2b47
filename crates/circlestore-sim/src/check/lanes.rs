//! The order in which a device's items enter the log, as the guide to writes states it. It is worked out here from
//! what the outbox shows of each item.

use circlestore::{Audience, CircleId, Device, DeviceId, UserId, WriteId};
use circlestore_protocol::{Change, CircleChange, Entry, StoreChange};
use serde_json::Value;

use super::{
    Checker,
    goals::{id, ids},
    members::Members,
    outbox::ObservedItem,
};
use crate::violation::{Checked, ensure};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Lane {
    Urgent,
    Changes,
    Writes,
}

/// What decides an item's place in the order.
#[derive(Clone)]
pub struct Place {
    lane: Lane,
    /// Those that it writes to, or whose roster it changes.
    circles: Vec<CircleId>,
    /// Whether it changes the store's roster, other than by a code.
    changes_rights: bool,
    /// The ids of the circle or the code that it makes, or of the circle that it enters.
    makes: Option<String>,
    /// Whom it takes out of which audience.
    shuts_out: Option<(Audience, Vec<UserId>, Vec<DeviceId>)>,
    /// Whether the device has sent it.
    was_sent: bool,
    /// An item of another lane that the device sent while this urgent one was ready, and had yet to be sent.
    passed_by: Option<WriteId>,
}

impl Place {
    pub(super) fn of(device: &Device, item: WriteId, kind: &str, content: &Value) -> Self {
        let (users, devices): (Vec<UserId>, Vec<DeviceId>) = (
            ids(&content["users"]).unwrap_or_default(),
            ids(&content["devices"]).unwrap_or_default(),
        );
        let is_own =
            devices.contains(&device.id()) || device.user().is_ok_and(|user| users.contains(&user));
        let lane = match kind {
            "write" | "migrate" => Lane::Writes,
            "remove" | "revoke" if !is_own => Lane::Urgent,
            "reset" if content["audience"] == "store" => Lane::Urgent,
            "keeper" => Lane::Urgent,
            _ => Lane::Changes,
        };
        let rows = content.as_array().into_iter().flatten();
        let named = rows.map(|it| &it["audience"]);
        let named = named.chain([&content["circle"], &content["audience"]]);
        let circles = Vec::from_iter(named.filter_map(id::<CircleId>));
        let code = content["code"].as_str();
        let makes = match kind {
            "invite" => content["user"].as_str().map(str::to_owned),
            "create" => Some(item.to_string()),
            "enter" => content["circle"].as_str().map(str::to_owned),
            _ => code.map(str::to_owned),
        };
        let audience = circles.first().map_or(Audience::Store, |it| (*it).into());
        Self {
            lane,
            changes_rights: lane == Lane::Changes && circles.is_empty() && makes.is_none(),
            circles,
            makes,
            shuts_out: matches!(kind, "remove" | "revoke").then_some((audience, users, devices)),
            was_sent: false,
            passed_by: None,
        }
    }

    /// Says which circle a creation makes.
    pub(super) fn note_creator(&mut self, creator: DeviceId, item: WriteId) {
        if self.makes == Some(item.to_string()) {
            let circle = CircleId::created_by(creator, item);
            (self.circles, self.makes) = (vec![circle], Some(circle.to_string()));
        }
    }

    fn waits_for(&self, earlier: &Self) -> bool {
        match (self.lane, earlier.lane) {
            (Lane::Urgent, _) => earlier.makes.as_ref().is_some_and(|it| self.names(it)),
            (_, Lane::Urgent) => true,
            (own, other) => {
                own == other
                    || self.changes_rights
                    || earlier.changes_rights
                    || self.circles.iter().any(|it| earlier.circles.contains(it))
            }
        }
    }

    fn names(&self, made: &str) -> bool {
        self.shuts_out
            .as_ref()
            .is_some_and(|(audience, users, devices)| {
                audience.to_string() == made
                    || users.iter().any(|it| it.to_string() == made)
                    || devices.iter().any(|it| it.to_string() == made)
            })
    }

    /// A device that has taken a new id may count the revocation of its former one as urgent.
    fn may_have_changed_lanes(&self, own_ids: &[DeviceId]) -> bool {
        let mut devices = self.shuts_out.iter().flat_map(|(.., devices)| devices);
        own_ids.len() > 1 && devices.any(|it| own_ids.contains(it))
    }
}

impl Checker {
    /// The items that were made before `item`, and are neither in the log nor given up.
    fn open_before(
        &self,
        phone: usize,
        item: &ObservedItem,
    ) -> impl Iterator<Item = (&WriteId, &ObservedItem)> {
        let items = self.watched[phone].items.iter();
        items.filter(move |(id, it)| it.order < item.order && self.is_open(phone, **id, it))
    }

    fn is_open(&self, phone: usize, id: WriteId, item: &ObservedItem) -> bool {
        !item.has_ended_unsent() && self.positions_of(phone, id).next().is_none()
    }

    /// Notes the urgent items that a device has let wait while it sent this entry.
    pub(super) fn note_sent(&mut self, phone: usize, id: WriteId) {
        let watched = &self.watched[phone];
        let Some(sent) = watched.items.get(&id) else {
            return;
        };
        let is_ordinary =
            sent.place.lane != Lane::Urgent && !sent.place.may_have_changed_lanes(&watched.ids);
        // An item that it waits for is out of the way only once the device has read that, so it counts for good.
        let is_ready = |item: &ObservedItem| {
            let mut earlier = watched.items.values().filter(|it| it.order < item.order);
            !earlier.any(|it| item.place.waits_for(&it.place))
        };
        let passed = watched.items.iter().filter(|(id, it)| {
            is_ordinary
                && it.place.lane == Lane::Urgent
                && !it.place.was_sent
                && self.is_open(phone, **id, it)
                && is_ready(it)
        });
        let passed = Vec::from_iter(passed.map(|(id, _)| *id));
        for (each, item) in &mut self.watched[phone].items {
            item.place.was_sent |= *each == id;
            item.place.passed_by = item.place.passed_by.or(passed.contains(each).then_some(id));
        }
    }

    /// Whether an item may enter the log now.
    pub(super) fn check_lanes(&self, phone: usize, entry: &Entry) -> Checked {
        let (id, watched) = (entry.stamp.id, &self.watched[phone]);
        let item = &watched.items[&id];
        if item.place.may_have_changed_lanes(&watched.ids) {
            return Ok(());
        }
        let passed = self.open_before(phone, item).find(|(_, it)| {
            item.place.waits_for(&it.place) && !it.place.may_have_changed_lanes(&watched.ids)
        });
        ensure!(
            passed.is_none(),
            Order,
            "{id} enters the log before {:?}, which it must wait for",
            passed.map(|(id, _)| id)
        );
        let passed_by = (item.place.passed_by).filter(|_| !self.may_have_been_unready(phone, item));
        ensure!(
            passed_by.is_none(),
            Order,
            "{id} is urgent, and has waited while {passed_by:?} was sent"
        );
        self.check_cancelled_users(phone, item, entry)
    }

    /// A device may have had to put an urgent item off, if it had yet to read a change that allows it.
    fn may_have_been_unready(&self, phone: usize, item: &ObservedItem) -> bool {
        let concerned = |audience: Audience| {
            (audience.circle()).is_none_or(|it| item.place.circles.contains(&it))
        };
        let later = self.log[item.made_at as usize..self.log.len() - 1].iter();
        let mut changes = later.filter_map(|it| it.record.entry.roster());
        self.watched[phone].was_short_of_closing_wraps
            || item.is_revived
            || changes.any(|it| concerned(it.audience) && !matches!(it.change, Change::Key(_)))
    }

    /// An add does not let in someone whom a later removal of the same device has taken out.
    fn check_cancelled_users(&self, phone: usize, item: &ObservedItem, entry: &Entry) -> Checked {
        let Some(Change::Circle(CircleChange::Add { users, .. })) = entry
            .roster()
            .map(|it| &it.change)
            .filter(|_| !item.is_revived)
        else {
            return Ok(());
        };
        // Another phone numbers its items by itself, so a higher number does not show that one was made later.
        let has_passed = |id: WriteId, it: &ObservedItem| {
            it.order > item.order
                && !it.is_forgotten
                && self.position_of(phone, id) > Some(item.made_at)
        };
        let named = self.named_by(phone, item, has_passed);
        let back = users.iter().find(|it| named.contains(it));
        ensure!(
            back.is_none(),
            Secrecy,
            "{} adds {back:?}, whom its device has removed since it was made",
            entry.stamp.id
        );
        Ok(())
    }

    /// The users whom the device's removals may have taken out of an add or a replacement code.
    pub(super) fn cancelled_in(&self, phone: usize, item: &ObservedItem) -> Vec<UserId> {
        // A backup that lacks a removal reads it in the log.
        let may_have_passed = |id: WriteId, it: &ObservedItem| {
            let is_logged = self.positions_of(phone, id).any(|at| at > item.made_at);
            is_logged || (it.order > item.order && it.has_ended_unsent())
        };
        let mut out = self.named_by(phone, item, may_have_passed);
        // A revocation can also take someone's last device, or her invite.
        for pair in self.states_since(item.made_at).windows(2) {
            let ((_, before), (at, after)) = (&pair[0], &pair[1]);
            let entry = &self.log[*at as usize - 1].record.entry;
            let change = entry.roster().map(|it| &it.change);
            if self.watched[phone].ids.contains(&entry.author)
                && matches!(change, Some(Change::Store(StoreChange::Revoke { .. })))
            {
                let is_in = |state: &Members, user| state.has_user(user) || state.is_invited(user);
                let users = item.users().into_iter();
                out.extend(users.filter(|it| is_in(before, *it) && !is_in(after, *it)));
            }
        }
        out
    }

    /// The users whom those of the device's removals that count take out of an item's circle.
    fn named_by(
        &self,
        phone: usize,
        add: &ObservedItem,
        counts: impl Fn(WriteId, &ObservedItem) -> bool,
    ) -> Vec<UserId> {
        let mut out = Vec::new();
        let copies = (0..self.watched.len()).filter(|it| self.are_copies(phone, *it));
        for (id, item) in copies.flat_map(|it| &self.watched[it].items) {
            if let Some((audience, users, _)) = &item.place.shuts_out
                && (audience.circle()).is_none_or(|it| add.place.circles.contains(&it))
                && counts(*id, item)
            {
                out.extend(users);
            }
        }
        out
    }
}
