//! An entry of the log, in the words of an audit.

use circlestore_protocol::{
    Audience, Change, CircleChange, DeviceId, Intent, Invitee, KeyChange, Position, RecoveryChange,
    SealPurpose, StoreChange, UserId, WriteId,
};
use circlestore_rows::LoggedChange;
use serde_json::{Value as Json, json};

use crate::{
    storage::{describe, kind_of},
    sync::state::SyncState,
};

/// One write or roster change.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct LogEntry {
    /// Its place in the log, which is the true order.
    pub position: Position,
    /// When it entered the log, in seconds since 1970, by the relay's clock. No author can set
    /// this, and no reader can check it. A write that was made offline was made earlier.
    pub saved_at: u64,
    /// Its id.
    pub id: WriteId,
    /// The device that signed it.
    pub device: DeviceId,
    /// Whose device that is.
    pub user: UserId,
    /// Their name, also if they have since been revoked.
    pub user_name: Option<String>,
    /// What it asked for.
    pub audit_action: AuditAction,
    /// Why it lost, if it did.
    pub error: Option<&'static str>,
}

/// What an entry asked for.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum AuditAction {
    /// Those of a write's changes that the audit is about. What followed from them, such as a
    /// cascade, is in no log.
    Rows(Vec<LoggedChange>),
    /// A migration's DDL.
    Migration(String),
    /// A change to the roster.
    Roster {
        /// An outbox item's kind, or `found`, `join`, `copy`, `custodian`, `propose` or `rotate`.
        change: &'static str,
        /// The details, as a JSON object.
        content: String,
    },
    /// A write that this device has no key for, or that does not parse. It may be about any row.
    Unreadable,
}

impl AuditAction {
    /// Any action as a list: for each thing that it did, the kind of change, its table if it has
    /// one, and a JSON object.
    pub fn changes(&self) -> Vec<(&'static str, Option<&str>, String)> {
        match self {
            Self::Rows(rows) if rows.is_empty() => vec![("none", None, "{}".into())],
            Self::Rows(rows) => rows
                .iter()
                .map(|it| (it.change, Some(&*it.table), it.content.clone()))
                .collect(),
            Self::Migration(ddl) => vec![("migrate", None, json!({ "ddl": ddl }).to_string())],
            Self::Roster { change, content } => vec![(change, None, content.clone())],
            Self::Unreadable => vec![("unreadable", None, "{}".into())],
        }
    }
}

pub(super) fn name_of(sync_state: &SyncState, user: UserId) -> Option<String> {
    let (epoch, name) = &sync_state.rosters.store().user(user)?.name;
    sync_state
        .keyring
        .text(Audience::Store, *epoch, SealPurpose::Name, name)
}

