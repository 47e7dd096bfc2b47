//! Taking a message that changes something on disk to the code for it, inside the open transaction.

use std::iter::Peekable;

use circlestore_protocol::{Audience, Position, message::Mark};

use super::{mode::Mode, parts::Parts};
use crate::{
    Result,
    sync::{
        audiences::circles,
        batch::Batch,
        copies::hidden_circles,
        inbound::messages::{InboundAction, InboundMessage, Verified},
        load::{
            download, kept_blocks, last_verdicts, loader, migrating::HeldMigration, offer, purges,
            shortcuts, tails,
        },
        losses::following,
        outcomes::{listed_writes, own_writes},
        receive::{blocks, own_receipts, rosters, snapshots, welcome},
    },
};

/// What decides where a message goes, and what hears of it afterwards.
pub(super) struct Dispatch<'a> {
    pub mode: &'a mut Mode,
    pub parts: &'a mut Parts,
}

impl Dispatch<'_> {
    /// Applies steps until none is left, or a circle becomes due for a load. That comes before the next block.
    pub fn apply_while_possible(
        &mut self,
        batch: &mut Batch<'_>,
        steps: &mut Peekable<impl Iterator<Item = InboundMessage<Verified>>>,
    ) -> Result<()> {
        // Other circles' pages may make those due too, and they can then share the load.
        while let Some(step) = steps.next_if(|step| {
            !self.parts.loader.has_due_circles()
                || matches!(step.action, InboundAction::History { .. })
        }) {
            self.apply(batch, step)?;
            self.parts.route_within(self.mode, batch)?;
        }
        Ok(())
    }

    fn apply(
        &mut self,
        batch: &mut Batch<'_>,
        InboundMessage { action, entries }: InboundMessage<Verified>,
    ) -> Result<()> {
        // Anything but more of the rosters shows that they are complete.
        let is_of_rosters = matches!(
            action,
            InboundAction::Rosters(_) | InboundAction::Snapshots(_)
        );
        if !is_of_rosters && batch.session.are_rosters_incomplete() && !batch.session.is_over() {
            following::follow_resumes(batch)?;
        }
        if batch.session.is_over() || batch.database.progress().revoked {
            return Ok(());
        }
        match action {
            InboundAction::Block { after, through } => {
                self.read_block(batch, (after, through), &entries)
            }
            InboundAction::Rosters(extras) => rosters::read_rosters(batch, entries, &extras),
            InboundAction::Snapshots(copies) => snapshots::read_snapshots(batch, &copies),
            InboundAction::Welcome(head, retention_s) => {
                welcome::read(batch, head, retention_s, self.mode.is_loading())
            }
            InboundAction::Receipts(receipts) => own_receipts::read(batch, receipts),
            InboundAction::OwnProofs(proofs) => own_receipts::read_proofs(batch, proofs),
            InboundAction::OwnWrites(author, writes) => listed_writes::note(batch, author, &writes),
            InboundAction::OverBudget => {
                own_writes::note_over_budget(batch, self.parts.sender.items_over_budget())
            }
            InboundAction::Offer(offer) => {
                let store_waits = self
                    .mode
                    .loading()
                    .is_some_and(|it| it.last_verdicts.is_waiting());
                match offer.audience == Audience::Store && store_waits {
                    true => Ok(()),
                    false => offer::read_offer(batch, &offer, &entries),
                }
            }
            InboundAction::Shortcut(offer) => self.mode.loading().map_or(Ok(()), |it| {
                shortcuts::read(batch, &mut it.survey, offer.as_deref(), &entries)
            }),
            InboundAction::Chunk(hash, sealed) => download::read_chunk(
                batch,
                &mut self.parts.loader.downloads,
                hash,
                sealed.as_deref(),
            ),
            InboundAction::History {
                circle,
                after,
                through,
                is_continued,
            } => {
                let is_for_a_tally = batch.session.tallying.contains(&circle);
                if !is_continued {
                    batch.session.fetching.remove(&circle);
                    batch.session.tallying.remove(&circle);
                }
                if is_for_a_tally {
                    let failed_at = self.parts.sender.guard_failed_at();
                    return hidden_circles::read_page(
                        batch,
                        circle,
                        (after, through),
                        &entries,
                        failed_at,
                    );
                }
                let read = match self.mode.loading() {
                    Some(it) if it.last_verdicts.waits_for(circle) => tails::extend_last_tail,
                    Some(_) => tails::fill_gap,
                    None => tails::extend_tail,
                };
                read(batch, circle, after, through, entries)
            }
            InboundAction::Trimmed(circle) if batch.session.tallying.remove(&circle) => {
                hidden_circles::note_trimmed(batch, circle)
            }
            // Nobody signs this, so it counts only as the answer to a fetch.
            InboundAction::Trimmed(circle) => match batch.session.fetching.remove(&circle) {
                true => circles::reload_from_checkpoint(batch, circle),
                false => Ok(()),
            },
        }
    }

    /// Decides what becomes of a block's writes. They are passed over, kept on disk, left for a later session, or folded.
    fn read_block(
        &mut self,
        batch: &mut Batch<'_>,
        (after, through): (Position, Mark),
        entries: &[Verified],
    ) -> Result<()> {
        let writes = blocks::check(batch, (after, through), entries)?;
        if self.mode.is_loading() {
            return blocks::pass_over(batch, through.position);
        }
        if batch.sync_state.rereading.is_some() {
            return blocks::keep(batch, through, &writes, entries);
        }
        if last_verdicts::hold_store(batch, through.position)?
            || kept_blocks::hold_block(batch, through.position, &writes)?
            || purges::hold_block_for_purge(batch, self.parts.loader.size_rule, through.position)?
            || !blocks::has_keys_for(batch, through.position, &writes)?
        {
            return Ok(());
        }
        let size_rule = self.parts.loader.size_rule;
        if let Some(held) = HeldMigration::of_block(batch, size_rule, (after, through), entries)? {
            return loader::stage_migration(batch, held);
        }
        kept_blocks::keep_block(batch, through.position, entries)?;
        blocks::fold(batch, (after, through), writes, |batch| {
            self.parts.route_within(self.mode, batch)
        })
    }
}
