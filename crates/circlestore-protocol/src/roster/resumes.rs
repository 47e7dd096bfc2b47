//! What a roster remembers of the times that its log lost its end, and who may say so.

use serde::{Deserialize, Serialize};

use super::Rosters;
use crate::{
    Audience, Change, CircleChange, CodeKind, Denial, DeviceId, Entry, Hash, Motion, Position,
    RecoveryChange, Rejection, Resume, Role, Setting, StoreChange, WriteKind, denial::require,
};

/// A [`Resume`] that is in a roster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resumption {
    /// Where it is.
    pub position: Position,
    /// The position of the change before it in the same roster.
    pub previous: Position,
    /// The device that signed it.
    pub author: DeviceId,
    /// Whether the device was an admin's or a manager's. The source's checkpoint then needs no vouch.
    pub is_countersigned: bool,
    /// What it says.
    pub resume: Resume,
}

/// A [confirmation](RecoveryChange::Confirm) that is in a roster.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation {
    /// Where it is.
    pub position: Position,
    /// The device that signed it.
    pub author: DeviceId,
    /// The lost change that it names.
    pub lost: Hash,
}

/// One roster's share. No snapshot forgets any of it, since a device may return after any time.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Recoveries {
    resumes: Vec<Resumption>,
    confirmations: Vec<Confirmation>,
}

impl Recoveries {
    pub fn is_empty(&self) -> bool {
        self.resumes.is_empty() && self.confirmations.is_empty()
    }

    /// [`Rosters::NOW`] if there has been no resume since that position.
    pub fn lowest_cut_after(&self, position: Position) -> Position {
        let later = self.resumes.iter().filter(|it| it.position > position);
        later.fold(Rosters::NOW, |cut, it| cut.min(it.resume.cut))
    }
}

impl Change {
    /// The resume, if that is what it is.
    pub fn resume(&self) -> Option<&Resume> {
        if let Self::Recovery(RecoveryChange::Resume(resume)) = self {
            Some(resume)
        } else {
            None
        }
    }

    /// Whether a log that lacks it may let someone read or decide who should no longer.
    pub fn raises_doubt(&self) -> bool {
        match self {
            Self::Recovery(_) => true,
            Self::Store(change) => match change {
                // Using a replacement code ends the user's other devices. Only the roster says which
                // kind of code a join has used.
                StoreChange::Revoke { .. } | StoreChange::Join { .. } => true,
                // What it revokes is on hold without it.
                StoreChange::Confirm(_) => false,
                // It may have suspended devices.
                StoreChange::Propose(Motion::Revoke { .. }) => true,
                StoreChange::Keeper { trusted, .. } => !trusted,
                StoreChange::Grant { granted, .. } => !granted,
                StoreChange::Found { .. }
                | StoreChange::Invite { .. }
                | StoreChange::Copy { .. }
                | StoreChange::Set(
                    Setting::LimitCreators(_) | Setting::Consent(_) | Setting::Format(_),
                )
                | StoreChange::Propose(_)
                | StoreChange::Retract(_)
                | StoreChange::Reinstate(_)
                | StoreChange::Settle(_)
                | StoreChange::Age(_)
                | StoreChange::Restart(_)
                | StoreChange::Anchor(_) => false,
            },
            Self::Circle(change) => match change {
                CircleChange::Remove { .. } | CircleChange::Demote { .. } => true,
                CircleChange::Add { role, .. } => *role == Role::ReadOnly,
                CircleChange::Create { .. }
                | CircleChange::Confirm { .. }
                | CircleChange::Rename { .. }
                | CircleChange::Close { .. }
                | CircleChange::Reinstate(_)
                | CircleChange::Enter { .. } => false,
            },
            Self::Key(_) | Self::Snapshot(_) => false,
        }
    }
}

impl Rosters {
    /// An audience's resumes, oldest first.
    pub fn resumes(&self, audience: Audience) -> &[Resumption] {
        (self.record(audience)).map_or(&[], |it| &it.recoveries.resumes)
    }

    /// An audience's latest resume.
    pub fn latest_resume(&self, audience: Audience) -> Option<&Resumption> {
        self.resumes(audience).last()
    }

    /// An audience's confirmations, oldest first.
    pub fn confirmations(&self, audience: Audience) -> &[Confirmation] {
        (self.record(audience)).map_or(&[], |it| &it.recoveries.confirmations)
    }

    /// Whether the store has resumed since a circle last did, or was created.
    pub fn awaits_resume(&self, audience: Audience) -> bool {
        self.awaits_resume_at(audience, Self::NOW)
    }

    /// Whether a resume has left an audience's write at this position out of its history.
    pub fn has_dropped(&self, audience: Audience, position: Position) -> bool {
        let mut resumes = self.resumes(audience).iter();
        resumes.any(|it| it.resume.cut < position && position < it.position)
    }

    /// Whether a reader at `start` may load a checkpoint of `publisher` that has no vouch, because an
    /// admin or a manager has named it as the source of writes that the reader lacks.
    pub fn may_load_from_source(
        &self,
        audience: Audience,
        publisher: DeviceId,
        pin: Position,
        start: Position,
    ) -> bool {
        self.resume_before(audience, pin).is_some_and(|it| {
            it.is_countersigned && it.resume.source == Some(publisher) && start < it.resume.cut
        })
    }

