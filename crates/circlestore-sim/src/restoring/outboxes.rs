//! What authors' outboxes say while a recovery is under way.

use circlestore::{Audience, ItemState};

use super::Story;
use crate::violation::{Checked, ensure};

impl Story {
    /// A device that has followed the store's resume calls no lost write applied while one of its circles is closed.
    pub fn check_outbox(&self, player: usize) -> Checked {
        let (history, device) = (&self.chronicle.history, self.stage.device(player));
        // After a second loss, a position no longer tells which history a device is in.
        let resume = history.rosters.latest_resume(Audience::Store);
        let Some(resume) = resume.filter(|_| self.losses.len() == 1) else {
            return Ok(());
        };
        if device.status()?.position < resume.position {
            return Ok(());
        }
        for (number, write) in self.writes.iter().enumerate() {
            let is_closed = |it: &Audience| history.rosters.awaits_resume(*it);
            if write.player == player && write.audiences.iter().any(is_closed) {
                let state = device.outbox_item(write.id)?.map(|it| it.state);
                ensure!(
                    state != Some(ItemState::Applied) || history.has(write.id),
                    Outcome,
                    "r{player} shows write {number} as applied, which the log has lost"
                );
            }
        }
        Ok(())
    }
}
