//! What a roster change was meant to bring about. One whose goal was met anyway may end as applied
//! without being logged.

use std::str::FromStr;

use circlestore::{CircleId, Device, DeviceId, UserId, WriteId};
use serde_json::Value;

use super::members::Members;
use crate::{catalog::select, violation::Checked};

#[derive(Clone)]
pub enum Goal {
    Revoked {
        users: Vec<UserId>,
        devices: Vec<DeviceId>,
    },
    Added {
        circle: CircleId,
        users: Vec<UserId>,
        role: String,
    },
    Keeper {
        user: UserId,
        trusted: bool,
    },
    Granted {
        user: UserId,
        is_admin_right: bool,
        granted: bool,
    },
    CreatorsLimited(bool),
    ConsentAbove(Option<u64>),
    Retracted(u64),
    ConfirmedInStore(UserId),
    Confirmed {
        circle: CircleId,
        user: UserId,
    },
    Closed {
        circle: CircleId,
        closed: bool,
    },
}

impl Goal {
    /// As the outbox lists the item, if it is of a kind that can be needless.
    pub fn of(device: &Device, id: WriteId) -> Checked<Option<Self>> {
        let sql = format!(
            "SELECT kind, content FROM circlestore_outbox WHERE id = '{id}' AND kind != 'write'"
        );
        let listed = select(device, &sql, &[])?.pop();
        let user = device.user().unwrap_or_default();
        Ok(listed.and_then(|[kind, content]| {
            Self::read(&kind, &serde_json::from_str(&content).ok()?, user)
        }))
    }

    fn read(kind: &str, content: &Value, own_user: UserId) -> Option<Self> {
        Some(match kind {
            "revoke" => Self::Revoked {
                users: ids(&content["users"])?,
                devices: ids(&content["devices"])?,
            },
            "add" => Self::Added {
                circle: id(&content["circle"])?,
                users: ids(&content["users"])?,
                role: id(&content["role"])?,
            },
            "keeper" => Self::Keeper {
                user: id(&content["user"])?,
                trusted: content["trusted"].as_bool()?,
            },
            "grant" => Self::Granted {
                user: id(&content["user"])?,
                is_admin_right: content["right"] == "admin",
                granted: content["granted"].as_bool()?,
            },
            "setting" => match content["limit_creators"].as_bool() {
                Some(limited) => Self::CreatorsLimited(limited),
                None => Self::ConsentAbove(content["consent_above"].as_u64()),
            },
            "retract" => Self::Retracted(content["proposal"].as_u64()?),
            "confirm" if content.get("device").is_some() => {
                Self::ConfirmedInStore(id(&content["user"])?)
            }
            "confirm" => Self::Confirmed {
                circle: id(&content["circle"])?,
                user: id(&content["user"])?,
            },
            "enter" => Self::Confirmed {
                circle: id(&content["circle"])?,
                user: own_user,
            },
            "close" => Self::Closed {
                circle: id(&content["circle"])?,
                closed: content["closed"].as_bool()?,
            },
            _ => return None,
        })
    }

    pub fn is_met(&self, members: &Members) -> bool {
        match self {
            Self::Revoked { users, devices } => {
                // The story's revocations may destroy, so they stop at suspending only for want of consent.
                let needs_consent = members.consent.above.is_some() && members.admins.len() > 1;
                let acts = |id: DeviceId| !(needs_consent && members.consent.is_suspended(id));
                (members.devices.iter().filter(|(device, _)| acts(**device)))
                    .all(|(device, user)| !devices.contains(device) && !users.contains(user))
                    && !devices
                        .iter()
                        .any(|code| members.is_live_code(*code) && acts(*code))
                    && !users.iter().any(|user| {
                        !members.is_suspended(*user)
                            || (members.unused(circlestore_protocol::CodeKind::Invite))
                                .any(|(code, _, it)| it == *user && acts(code))
                    })
            }
            Self::Added {
                circle,
                users,
                role,
            } => users.iter().all(|user| {
                let member = members
                    .circles
                    .get(circle)
                    .into_iter()
                    .flatten()
                    .find(|(member, _)| member == user);
                let is_read_only = members.read_only.contains(&(*circle, *user));
                let invited = members.absent.get(&(*circle, *user)).filter(|_| {
                    members.is_invited(*user) || members.barred.contains(&(*circle, *user))
                });
                member
                    .map(|(_, manages)| manages)
                    .or(invited)
                    .is_some_and(|manages| {
                        is_read_only == (role == "read-only") && (*manages || role != "manager")
                    })
            }),
            Self::Keeper { user, trusted } => members.is_keeper(*user) == *trusted,
            Self::Granted {
                user,
                is_admin_right,
                granted,
            } => {
                let holders = if *is_admin_right {
                    &members.admins
                } else {
                    &members.creators
                };
                holders.contains(user) == *granted
            }
            Self::CreatorsLimited(limited) => members.limits_creators == *limited,
            Self::ConsentAbove(above) => members.consent.above.map(u64::from) == *above,
            Self::Retracted(position) => members
                .consent
                .proposals
                .iter()
                .all(|it| it.position != *position),
            Self::Confirmed { circle, user } => members
                .circles
                .get(circle)
                .is_some_and(|all| all.iter().any(|(member, _)| member == user)),
            Self::ConfirmedInStore(user) => {
                members.has_user(*user) && !members.holds.has(circlestore::Audience::Store, *user)
            }
            Self::Closed { circle, closed } => members.closed.contains(circle) == *closed,
        }
    }

    /// The users whose keys it trusts with something.
    pub fn trusted_users(&self) -> &[UserId] {
        match self {
            Self::Added { users, .. } => users,
            Self::Confirmed { user, .. }
            | Self::Keeper {
                user,
                trusted: true,
            }
            | Self::Granted {
                user,
                granted: true,
                ..
            } => std::slice::from_ref(user),
            Self::Revoked { .. }
            | Self::Keeper { .. }
            | Self::Granted { .. }
            | Self::CreatorsLimited(_)
            | Self::ConsentAbove(_)
            | Self::Retracted(_)
            | Self::ConfirmedInStore(_)
            | Self::Closed { .. } => &[],
        }
    }
}

/// The circle and the users in a removal's content, unless it may destroy the circle.
pub fn careful_removal(content: &Value) -> Option<(CircleId, Vec<UserId>)> {
    let removal = id(&content["circle"]).zip(ids(&content["users"]));
    removal.filter(|_| content["destroy"] == false)
}

pub(super) fn id<T: FromStr>(text: &Value) -> Option<T> {
    text.as_str()?.parse().ok()
}

pub(super) fn ids<T: FromStr>(list: &Value) -> Option<Vec<T>> {
    list.as_array()?.iter().map(id).collect()
}