    /// Whether a write is a step by which a source publishes. It needs no other right to that, and
    /// relays admit it only until the checkpoint is there.
    pub fn publishes_as_source(
        &self,
        device: DeviceId,
        kind: &WriteKind,
        audience: Audience,
        position: Position,
    ) -> bool {
        matches!(kind, WriteKind::Pin | WriteKind::Manifest(_))
            && (self.resume_before(audience, position))
                .is_some_and(|it| it.resume.source == Some(device))
    }

    /// Whether a device is an admin's, or a manager's of the audience.
    pub fn may_countersign(
        &self,
        device: DeviceId,
        audience: Audience,
        position: Position,
    ) -> bool {
        self.store.acting_user(device, position).is_ok_and(|user| {
            self.store.is_admin_at(user, position) && !self.store.is_on_hold(user, position)
                || self.role(user, audience, position) == Some(Role::Manager)
                    && !self.is_on_hold(device, audience, position)
        })
    }

    /// Whether this is an admin's unused paper key. A stopped store still takes its use, since only an
    /// admin's device can resume it.
    pub fn is_admins_paper_key(&self, code: DeviceId) -> bool {
        self.store.principal(code).is_some_and(|it| {
            it.code_kind() == Some(CodeKind::PaperKey)
                && it.span.until.is_none()
                && self.store.is_admin(it.user)
        })
    }

    fn resume_before(&self, audience: Audience, position: Position) -> Option<&Resumption> {
        (self.resumes(audience).iter()).rfind(|it| it.position < position)
    }

    fn awaits_resume_at(&self, audience: Audience, position: Position) -> bool {
        let position_of = |audience| Some(self.resume_before(audience, position)?.position);
        let own = position_of(audience).or(self.created_at(audience));
        own.is_some() && own < position_of(Audience::Store)
    }

    /// Refuses to let anyone into a circle on a decision from before the store resumed. The lost part
    /// of the log may have removed her.
    pub(super) fn check_decided_since_resume(
        &self,
        decided_at: Position,
        position: Position,
    ) -> Result<(), Denial> {
        let resume = self.resume_before(Audience::Store, position);
        require(
            resume.is_none_or(|it| it.position <= decided_at),
            Rejection::Superseded,
        )
    }

    /// Resumes have taken the place of restarts, and of all that devices gave back in one.
    pub(super) fn check_is_no_restart(
        &self,
        entry: &Entry,
        position: Position,
    ) -> Result<(), Denial> {
        let has_resumes = self.store.rules_at(position).logs_have_terms;
        require(
            !(has_resumes && entry.belongs_to_a_restart()),
            Denial::Invalid,
        )
    }

    pub(super) fn decide_recovery(
        &self,
        author: DeviceId,
        audience: Audience,
        change: &RecoveryChange,
        position: Position,
    ) -> Result<(), Denial> {
        self.store.acting_user(author, position)?;
        self.record(audience).ok_or(Rejection::AccessLost)?;
        let may_countersign = self.may_countersign(author, audience, position);
        let has_store_resumed = self.resume_before(Audience::Store, position).is_some();
        match change {
            RecoveryChange::Resume(resume) => {
                require(resume.cut < position, Denial::Invalid)?;
                require(
                    audience == Audience::Store || has_store_resumed,
                    Denial::Invalid,
                )?;
                let reads = |device| {
                    self.access(device, audience, position).is_some()
                        && !self.is_on_hold(device, audience, position)
                };
                let is_members_turn = reads(author)
                    && self.awaits_resume_at(audience, position)
                    && resume.source.is_none_or(|source| source == author);
                require(may_countersign || is_members_turn, Rejection::NotPermitted)?;
                require(resume.source.is_none_or(reads), Denial::Stale)
            }
            RecoveryChange::Confirm { lost } => {
                require(has_store_resumed, Denial::Invalid)?;
                require(may_countersign, Rejection::NotPermitted)?;
                // Not every device in doubt trusts the first signer, so another may confirm too.
                let is_repeated = |it: &Confirmation| (it.lost, it.author) == (*lost, author);
                require(
                    !self.confirmations(audience).iter().any(is_repeated),
                    Denial::Unchanged,
                )
            }
        }
    }

    pub(super) fn enact_recovery(
        &mut self,
        author: DeviceId,
        audience: Audience,
        change: &RecoveryChange,
        position: Position,
    ) {
        let is_countersigned = self.may_countersign(author, audience, position);
        if let (Audience::Store, RecoveryChange::Resume(resume)) = (audience, change) {
            self.store.drop_migrations_after(resume.cut);
            self.store.restarts.end(position);
            if !self.store.rules().logs_have_terms {
                (self.store.formats).push((position, crate::StoreFormat::SEVEN));
            }
        }
        let Some(record) = self.record_mut(audience) else {
            return;
        };
        match *change {
            RecoveryChange::Resume(resume) => {
                record.epochs.close(position);
                record.recoveries.resumes.push(Resumption {
                    position,
                    previous: record.chain.last(),
                    author,
                    is_countersigned,
                    resume,
                });
            }
            RecoveryChange::Confirm { lost } => {
                record.recoveries.confirmations.push(Confirmation {
                    position,
                    author,
                    lost,
                });
            }
        }
    }
}
