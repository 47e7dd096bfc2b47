//! Inviting one person by the id that a staff directory has for her.

use std::time::Duration;

use circlestore_protocol::{Intent, Label, UserId};

use super::names::{label, name_key};
use crate::{
    Device, Error, Invitation, Result,
    api::membership::{check_name, require_admin},
    storage::{CodeHolder, Database, Sql, Task, people},
};

impl Device {
    /// Makes a code for the person who has this id in your own records. Only an admin may.
    ///
    /// `circlestore_people` then has her user id, which rows can reference before she joins. If her earlier invite has
    /// ended unused, this [renews](Self::renew_invite) it, unless it was for another name. It fails with `BadName` if the
    /// id's bearer has joined, or has an unused invite.
    pub fn invite_with_id(
        &self,
        name: &str,
        external_id: &str,
        valid_for: Duration,
    ) -> Result<Invitation> {
        let external_id = external_id.trim();
        check_name(external_id)?;
        let (label, admin) = (label(name, external_id)?, false);
        let holder = self.lock_current()?.read(|database| {
            require_admin(database)?;
            let taken = |name| Err(Error::ExternalIdTaken(external_id.into(), name));
            let bearer = people::bearer_of(database.connection(), external_id)?;
            if is_queued(database, external_id, bearer.as_ref().map(|it| it.user)) {
                return taken(name.into());
            }
            match bearer {
                Some(it) if !it.has_lapsed => taken(it.name),
                Some(it) if name_key(&it.name) == name_key(name) => {
                    Ok(CodeHolder::Renewal(it.user))
                }
                Some(_) | None => Ok(CodeHolder::NewUser { name: label, admin }),
            }
        })?;
        self.make_code(valid_for, holder)
    }

    /// Makes another code for someone whose invite has ended unused, and was not for an admin. Only an admin may.
    ///
    /// She keeps her user id and her name. She must be added to her circles again. It is rejected as `Superseded` if she
    /// has another invite by then, or has joined.
    pub fn renew_invite(&self, user: UserId, valid_for: Duration) -> Result<Invitation> {
        self.lock().read(|database| require_admin(database))?;
        self.make_code(valid_for, CodeHolder::Renewal(user))
    }
}

fn is_queued(database: &Database, external_id: &str, bearer: Option<UserId>) -> bool {
    database
        .outbox()
        .items()
        .iter()
        .any(|item| match &item.task {
            Task::Code(code) => match code.intent(0) {
                Intent::Invite { name, .. } => {
                    Label::from(name.as_str()).directory_id.as_deref() == Some(external_id)
                }
                Intent::Renew { user, .. } => Some(user) == bearer,
                _ => false,
            },
            _ => false,
        })
}