/// `None` for devices' asking each other for keys, which changes nobody's rights.
pub(super) fn roster_audit_action(
    sync_state: &SyncState,
    audience: Audience,
    change: &Change,
) -> Option<AuditAction> {
    let user = |id: &UserId| json!({ "id": id.to_string(), "name": name_of(sync_state, *id) });
    let users = |ids: &[UserId]| ids.iter().map(user).collect::<Json>();
    let (change, content) = match change {
        Change::Store(StoreChange::Found { .. }) => ("found", json!({})),
        Change::Store(StoreChange::Invite {
            keys,
            invitee: Invitee::OwnDevice,
            ..
        }) => ("link", json!({ "code": keys.id().to_string() })),
        Change::Store(StoreChange::Invite {
            keys,
            invitee: Invitee::NewUser { admin, epoch, name },
            ..
        }) => {
            let name = sync_state
                .keyring
                .text(Audience::Store, *epoch, SealPurpose::Name, name);
            (
                "invite",
                json!({ "code": keys.id().to_string(), "name": name, "admin": admin }),
            )
        }
        Change::Store(StoreChange::Invite {
            keys,
            invitee: Invitee::Renewal { user: id },
            ..
        }) => {
            let label = crate::storage::people::label_of(
                sync_state.rosters.store(),
                &sync_state.keyring,
                *id,
            );
            let name = label.map(|it| it.name);
            (
                "invite",
                json!({ "code": keys.id().to_string(), "name": name, "admin": false, "renews": id.to_string() }),
            )
        }
        Change::Store(StoreChange::Invite {
            keys,
            invitee: Invitee::PaperKey,
            ..
        }) => ("paper", json!({ "code": keys.id().to_string() })),
        Change::Store(StoreChange::Invite {
            keys,
            invitee: Invitee::Replacement { user: id } | Invitee::SafeReplacement { user: id },
            ..
        }) => (
            "replacement",
            json!({ "code": keys.id().to_string(), "user": user(id) }),
        ),
        Change::Store(StoreChange::Invite {
            keys,
            invitee: Invitee::Custodian { .. },
            ..
        }) => (
            "custodian",
            json!({ "user": user(&UserId::enrolled_by(keys.id())) }),
        ),
        Change::Store(StoreChange::Grant {
            user: id,
            right,
            granted,
        }) => (
            "grant",
            json!({ "user": user(id), "right": right.name(), "granted": granted }),
        ),
        Change::Store(StoreChange::Set(setting)) => ("setting", describe(&Intent::Set(*setting))),
        Change::Store(StoreChange::Propose(motion)) => {
            let intent = motion.clone().into();
            (
                "propose",
                json!({ "kind": kind_of(&intent), "content": describe(&intent) }),
            )
        }
        Change::Store(StoreChange::Anchor(anchor)) => {
            ("anchor", describe(&Intent::Anchor(*anchor)))
        }
        Change::Store(StoreChange::Retract(proposal)) => {
            ("retract", json!({ "proposal": proposal.0 }))
        }
        Change::Store(StoreChange::Reinstate(change))
        | Change::Circle(CircleChange::Reinstate(change)) => {
            ("reinstate", json!({ "change": change.0 }))
        }
        Change::Store(StoreChange::Settle(change)) => ("settle", json!({ "change": change.0 })),
        Change::Store(StoreChange::Age(through)) => ("age", json!({ "through": through.0 })),
        Change::Store(StoreChange::Confirm(device)) => {
            ("confirm", json!({ "device": device.to_string() }))
        }
        Change::Circle(CircleChange::Confirm { user: id, .. }) => {
            ("confirm", json!({ "user": user(id) }))
        }
        Change::Circle(CircleChange::Rename { epoch, name, .. }) => (
            "rename",
            json!({ "name": sync_state.keyring.text(audience, *epoch, SealPurpose::Name, name) }),
        ),
        Change::Circle(CircleChange::Demote { user: id, .. }) => {
            ("demote", json!({ "user": user(id) }))
        }
        Change::Circle(CircleChange::Close { closed, .. }) => {
            ("close", json!({ "closed": closed }))
        }
        Change::Store(StoreChange::Restart(step)) => ("restart", describe(&Intent::Restart(*step))),
        Change::Recovery(RecoveryChange::Resume(resume)) => {
            let source = resume.source.map(|it| it.to_string());
            ("resume", json!({ "cut": resume.cut.0, "source": source }))
        }
        Change::Recovery(RecoveryChange::Confirm { .. }) => ("confirm-members", json!({})),
        Change::Circle(CircleChange::Enter { .. }) => ("enter", json!({})),
        Change::Store(StoreChange::Join { invite, .. }) => {
            ("join", json!({ "code": invite.to_string() }))
        }
        Change::Store(StoreChange::Copy { original, .. }) => {
            ("copy", json!({ "original": original.to_string() }))
        }
        Change::Store(StoreChange::Revoke {
            users: ids,
            devices,
        }) => {
            let devices: Json = devices.iter().map(ToString::to_string).collect();
            ("revoke", json!({ "users": users(ids), "devices": devices }))
        }
        Change::Circle(CircleChange::Create { .. }) => ("create", json!({})),
        Change::Circle(CircleChange::Add {
            users: ids, role, ..
        }) => ("add", json!({ "users": users(ids), "role": role.name() })),
        Change::Circle(CircleChange::Remove { users: ids, .. }) => {
            ("remove", json!({ "users": users(ids) }))
        }
        Change::Store(StoreChange::Keeper { user: id, trusted }) => {
            ("keeper", json!({ "user": user(id), "trusted": trusted }))
        }
        Change::Key(KeyChange::Open(opening)) if opening.void.is_empty() => {
            ("rotate", json!({ "epoch": opening.epoch }))
        }
        Change::Key(KeyChange::Open(opening)) => (
            "reset",
            json!({ "epoch": opening.epoch, "given_up": opening.void }),
        ),
        Change::Key(KeyChange::AskKey(_) | KeyChange::Rewrap(..)) | Change::Snapshot(_) => {
            return None;
        }
    };
    Some(AuditAction::Roster {
        change,
        content: content.to_string(),
    })
}
