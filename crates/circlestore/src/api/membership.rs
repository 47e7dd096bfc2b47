//! Changing who is in the store and its circles. Each change is queued like a write, works offline,
//! and ends in the outbox as `applied`, or as `rejected` with its reason.

use std::time::Duration;

use circlestore_protocol::{
    Audience, CircleId, Code, DeviceId, Identity, Intent, KnownCircles, Label, Position, Rejection,
    Role, Rosters, UserId, WriteId, limits,
};

use super::destruction;
use crate::{
    Allow, AudienceState, Device, Error, Result, UserDevice,
    storage::{
        CodeHolder, CodeSeed, Database, NewCode, Sql, Task, describe, outbox, parsed, suspension,
    },
};

/// A one-time code. It works once its outbox item is saved, and its life is counted from then, by
/// the relay's clock.
#[derive(Debug, Clone)]
pub struct Invitation {
    /// The secret to hand over.
    pub code: Code,
    /// The outbox item.
    pub id: WriteId,
}

impl Invitation {
    /// How long a code is usually good for.
    pub const WEEK: Duration = Duration::from_secs(7 * 24 * 60 * 60);
}

/// A code that nobody else knows of yet. Dropping it leaves nothing behind.
#[derive(Debug)]
pub struct DraftCode {
    code: Code,
    new: NewCode,
}

impl DraftCode {
    /// The secret to hand over.
    pub fn code(&self) -> &Code {
        &self.code
    }

    pub(super) fn id(&self) -> DeviceId {
        self.new.id()
    }
}

impl Device {
    /// Makes a code for a new user. Only an admin may.
    pub fn invite(&self, name: &str, admin: bool, valid_for: Duration) -> Result<Invitation> {
        check_name(name)?;
        self.lock().read(|database| require_admin(database))?;
        self.make_code(
            valid_for,
            CodeHolder::NewUser {
                name: name.to_owned(),
                admin,
            },
        )
    }

    /// Makes a code for another device of this user.
    pub fn link(&self, valid_for: Duration) -> Result<Invitation> {
        self.make_code(valid_for, CodeHolder::OwnDevice)
    }

    /// This user's devices, this one included, oldest first and as far as this one has synced.
    /// [`crate::Event::DeviceAdded`] tells of a new one, and [`Self::revoke`] ends one.
    pub fn devices(&self) -> Result<Vec<UserDevice>> {
        let sql =
            "SELECT id, joined, linked_by FROM circlestore_devices WHERE user = ? ORDER BY joined";
        self.lock().read(|database| {
            database.select(sql, [database.user()?.to_string()], |row| {
                let is_linked = row.get_ref(2)?.as_str_or_null()?.is_some();
                Ok(UserDevice {
                    id: parsed(row, 0)?,
                    joined: Position(row.get::<_, i64>(1)?.cast_unsigned()),
                    linked_by: is_linked.then(|| parsed(row, 2)).transpose()?,
                })
            })
        })
    }

    /// Creates a circle, which this user manages and can write to at once.
    ///
    /// Only admins and [those whom they name](Self::set_circle_creator) may, unless the store
    /// [lets everyone](Self::limit_circle_creators). For anyone else it fails with `NotPermitted`:
    /// at once if this device can tell, and otherwise in the outbox, and the circle then goes.
    pub fn create_circle(&self, name: &str) -> Result<CircleId> {
        check_name(name)?;
        self.enqueue(|database, id| {
            require_creator(database)?;
            self.push_creation(database, id, name.to_owned())
        })
    }

    /// Queues a circle's creation, and puts the circle in view.
    pub(super) fn push_creation(
        &self,
        database: &mut Database,
        id: WriteId,
        name: String,
    ) -> Result<CircleId> {
        let circle = CircleId::created_by(database.progress().identity.first_id(self.id()), id);
        let shown = Label::from(name.as_str()).name;
        push_change(database, id, Intent::Create { name })?;
        (database.directory()).show_circle(circle, Some(&shown), AudienceState::Ready, None)?;
        Ok(circle)
    }

    /// Adds users to a circle that this user manages. They get its whole history.
    ///
    /// Someone who is invited and has yet to join becomes a member as she joins, if the admin who
    /// invited her is in the circle. Otherwise she also needs [her pass](Self::pass_for). A member
    /// whose keys have changed is rejected as `KeysChanged`: see [`Self::confirm_user`].
    pub fn add_members(
        &self,
        circle: CircleId,
        users: &[UserId],
        manager: bool,
    ) -> Result<WriteId> {
        self.add_as(
            circle,
            users,
            if manager { Role::Manager } else { Role::Member },
        )
    }

