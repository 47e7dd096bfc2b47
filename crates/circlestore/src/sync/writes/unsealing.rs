//! Decrypting and parsing a block's parts ahead of the fold, on several cores where there are many.
//!
//! That depends on nothing that the fold changes. Whether a part counts is decided at its position.

use circlestore_protocol::{Position, VerifiedEntry, Write, map_batches_on_a_few_cores};

use crate::sync::{body::PartBody, state::SyncState};

/// Parsed changes take many times the memory of sealed ones, so only so many bytes are unsealed ahead.
const BYTES_AHEAD: usize = 256 << 10;

/// For each of the first writes, the bodies of its parts in their order.
pub(super) fn unseal_ahead(
    sync_state: &SyncState,
    writes: &[(Position, &VerifiedEntry, &Write)],
) -> Vec<Vec<PartBody>> {
    let mut bytes = 0;
    let first = writes.iter().take_while(|(_, _, write)| {
        bytes += write.parts().map(|it| it.sealed.len()).sum::<usize>();
        bytes <= BYTES_AHEAD
    });
    let unseal = |(_, entry, write): &(Position, &VerifiedEntry, &Write)| {
        Vec::from_iter(write.parts().map(|part| sync_state.unseal(entry, part)))
    };
    map_batches_on_a_few_cores(first.collect(), |share| {
        share.into_iter().map(unseal).collect()
    })
}
