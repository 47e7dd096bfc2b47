//! What a device keeps until it is enrolled.

use circlestore_protocol::{CodeKind, DeviceId, Identity, Rejection, Rosters, UserId};
use serde::{Deserialize, Serialize};

use super::CodeSeed;
use crate::{Error, Result, Tampering};

/// What a device that is in no roster yet must do to get in.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Enrolment {
    Found {
        name: String,
        schema: String,
        token: Option<String>,
        has_rows: bool,
        /// The store's first key. The ids of the writes that are made meanwhile need it.
        first_key: [u8; 32],
    },
    Join {
        code_seed: [u8; 32],
        kind: CodeKind,
    },
}

impl Enrolment {
    /// Passes if the rosters with which a relay first welcomes `device` are what its code promises.
    ///
    /// The code was checked before the join was sent, but a dishonest relay may have shown other rosters then.
    /// Also, a join keeps the keys of an unfinished one, since that may have used up its code. If it has, the
    /// device acts for that code's `user`, who need not be this code's.
    pub fn check_welcome(&self, rosters: &Rosters, device: DeviceId, user: UserId) -> Result<()> {
        let Self::Join { code_seed, kind } = *self else {
            return Ok(());
        };
        let (code, store) = (Identity::from_seed(code_seed).id(), rosters.store());
        // A snapshot forgets used codes. A device's signatures still say which it has used, unless that was a replacement code.
        let may_have_used_it = || match kind {
            CodeKind::Replacement => store.has_forgotten_replacement_of(device),
            CodeKind::Invite | CodeKind::Link | CodeKind::PaperKey => {
                store.has_joined_with(device, code)
            }
        };
        match store.principal(code) {
            Some(code) if code.user != user => Err(Error::JoinedAsAnother),
            None if !may_have_used_it() => Err(Rejection::InviteEnded.into()),
            Some(_) | None => self.check_code(rosters, code),
        }
    }

    /// A code's text is its maker's word, and she can write any kind there. The signed roster
    /// decides. But the roster may be a false one, and must have the custodian, the migrations and the changes that the maker knew.
    pub fn check_code(&self, rosters: &Rosters, code: DeviceId) -> Result<()> {
        let Self::Join {
            kind: claimed,
            code_seed,
        } = *self
        else {
            return Ok(());
        };
        let custodian = rosters.store().custodian();
        if CodeSeed::from_bytes(&code_seed).is_some_and(|it| !it.allows_custodian(custodian)) {
            return Err(Tampering::OtherCustodian.into());
        }
        if CodeSeed::from_bytes(&code_seed).is_some_and(|it| !it.allows_migrations(rosters.store()))
            || rosters.is_store_cut_short()
        {
            return Err(Tampering::Fork.into());
        }
        match rosters
            .store()
            .principal(code)
            .and_then(|principal| principal.code_kind())
        {
            Some(kind) if kind != claimed => Err(Error::MislabelledCode { claimed }),
            // No join with a code that the roster lacks can be built or read.
            Some(_) | None => Ok(()),
        }
    }
}