    /// Adds users who may read the circle but not write to it, or takes that right from members.
    /// [`Self::add_members`] gives it back.
    pub fn add_read_only(&self, circle: CircleId, users: &[UserId]) -> Result<WriteId> {
        self.add_as(circle, users, Role::ReadOnly)
    }

    fn add_as(&self, circle: CircleId, users: &[UserId], role: Role) -> Result<WriteId> {
        self.enqueue(|database, id| {
            let invited = super::passes::invited_among(database, users)?;
            let decided_at = database.directory().members_seen_at(circle)?;
            push_change(
                database,
                id,
                Intent::Add {
                    circle,
                    users: users.to_vec(),
                    role,
                    decided_at,
                    invited,
                },
            )
        })
    }

    /// Removes users from a circle. Its managers may, and any admin.
    ///
    /// Taking the last member who has the keys fails with `WouldDestroy`: at once if this device can tell, and
    /// otherwise in the outbox.
    pub fn remove_members(&self, circle: CircleId, users: &[UserId]) -> Result<WriteId> {
        self.remove_members_with(circle, users, Allow::default())
    }

    /// As [`Self::remove_members`]. With [`Allow::DESTROY`] it may take the last member, which ends
    /// the circle for good.
    pub fn remove_members_with(
        &self,
        circle: CircleId,
        users: &[UserId],
        Allow { destroy }: Allow,
    ) -> Result<WriteId> {
        self.enqueue(|database, id| {
            let decided_at = database.directory().members_seen_at(circle)?;
            let intent = Intent::Remove {
                circle,
                users: users.to_vec(),
                decided_at,
                destroy,
            };
            if !destroy && !destruction::would_empty(database, self.id(), &intent, None)?.is_empty()
            {
                return Err(Rejection::WouldDestroy.into());
            }
            push_change(database, id, intent)
        })
    }

    /// Leaves a circle, with all of this user's devices. Its last member gets `WouldDestroy`.
    pub fn leave_circle(&self, circle: CircleId) -> Result<WriteId> {
        self.leave_circle_with(circle, Allow::default())
    }

    /// As [`Self::leave_circle`]. With [`Allow::DESTROY`] the last member may leave, which ends the
    /// circle for good.
    pub fn leave_circle_with(&self, circle: CircleId, allow: Allow) -> Result<WriteId> {
        self.remove_members_with(circle, &[self.user()?], allow)
    }

    /// Gives a circle that this user manages another name.
    pub fn rename_circle(&self, circle: CircleId, name: &str) -> Result<WriteId> {
        check_name(name)?;
        self.enqueue(|database, id| {
            let decided_at = database.directory().members_seen_at(circle)?;
            push_change(
                database,
                id,
                Intent::Rename {
                    circle,
                    name: name.to_owned(),
                    decided_at,
                },
            )
        })
    }

    /// Stops all writes to a circle that this user manages. They fail with `CircleClosed` from then
    /// on. Its members keep reading it, and its managers can still add and remove them.
    pub fn close_circle(&self, circle: CircleId) -> Result<WriteId> {
        self.set_closed(circle, true)
    }

    /// Lets a closed circle take writes again.
    pub fn reopen_circle(&self, circle: CircleId) -> Result<WriteId> {
        self.set_closed(circle, false)
    }

    fn set_closed(&self, circle: CircleId, closed: bool) -> Result<WriteId> {
        self.enqueue(|database, id| {
            let decided_at = database.directory().members_seen_at(circle)?;
            push_change(
                database,
                id,
                Intent::Close {
                    circle,
                    closed,
                    decided_at,
                },
            )
        })
    }

    /// Ends users, devices and codes in one change. An admin may end any, and every user their own.
    ///
    /// It also ends the devices, paper keys and copies that descend from those devices and codes: see
    /// [`Self::revoke_keeping`].
    ///
    /// An admin's revocation only **suspends** the devices if it would take a circle's last keys, make her the manager
    /// of a circle that she may only read, or end a device of another admin. They are shut out at once, but erase
    /// nothing. The item then lists them as `suspended`, and `circlestore_proposals` has a proposal, which an admin
    /// [consents to](Self::consent_to) or [retracts](Self::retract_proposal). So does a user's revocation of her own
    /// devices, if it would take a circle's last keys, or ends a paper key while no other user has those.
    pub fn revoke(&self, users: &[UserId], devices: &[DeviceId]) -> Result<WriteId> {
        self.revoke_keeping(users, devices, &[])
    }

