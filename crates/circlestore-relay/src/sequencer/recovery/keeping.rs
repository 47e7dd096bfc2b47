//! Which reports are worth keeping in the engine, and taking them back from there.

use std::{collections::BTreeMap, time::Duration};

use circlestore_protocol::{Audience, DeviceId, Hash, Report, codec::digest};

use super::RecoveryDesk;
use crate::{log::KeptReport, record::encoded_len, routing::ReportPlace, state::LogState};

/// How much one stop's reports may take. Later ones are only in memory.
const MOST_BYTES: usize = 512 << 20;
/// And one device's, apart from those that have returned roster changes.
const MOST_BYTES_A_DEVICE: usize = 4 << 20;

/// What has been kept since the latest stop. Devices repeat their reports every few seconds.
#[derive(Default)]
pub(super) struct Keeping {
    latest: ReportPlace,
    bytes: usize,
    /// The digest of each device's latest report, and the bytes of all that count against it.
    devices: BTreeMap<DeviceId, (Hash, usize)>,
}

/// What tells one of a device's reports from another.
pub(super) struct Outline {
    digest: Hash,
    bytes: usize,
}

impl Outline {
    /// The cursors of a device that is being served move all the time, and say nothing of what was lost.
    pub fn of(report: &Report, is_served: bool) -> Self {
        let copies = report.audiences.iter();
        let copies =
            copies.filter(|it| !is_served || it.audience != Audience::Store || it.copy.is_none());
        let heads = copies.map(|it| (it.audience, it.copy.as_ref().map(|copy| copy.head)));
        let cursors = (!is_served).then_some((report.roster, report.data));
        Self {
            digest: digest("report", &(Vec::from_iter(heads), cursors)),
            bytes: encoded_len(report),
        }
    }
}

impl Keeping {
    /// The place of a report that has been believed, if it has news and there is room for it.
    pub fn place(
        &mut self,
        stop: u64,
        device: DeviceId,
        outline: Outline,
        has_returned_changes: bool,
    ) -> Option<ReportPlace> {
        if self.latest.stop != stop {
            *self = Self::default();
            self.latest.stop = stop;
        }
        let (digest, bytes) = self.devices.entry(device).or_default();
        let is_news = *digest != outline.digest && *bytes < MOST_BYTES_A_DEVICE;
        if !(is_news || has_returned_changes) || self.bytes >= MOST_BYTES {
            return None;
        }
        *digest = outline.digest;
        *bytes += if has_returned_changes {
            0
        } else {
            outline.bytes
        };
        self.bytes += outline.bytes;
        self.latest.number += 1;
        Some(self.latest)
    }
}

impl RecoveryDesk {
    /// Whether the store or any circle has yet to resume.
    pub fn needs_reports(&self, state: &LogState) -> bool {
        self.halts.stop_the_store(state) || state.is_any_resuming()
    }

    /// Takes in the reports that other sequencers have had since the latest stop. Those of an earlier
    /// stop, which a backup may hold, say nothing of what devices have now.
    pub fn recall(&mut self, state: &LogState, reports: Vec<KeptReport>, now: Duration) {
        let (stop, known) = (self.halts.stops(), self.keeping.latest);
        for kept in reports {
            if kept.place.stop == stop && kept.place > known {
                let report = Report {
                    choice: None,
                    wants_all: false,
                    ..kept.report
                };
                self.answer(state, (kept.device, kept.mark), report, now);
                self.reports.note_recalled(kept.device, true);
                self.keeping.latest = kept.place;
            }
        }
    }
}
