//! Finding users and circles by their names, which need not be unique.

use std::{str::FromStr, sync::Arc};

use circlestore_protocol::{Audience, CircleId, UserId};

use crate::{
    Device, Error, Result,
    storage::{
        Sql,
        names::{NameOf, UsedName},
    },
};

impl Device {
    /// A handle for one request that says whom or what it means by name.
    ///
    /// A device that has not synced may know only one of two people with the same name. So the handle notes
    /// the names that it looks up. What it then queues is rejected as `AmbiguousName` if one of them fits
    /// someone else by the time that it is sent.
    pub fn noting_names(&self) -> Self {
        let mut handle = self.clone();
        handle.1.names = Some(Arc::default());
        handle
    }

    /// The user, or the invited person who has yet to join, with this id or name. A name that fits
    /// several fails with `AmbiguousName`. To act on the answer, use [`Self::noting_names`].
    pub fn find_user(&self, id_or_name: &str) -> Result<UserId> {
        let found = self.find(NameOf::User, id_or_name)?;
        found.ok_or_else(|| Error::UnknownUser(id_or_name.to_owned()))
    }

    /// As [`Self::find_user`], but it also finds a user who has been revoked or has no device left.
    pub fn find_former_user(&self, id_or_name: &str) -> Result<UserId> {
        let found = self.find(NameOf::UserOrFormerUser, id_or_name)?;
        found.ok_or_else(|| Error::UnknownUser(id_or_name.to_owned()))
    }

    /// The circle with this id or name. An admin knows the ids of circles that she is not in, but
    /// not their names.
    pub fn find_circle(&self, id_or_name: &str) -> Result<CircleId> {
        let found = self.find(NameOf::Circle, id_or_name)?;
        found.ok_or_else(|| Error::UnknownCircle(id_or_name.to_owned()))
    }

    /// `store`, or the circle with this id or name.
    pub fn find_audience(&self, id_or_name: &str) -> Result<Audience> {
        id_or_name
            .parse()
            .or_else(|_| self.find_circle(id_or_name).map(Into::into))
    }

    fn find<Id: FromStr>(&self, of: NameOf, name: &str) -> Result<Option<Id>> {
        if let Ok(id) = name.parse() {
            return Ok(Some(id));
        }
        let ids = of.bearers(self.lock_current()?.connection(), name)?;
        let name = name.to_owned();
        match &ids[..] {
            [] => Ok(None),
            [id] => {
                if let Some(names) = &self.1.names {
                    let taken_for = id.clone();
                    names.lock().push(UsedName {
                        of,
                        name,
                        taken_for,
                    });
                }
                Ok(id.parse().ok())
            }
            _ => Err(Error::AmbiguousName { name, ids }),
        }
    }
}