    /// As [`Self::revoke`], but it spares the descendants in `keep`, with their own.
    ///
    /// It always spares this device's own line, and a named device's paper keys if their user has nothing
    /// else. [`Self::descendants_revoked_by`] lists the others. If only their end would empty a circle, it
    /// fails with `WouldDestroy`, until each is named or kept. A copy cannot revoke the id that it is taking
    /// without its present one: that fails with `NotPermitted`.
    pub fn revoke_keeping(
        &self,
        users: &[UserId],
        devices: &[DeviceId],
        keep: &[DeviceId],
    ) -> Result<WriteId> {
        self.revoke_with(users, devices, keep, Allow::default())
    }

    /// As [`Self::revoke_keeping`]. With [`Allow::DESTROY`], it may erase circles, unless that needs
    /// another admin's consent: see [`Self::circles_emptied_by`].
    pub fn revoke_with(
        &self,
        users: &[UserId],
        devices: &[DeviceId],
        keep: &[DeviceId],
        Allow { destroy }: Allow,
    ) -> Result<WriteId> {
        self.enqueue(|database, id| {
            // The device would erase itself, while the checks for a last admin or reader counted on its old id.
            if let Some(next) = database.progress().identity.successor()
                && devices.contains(&next.id())
                && !devices.contains(&self.id())
            {
                return Err(Error::RevokesOwnNewId(next.id()));
            }
            let rosters = database.keys().load_rosters(self.store())?;
            let descendants = rosters.store().lineage(self.id(), devices, keep);
            let emptied_by = |devices: Vec<DeviceId>| {
                let users = users.to_vec();
                let effect = Intent::Revoke { users, devices };
                destruction::would_empty(database, self.id(), &effect, Some(&rosters))
            };
            let emptied = emptied_by(devices.to_vec())?;
            if !descendants.is_empty() && emptied_by([devices, &descendants].concat())? != emptied {
                return Err(Error::DescendantsWouldDestroy(descendants));
            }
            let intent = |devices| {
                let (users, keep) = (users.to_vec(), keep.to_vec());
                match destroy {
                    true => Intent::RevokeForGood {
                        users,
                        devices,
                        keep,
                    },
                    false => Intent::RevokeLineage {
                        users,
                        devices,
                        keep,
                    },
                }
            };
            let also =
                super::staff::history::note_revoked_by_a_person(database, rosters.store(), users)?;
            // To revoke someone who has yet to join is to cancel her invite, with all that its use brings.
            let sql = "SELECT id FROM circlestore_codes WHERE kind = 'invite' AND admin";
            let mut invites: Vec<DeviceId> = database.select(sql, [], |row| parsed(row, 0))?;
            invites.retain(|it| users.contains(&UserId::enrolled_by(*it)));
            let task = Task::Change(intent([devices, &invites, &also].concat()));
            push_roster_task(database, id, task, &describe(&intent(devices.to_vec())))?;
            destruction::note_descendants(database.connection(), id, &descendants)?;
            super::grants::note(
                database,
                &rosters,
                id,
                (users, &[devices, &descendants].concat()),
            )?;
            destruction::note_emptied(database.connection(), id, emptied).map(|()| id)
        })
    }

    /// Lets a user's devices publish the store's checkpoints, or stops them. Only an admin may.
    ///
    /// While a store has fewer than two named keepers, a device that loads a checkpoint takes its
    /// publisher's word for the rows. With two, it needs a vouch from another keeper or an admin.
    pub fn trust_keeper(&self, user: UserId, trusted: bool) -> Result<WriteId> {
        self.enqueue(|database, id| push_change(database, id, Intent::Keeper { user, trusted }))
    }

    /// Whether this device may publish the store's checkpoints, as far as it has read the roster.
    pub fn may_keep(&self) -> Result<bool> {
        let (rosters, user) = self.lock().read(|database| {
            Ok((
                database.keys().load_rosters(self.store())?,
                database.user()?,
            ))
        })?;
        Ok(rosters
            .store()
            .user(user)
            .is_some_and(|user| user.may_keep(Rosters::NOW)))
    }

    /// Whether users who are no admins load the store's checkpoints on this user's word alone, as far as
    /// it has read the roster.
    pub fn keeps_alone(&self) -> Result<bool> {
        let (rosters, user) = self.lock().read(|database| {
            Ok((
                database.keys().load_rosters(self.store())?,
                database.user()?,
            ))
        })?;
        Ok(!rosters.needs_vouch(Audience::Store, user, Rosters::NOW, Rosters::NOW))
    }

    pub(super) fn make_code(&self, valid_for: Duration, holder: CodeHolder) -> Result<Invitation> {
        self.queue_code(self.draft_code(valid_for, holder)?)
    }

