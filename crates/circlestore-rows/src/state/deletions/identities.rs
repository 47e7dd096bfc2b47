//! The rows that conflicts mean.
//!
//! The app reads `circlestore_conflicts`, and has no use for identities. So they are filed beside it, in records that last as
//! long as the conflicts do. Each has those of some conflicts in a row, after the ordinal of the first.

use std::{collections::BTreeMap, ops::Range};

use circlestore_protocol::{Audience, Position};

use super::{Filing, Kind, Record};
use crate::{
    KeptIdentity, Result, Value,
    state::{conflicts::Origin, tables::Tables},
    value::pack,
};

const CONFLICTS_IN_A_RECORD: u32 = 256;

impl Tables<'_> {
    /// The identities that are on record for these conflicts, by their ordinals.
    pub(crate) fn identities_of_conflicts(
        &self,
        (audience, position): (Audience, Position),
        ordinals: &Range<u32>,
    ) -> Result<BTreeMap<u32, KeptIdentity>> {
        let mut found = BTreeMap::new();
        for record in self.unused_records(audience, position, "change = 'identities'") {
            if let Value::Blob(bytes) = record?.content
                && let Some((first, rest)) = bytes.split_first_chunk()
            {
                let first = u32::from_be_bytes(*first);
                if first >= ordinals.end {
                    break;
                } else if first.saturating_add(CONFLICTS_IN_A_RECORD) <= ordinals.start {
                    continue;
                }
                let identities: Vec<Option<KeptIdentity>> =
                    postcard::from_bytes(rest).unwrap_or_default();
                let numbered = (first..u32::MAX).zip(identities);
                found.extend(numbered.filter_map(|(ordinal, it)| Some((ordinal, it?))));
            }
        }
        Ok(found)
    }
}

impl Filing<'_> {
    /// Files those of a write's conflicts from the ordinal `first` on.
    pub(crate) fn file_identities(
        &mut self,
        (origin, unix_ms): (Origin, u64),
        first: u32,
        identities: &[Option<KeptIdentity>],
    ) -> Result<()> {
        let firsts = (first..u32::MAX).step_by(CONFLICTS_IN_A_RECORD as usize);
        for (first, chunk) in firsts.zip(identities.chunks(CONFLICTS_IN_A_RECORD as usize)) {
            if chunk.iter().any(Option::is_some) {
                self.insert(&Record {
                    ordinal: self.next_ordinal(origin.position)?,
                    kind: Kind::Identities,
                    content: pack(first.to_be_bytes().to_vec(), &chunk).into(),
                    ..self.blank_record(origin, unix_ms)?
                })?;
            }
        }
        Ok(())
    }
}
