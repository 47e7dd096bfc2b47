//! How a roster change is shown to the app, in the outbox and among the proposals.

use circlestore_protocol::{CodeKind, Intent, Label, Setting, UserId};
use serde_json::json;

/// The outbox's `kind` for a change.
pub(crate) fn kind_of(intent: &Intent) -> &'static str {
    match intent {
        Intent::Invite { .. } | Intent::Renew { .. } => CodeKind::Invite.name(),
        Intent::Link { .. } => CodeKind::Link.name(),
        Intent::PaperKey { .. } | Intent::Custodian { .. } => CodeKind::PaperKey.name(),
        Intent::Replace { .. } | Intent::ReplaceSafely { .. } => CodeKind::Replacement.name(),
        Intent::Create { .. } => "create",
        Intent::Add { .. } => "add",
        Intent::Remove { .. } => "remove",
        Intent::Confirm { .. } | Intent::ConfirmDevice { .. } => "confirm",
        Intent::ConfirmMembers { .. } => "confirm-members",
        Intent::Rename { .. } => "rename",
        Intent::Close { .. } => "close",
        Intent::Demote { .. } => "demote",
        Intent::Revoke { .. } | Intent::RevokeLineage { .. } | Intent::RevokeForGood { .. } => {
            "revoke"
        }
        Intent::Consent { motion, .. } => kind_of(&motion.clone().into()),
        Intent::Keeper { .. } => "keeper",
        Intent::Grant { .. } => "grant",
        Intent::Set(_) => "setting",
        Intent::Retract(_) => "retract",
        Intent::Reinstate { .. } => "reinstate",
        Intent::Open { .. } => "reset",
        Intent::Enter { .. } => "enter",
        Intent::Restart(_) => "restart",
        // A device makes these by itself, and never queues them.
        Intent::Found { .. }
        | Intent::Join { .. }
        | Intent::Copy { .. }
        | Intent::AskKey { .. }
        | Intent::Rewrap { .. }
        | Intent::Snapshot { .. }
        | Intent::Anchor(_)
        | Intent::Settle(_)
        | Intent::Age(_)
        | Intent::Propose(_) => "",
    }
}

/// The outbox's `content` for a change.
pub(crate) fn describe(intent: &Intent) -> serde_json::Value {
    fn texts(ids: &[impl ToString]) -> Vec<String> {
        ids.iter().map(ToString::to_string).collect()
    }
    match intent {
        Intent::Invite {
            keys, name, admin, ..
        } => {
            json!({ "user": UserId::enrolled_by(keys.id()).to_string(), "name": Label::from(name.as_str()).name, "admin": admin })
        }
        Intent::Renew { keys, user, .. } => {
            json!({ "user": user.to_string(), "code": keys.id().to_string(), "admin": false })
        }
        Intent::Link { keys, .. } | Intent::PaperKey { keys } => {
            json!({ "code": keys.id().to_string() })
        }
        Intent::Replace { keys, user, .. } | Intent::ReplaceSafely { keys, user, .. } => {
            json!({ "code": keys.id().to_string(), "user": user.to_string() })
        }
        Intent::Custodian { keys, name } => {
            json!({ "code": keys.id().to_string(), "custodian": name })
        }
        Intent::Grant {
            user,
            right,
            granted,
        } => json!({ "user": user.to_string(), "right": right.name(), "granted": granted }),
        Intent::Set(Setting::LimitCreators(limited)) => json!({ "limit_creators": limited }),
        Intent::Set(Setting::Consent(threshold)) => json!({ "consent_above": threshold }),
        Intent::Set(Setting::Format(format)) => json!({ "format": format.0 }),
        Intent::Reinstate { audience, change } => {
            json!({ "audience": audience.to_string(), "change": change.0 })
        }
        Intent::Settle(change) => json!({ "change": change.0 }),
        Intent::Age(through) => json!({ "through": through.0 }),
        Intent::Retract(proposal) => json!({ "proposal": proposal.0 }),
        Intent::ConfirmDevice { user, device } => {
            json!({ "user": user.to_string(), "device": device.to_string() })
        }
        Intent::Confirm { circle, user, .. } | Intent::Demote { circle, user, .. } => {
            json!({ "circle": circle.to_string(), "user": user.to_string() })
        }
        Intent::Rename { circle, name, .. } => {
            json!({ "circle": circle.to_string(), "name": Label::from(name.as_str()).name })
        }
        Intent::Close { circle, closed, .. } => {
            json!({ "circle": circle.to_string(), "closed": closed })
        }
        Intent::Consent { motion, .. } => describe(&motion.clone().into()),
        Intent::Revoke { users, devices }
        | Intent::RevokeLineage { users, devices, .. }
        | Intent::RevokeForGood { users, devices, .. } => {
            json!({ "users": texts(users), "devices": texts(devices) })
        }
        Intent::Enter { circle, .. } => json!({ "circle": circle.to_string() }),
        Intent::ConfirmMembers { audience, .. } => json!({ "audience": audience.to_string() }),
        Intent::Anchor(anchor) => json!({ "migration": anchor.applied_at.0 }),
        Intent::Restart(step) => json!({ "step": step.name() }),
        Intent::Create { name } => json!({ "name": Label::from(name.as_str()).name }),
        Intent::Add {
            circle,
            users,
            role,
            ..
        } => {
            json!({ "circle": circle.to_string(), "users": texts(users), "role": role.name() })
        }
        Intent::Remove {
            circle,
            users,
            destroy,
            ..
        } => {
            json!({ "circle": circle.to_string(), "users": texts(users), "destroy": destroy })
        }
        Intent::Open { audience, void } => {
            json!({ "audience": audience.to_string(), "epochs": void })
        }
        Intent::Keeper { user, trusted } => json!({ "user": user.to_string(), "trusted": trusted }),
        Intent::Found { .. }
        | Intent::Join { .. }
        | Intent::Copy { .. }
        | Intent::AskKey { .. }
        | Intent::Rewrap { .. }
        | Intent::Snapshot { .. }
        | Intent::Propose(_) => {
            json!({})
        }
    }
}