    pub(super) fn draft_code(&self, valid_for: Duration, holder: CodeHolder) -> Result<DraftCode> {
        let relays = self.relays()?;
        self.lock().read(|database| {
            require_enrolled(database)?;
            let (user, names_rosters) = match holder {
                CodeHolder::OwnDevice => (Some(database.user()?), true),
                CodeHolder::PaperKey | CodeHolder::Custodian(_) => (None, false),
                _ => (None, database.keys().may_have_a_former_admin_device()?),
            };
            let rosters = match names_rosters {
                true => database.keys().load_rosters(self.store())?,
                false => Rosters::new(self.store()),
            };
            self.draft_code_in(
                database,
                (valid_for, relays),
                holder,
                rosters.knowledge_for_codes(user),
            )
        })
    }

    /// `known` gives what a code with a given seed says of the rosters.
    pub(super) fn draft_code_in(
        &self,
        database: &Database,
        (valid_for, relays): (Duration, Vec<String>),
        holder: CodeHolder,
        known: impl Fn(&[u8; 32]) -> KnownCircles,
    ) -> Result<DraftCode> {
        let identity = match holder {
            // It may lie in a drawer through restores and resets, and must then still work.
            CodeHolder::PaperKey | CodeHolder::Custodian(_) => {
                Identity::generate(&mut self.random())
            }
            _ => {
                let (salt, keys) = (self.random().bytes(), database.keys());
                let seed = CodeSeed::new(salt, keys.firm_migrations()?, keys.settled_custodian()?);
                Identity::from_seed(seed.to_bytes())
            }
        };
        let valid_for_ms = valid_for.as_millis().try_into().unwrap_or(u64::MAX);
        let mut known = known(identity.seed());
        let holder = match known.move_to_list(identity.seed()) {
            Some(list) => CodeHolder::WithList(holder.into(), list),
            None => holder,
        };
        let new = NewCode::new(identity.keys(), valid_for_ms, holder);
        let code = Code {
            kind: new.kind(),
            store: self.store(),
            seed: *identity.seed(),
            relays,
            known,
        };
        Ok(DraftCode { code, new })
    }

    /// Puts a code that this device has drafted in the outbox.
    pub fn queue_code(&self, draft: DraftCode) -> Result<Invitation> {
        self.note_in_receipt(|| draft.code.to_string());
        self.enqueue(|database, id| push_code(database, id, draft))
    }
}

pub(super) fn push_code(
    database: &mut Database,
    id: WriteId,
    DraftCode { code, new }: DraftCode,
) -> Result<Invitation> {
    // The outbox does not show the expiry, so any time will do here.
    let content = describe(&new.intent(0));
    push_roster_task(database, id, Task::Code(new), &content).map(|id| Invitation { code, id })
}

pub(super) fn push_change(database: &mut Database, id: WriteId, intent: Intent) -> Result<WriteId> {
    let content = describe(&intent);
    push_roster_task(database, id, Task::Change(intent), &content)
}

pub(super) fn push_roster_task(
    database: &mut Database,
    id: WriteId,
    task: Task,
    content: &serde_json::Value,
) -> Result<WriteId> {
    require_enrolled(database)?;
    outbox::push(database, id, task, &content.to_string())?;
    Ok(id)
}

fn require_enrolled(database: &Database) -> Result<()> {
    database.user()?;
    if database.progress().revoked {
        return Err(Error::NotAMember(Audience::Store));
    }
    suspension::require_none(database)
}

pub(super) fn require_creator(database: &Database) -> Result<()> {
    let sql = "SELECT custodian FROM circlestore_users, circlestore_settings AS setting
               WHERE id = ? AND setting.name = 'limit_creators'
                 AND (custodian OR value AND NOT admin AND NOT creates_circles)";
    let refusals = database.select(sql, [database.user()?.to_string()], |row| {
        // No admin can give the custodian this right.
        let is_custodian: bool = row.get(0)?;
        Ok(match is_custodian {
            true => Rejection::NotPermitted.into(),
            false => Error::NotACreator,
        })
    })?;
    refusals.into_iter().next().map_or(Ok(()), Err)
}

pub(crate) fn require_admin(database: &Database) -> Result<()> {
    if database.directory().is_admin(database.user()?)? {
        Ok(())
    } else {
        Err(Rejection::NotPermitted.into())
    }
}

pub(crate) fn check_name(name: &str) -> Result<()> {
    if (1..=limits::NAME_BYTES).contains(&name.len()) && Label::from(name).directory_id.is_none() {
        Ok(())
    } else {
        Err(Error::BadName)
    }
}
