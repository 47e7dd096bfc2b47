//! An index of the replacement codes. Every removal asks for them, and a store can have thousands of other unused codes.

use std::{collections::BTreeSet, sync::OnceLock};

use super::StoreRoster;
use crate::{CodeKind, DeviceId, UserId};

/// It is built when it is first needed, and may list codes that have ended since. It is no part of a roster's value.
#[derive(Debug, Clone, Default, Eq)]
pub(in crate::roster) struct ReplacementCodes(OnceLock<Vec<DeviceId>>);

impl PartialEq for ReplacementCodes {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl ReplacementCodes {
    pub(super) fn note(&mut self, code: DeviceId) {
        if let Some(codes) = self.0.get_mut() {
            codes.push(code);
        }
    }
}

impl StoreRoster {
    /// The users for whom a replacement code is out.
    pub fn being_replaced(&self) -> BTreeSet<UserId> {
        let codes = self.replacement_codes.0.get_or_init(|| {
            let all = self.unused_invites();
            let codes = all.filter(|(_, it)| it.code_kind() == Some(CodeKind::Replacement));
            codes.map(|(id, _)| id).collect()
        });
        let unused = codes.iter().filter(|it| self.unused.contains(it));
        unused
            .filter_map(|it| Some(self.principal(*it)?.user))
            .collect()
    }
}
