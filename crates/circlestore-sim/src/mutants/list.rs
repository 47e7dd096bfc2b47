//! The rules, and how to drop each from the source. Layout in the source does not matter, but its
//! words do: when a rule is reworded, reword its edit here.

use super::{Mutant, SourceEdit};
use crate::Promise::{Agreement, Detection, Liveness, Order, Outcome, Saved, Secrecy, Soundness};

const fn edit(file: &'static str, from: &'static str, to: &'static str) -> SourceEdit {
    SourceEdit { file, from, to }
}

const ACTIONS: &str = "circlestore-rows/src/schema/check/actions.rs";
const ADMISSION: &str = "circlestore-relay/src/sequencer/admission.rs";
const NUMBERING: &str = "circlestore-relay/src/sequencer/numbering.rs";
const CIRCLE: &str = "circlestore-protocol/src/roster/circle/mod.rs";
const COMPOSE: &str = "circlestore-protocol/src/compose.rs";
const IDENTITY: &str = "circlestore/src/storage/identity.rs";
const CIPHER: &str = "circlestore-pages/src/format/cipher.rs";
const EPOCHS: &str = "circlestore-protocol/src/roster/epochs.rs";
const FOOTPRINT: &str = "circlestore-rows/src/fold/footprint.rs";
const LANES: &str = "circlestore/src/storage/lanes.rs";
const LATE: &str = "circlestore-rows/src/fold/late.rs";
const LATE_WRITES: &str = "circlestore-rows/src/capture/late_writes.rs";
const REWRITING: &str = "circlestore-rows/src/fold/rewriting.rs";
const OUTBOUND: &str = "circlestore/src/sync/send/outbound.rs";
const PERMISSION: &str = "circlestore-rows/src/fold/permission.rs";
const READS: &str = "circlestore-rows/src/fold/reads.rs";
const REFERENCES: &str = "circlestore-rows/src/fold/references.rs";
const SNAPSHOT: &str = "circlestore-protocol/src/roster/snapshot/mod.rs";
const ROSTER_PLAN: &str = "circlestore-relay/src/session/roster_plan.rs";
const STORE: &str = "circlestore-protocol/src/roster/store/decide.rs";

/// Five rules of the fold and five of the keys, without which the design itself fails, then
/// mistakes in building it.
#[rustfmt::skip]
pub const MUTANTS: &[Mutant] = &[
    Mutant { name: "restrict-into-the-store", breaks: Agreement, edits: &[
        edit(ACTIONS, "match (link.action, origin) {",
            "match (link.action, origin) { (RefAct::Restrict, _) if link.reference.kind != ReferenceKind::SameAudience => {}"),
    ]},
    Mutant { name: "restrict-below-a-crossing-cascade", breaks: Agreement, edits: &[
        edit(ACTIONS, "match (link.action, origin) {",
            "match (link.action, origin) { (RefAct::Restrict, _) if link.reference.kind == ReferenceKind::SameAudience => {}"),
    ]},
    Mutant { name: "abandoned-migrations-apply", breaks: Agreement, edits: &[
        edit("circlestore-rows/src/rows/migration.rs", "true => Err(too_costly()),", "true => Ok(Ok(())),"),
    ]},
    Mutant { name: "anyone-creates-circles-in-a-new-store", breaks: Outcome, edits: &[
        edit("circlestore-protocol/src/roster/store/enact.rs", ".creators_start_limited {", ".creators_start_limited && false {"),
    ]},
    Mutant { name: "the-end-of-a-hold-shows-earlier-states", breaks: Secrecy, edits: &[
        edit("circlestore/src/sync/receive/on_hold.rs", "rereading::begin(batch)",
            "rereading::rewind_cursors(batch)?; Ok(batch.database.rows_mut().purge_all()?)"),
    ]},
    Mutant { name: "a-feed-misses-what-is-loaded", breaks: Agreement, edits: &[
        edit("circlestore-rows/src/state/feed/recorder.rs", "it.set_stale(audience, true)", "it.is_stale(audience).map(drop)"),
    ]},
    Mutant { name: "a-change-reaches-any-row-of-its-key", breaks: Agreement, edits: &[
        edit("circlestore-rows/src/fold/identities.rs", "if named.born.is_none() && !naming.predates_identities {", "if !naming.predates_identities {"),
    ]},
    Mutant { name: "a-reference-reaches-any-row-of-its-key", breaks: Agreement, edits: &[
        edit("circlestore-rows/src/fold/identities.rs", "if naming.following_their_rows.contains(value)", "if true || naming.following_their_rows.contains(value)"),
    ]},
    Mutant { name: "no-row-returns-with-its-parent", breaks: Agreement, edits: &[
        edit("circlestore-rows/src/fold/returning.rs", "?.circles_follow_undos", "?.circles_follow_undos || true"),
    ]},
    Mutant { name: "every-add-is-needless", breaks: Saved, edits: &[
        edit(CIRCLE, "let has_role = match role {", "let has_role = true || match role {"),
    ]},
    Mutant { name: "no-guards", breaks: Order, edits: &[
        edit(COMPOSE, "guard.tagged(key))", "guard.tagged(key)).filter(|_| false)"),
    ]},
    Mutant { name: "guards-name-no-keys", breaks: Order, edits: &[
        edit("circlestore-rows/src/capture/guard.rs", "|value| is_minted(draft, value))", "|value| is_minted(draft, value) || true)"),
    ]},
    Mutant { name: "store-guards-always-hold", breaks: Order, edits: &[
        edit("circlestore-protocol/src/chain.rs", "require(!fails,", "require(!fails || true,"),
    ]},
    Mutant { name: "summaries-are-believed", breaks: Outcome, edits: &[
        edit("circlestore/src/sync/state/mod.rs", "true_summary.tagged(key) != *summary", "true_summary.tagged(key) != *summary && false"),
    ]},
    Mutant { name: "a-moved-write-names-no-other-copy", breaks: Liveness, edits: &[
        edit("circlestore/src/sync/send/plan/shared_writes.rs", "OtherCopies::to_name(hashes).or(", "OtherCopies::to_name(hashes).filter(|_| false).or("),
    ]},
    Mutant { name: "a-shortcut-skips-writes-and-loads-nothing", breaks: Detection, edits: &[
        edit("circlestore/src/sync/load/shortcuts.rs", "batch.sync_state.transfers.insert(offer.audience, shortcut);", "drop(shortcut);"),
    ]},
    Mutant { name: "any-reference-may-go-early", breaks: Order, edits: &[
        edit("circlestore-rows/src/capture/guard.rs", "!present.contains(&parent)", "!present.contains(&parent) && false"),
    ]},
    Mutant { name: "early-writes-need-no-rows", breaks: Agreement, edits: &[
        edit("circlestore-rows/src/fold/merge.rs", "None) if self.needs_rows", "None) if self.needs_rows && false"),
    ]},
    Mutant { name: "inserts-are-never-merged", breaks: Agreement, edits: &[
        edit("circlestore-rows/src/fold/reads.rs", "Ok(table.merges_inserts", "Ok(false && table.merges_inserts"),
    ]},
    Mutant { name: "all-devices-have-one-number", breaks: Outcome, edits: &[
        edit("circlestore/src/sync/replica/directory.rs", "(me.span.from, me.ordinal as u16)", "(me.span.from, 0)"),
    ]},
    Mutant { name: "a-returned-parent-keeps-its-children", breaks: Order, edits: &[
        edit("circlestore-rows/src/capture/actions.rs", "if !history.deleted_by_app &&", "if history.changed_by_action || !history.deleted_by_app &&"),
    ]},
    Mutant { name: "an-index-keeps-stale-entries", breaks: Agreement, edits: &[
        edit("circlestore-rows/src/local/search.rs", "if hash(&it) == indexed)", "if true || hash(&it) == indexed)"),
    ]},
    Mutant { name: "late-writes-are-not-converted", breaks: Agreement, edits: &[
        edit(LATE_WRITES, "*change = converted.change;", ""),
    ]},
    Mutant { name: "readers-take-unconverted-writes", breaks: Agreement, edits: &[
        edit(LATE, "match is_late {", "match is_late && false {"),
    ]},
    Mutant { name: "relays-take-unconverted-writes", breaks: Outcome, edits: &[
        edit(ADMISSION, "folded.is_some_and(|it| it < migration)", "folded.is_some_and(|_| false)"),
    ]},
    Mutant { name: "converted-writes-expect-nothing", breaks: Agreement, edits: &[
        edit(LATE_WRITES, "index, converted.expected)", "index, Read::new())"),
    ]},
    Mutant { name: "late-writes-meet-migrations-together", breaks: Outcome, edits: &[
        edit("circlestore/src/storage/late_writes.rs", "if database.outbox.items()", "if database.overlay.met_by.is_none() && database.outbox.items()"),
    ]},
    Mutant { name: "late-writes-pass-joins", breaks: Agreement, edits: &[
        edit("circlestore-rows/src/state/converting/mod.rs", "others.spoiled.extend(", "Touched::new().extend("),
    ]},
    Mutant { name: "retries-write-whole-rows", breaks: Agreement, edits: &[
        edit("circlestore-rows/src/capture/draft.rs", "&deleted, (rekeyed, &arrivals.replaced))", "&deleted, (&Rekeyed::default(), &arrivals.replaced))"),
    ]},
    Mutant { name: "spanning-writes-pass-migrations", breaks: Order, edits: &[
        edit("circlestore/src/sync/send/plan/parts.rs", "(draft, &mut guards, |it|", "(draft, &mut guards.clone(), |it|"),
    ]},
    Mutant { name: "a-row-that-breaks-a-new-rule-is-dropped", breaks: Agreement, edits: &[
        edit(REWRITING, "failure.map_or(Ok(()), |loss| self.keep(table, (&old, &new), loss))?;", ""),
    ]},
    Mutant { name: "children-outlive-a-row-that-is-set-aside", breaks: Agreement, edits: &[
        edit(REWRITING, "rewriting.settle_references()?;", ""),
    ]},
    Mutant { name: "a-late-circle-misses-a-rebuild", breaks: Agreement, edits: &[
        edit("circlestore-rows/src/fold/lagging.rs", "self.follow_migration(circle, migration, true)?;", "self.erase(circle.into(), migration)?;"),
    ]},
    Mutant { name: "no-orphan-rule", breaks: Agreement, edits: &[
        edit(REFERENCES, "OnDelete::Cascade if orphan_rule", "OnDelete::Cascade if false"),
    ]},
    Mutant { name: "joiner-checks-against-todays-store", breaks: Agreement, edits: &[
        edit(REFERENCES, "next.transpose()?.flatten()", "next.transpose()?.flatten().filter(|_| false)"),
    ]},
    Mutant { name: "no-epoch-fence", breaks: Secrecy, edits: &[
        edit("circlestore-protocol/src/roster/mod.rs", "self.open_epoch(part.audience, position) == Some(part.epoch)", "true"),
    ]},
    Mutant { name: "wraps-not-checked", breaks: Saved, edits: &[
        edit("circlestore-protocol/src/roster/wraps.rs", "require(required.eq(", "require(true || required.eq("),
        edit(EPOCHS, "require(opening.recipients ==", "require(true || opening.recipients =="),
    ]},
    Mutant { name: "revoked-device-leaves-the-epoch-open", breaks: Secrecy, edits: &[
        edit(CIRCLE, "store.last_loss > opened", "false"),
    ]},
    Mutant { name: "no-back-chain", breaks: Saved, edits: &[
        edit(COMPOSE, ".take(limits::BACK_LINKS);", ".take(0);"),
        edit(COMPOSE, ".len() > 1);", ".len() > 1 && false);"),
    ]},
    Mutant { name: "one-who-leaves-mints-the-next-key", breaks: Secrecy, edits: &[
        edit(EPOCHS, "self.role(user, audience, position).ok_or(Rejection::AccessLost)?",
            "self.role(user, audience, position).unwrap_or(Role::Member)"),
    ]},

    Mutant { name: "removal-leaves-the-epoch-open", breaks: Secrecy, edits: &[
        edit(CIRCLE, "period.until = Some(position); self.record.epochs.close(position);", "period.until = Some(position);"),
    ]},
    Mutant { name: "retry-by-number", breaks: Saved, edits: &[
        edit(NUMBERING, "state.receipt(entry.author, entry.stamp.id)",
            "state.last(entry.author).filter(|last| last.stamp.number == entry.stamp.number)
                 .map(|mut last| { last.stamp = entry.stamp; last })"),
    ]},
    Mutant { name: "pipeline-passes-a-refusal", breaks: Order, edits: &[
        edit("circlestore-protocol/src/replay.rs", "entry.stamp == last.followed_by(entry.stamp.id)", "entry.stamp.number > last.number"),
    ]},
    Mutant { name: "acknowledge-before-durable", breaks: Saved, edits: &[
        edit("circlestore-relay/src/sequencer/local.rs", "group.answers.push((queued.answer, answer));",
            "let _ = queued.answer.send(answer.clone()); group.answers.push((oneshot::channel().0, answer));"),
    ]},
    Mutant { name: "an-append-that-overtook-counts-as-saved", breaks: Saved, edits: &[
        edit("circlestore-relay/src/sequencer/local.rs", "if is_conflict && overlapped {",
            "let outcome = if is_conflict && overlapped { Ok(()) } else { outcome }; if false {"),
    ]},
    Mutant { name: "local-commit-not-synced", breaks: Saved, edits: &[
        edit("circlestore/src/storage/mod.rs", "\"FULL\"", "\"NORMAL\""),
    ]},
    Mutant { name: "a-removal-waits-for-its-turn", breaks: Order, edits: &[
        edit(LANES, "if is_urgent(intent, owner) =>", "if is_urgent(intent, owner) && false =>"),
    ]},
    Mutant { name: "a-lane-waits-for-no-other", breaks: Order, edits: &[
        edit(LANES, "&& earlier <= self.after)", "&& earlier <= self.after && false)"),
    ]},
    Mutant { name: "a-removal-cancels-no-add", breaks: Secrecy, edits: &[
        edit("circlestore/src/storage/cancelled_adds.rs", "(self.named.contains(user) ||", "(self.named.contains(user) && false ||"),
    ]},
    Mutant { name: "a-guard-passes-every-missed-write", breaks: Outcome, edits: &[
        edit("circlestore/src/sync/send/plan/writes.rs", "!may_be_beaten }", "!may_be_beaten || true }"),
    ]},
    Mutant { name: "no-withdrawal", breaks: Order, edits: &[
        edit("circlestore/src/sync/send/plan/writes.rs", "if !planner.is_known_to_hold(item) { return (is_level && first)", "if false { return (is_level && first)"),
    ]},
    Mutant { name: "footprints-lack-parents", breaks: Agreement, edits: &[
        edit(FOOTPRINT, "self.note(Subject::Parent(value), Mode::Read);", "let _ = value;"),
    ]},
    Mutant { name: "footprints-lack-rows", breaks: Agreement, edits: &[
        edit(FOOTPRINT, "self.note(Subject::Row(primary_key), Mode::Change);", "self.note(Subject::Row(primary_key), Mode::Read);"),
    ]},
    Mutant { name: "dependencies-not-named", breaks: Agreement, edits: &[
        edit("circlestore/src/storage/outbox.rs", "dependencies.fill(draft);", "let _ = dependencies;"),
    ]},
    Mutant { name: "forgotten-losses-spare-dependents", breaks: Agreement, edits: &[
        edit("circlestore-rows/src/fold/mod.rs", "if forgotten.length > seen", "if forgotten.length > seen && false"),
    ]},
    Mutant { name: "losses-forgotten-by-position", breaks: Agreement, edits: &[
        edit("circlestore-rows/src/fold/mod.rs", "forgotten.position.next()..=before",
            "if self.position == LATEST { Position::START } else { Position(before.0.saturating_sub(1 << 30)) }..=before"),
    ]},
    Mutant { name: "hidden-rows-deleted-silently", breaks: Agreement, edits: &[
        edit(REFERENCES, "if removed == Removed::SetAside", "if false"),
    ]},
    Mutant { name: "any-member-may-add", breaks: Outcome, edits: &[
        edit(CIRCLE, "role_since(decided_at)? == Role::Manager", "role_since(decided_at)? != Role::ReadOnly"),
    ]},
    Mutant { name: "relays-word-hides-rows", breaks: Secrecy, edits: &[
        edit("circlestore/src/sync/syncer/hearing.rs", "(CloseReason::Revoked, _) if replica.sync_state.revoked => {}",
            "(CloseReason::Revoked, _) => replica.transact(crate::sync::audiences::rereading::replay_store)?,"),
    ]},
    Mutant { name: "revoked-device-keeps-its-seed", breaks: Secrecy, edits: &[
        edit("circlestore/src/sync/revocation/kept_keys.rs", "traces::erase_seed(batch.database, batch.identity.keys())", "Ok(())"),
    ]},
    Mutant { name: "revoked-device-is-served-as-any", breaks: Secrecy, edits: &[
        edit("circlestore-relay/src/session/greeting.rs", "if is_revoked {", "if is_revoked && false {"),
    ]},
    Mutant { name: "codes-expire-by-the-phones-clock", breaks: Outcome, edits: &[
        edit(OUTBOUND, "replica.clock.unix_ms(basis.now_ms)", "replica.device.0.entropy.unix_ms()"),
    ]},
    Mutant { name: "codes-are-cancelled-by-the-phones-clock", breaks: Outcome, edits: &[
        edit("circlestore/src/sync/send/unasked.rs", "replica.clock.unix_ms(basis.now_ms)", "replica.device.0.entropy.unix_ms()"),
    ]},
    Mutant { name: "heads-not-checked", breaks: Detection, edits: &[
        edit("circlestore-protocol/src/chain.rs", "self.check_seen(part.seen)?;", ""),
    ]},

    Mutant { name: "first-is-later", breaks: Agreement, edits: &[
        edit(READS, "table.columns[id].merge.insists_on_version()", "table.columns[id].generated"),
    ]},
    Mutant { name: "undone-writes-leave-their-versions", breaks: Agreement, edits: &[
        edit("circlestore-rows/src/fold/undo.rs", "effect.revisions.iter().rev()", "effect.revisions.iter().take(0)"),
    ]},
    Mutant { name: "sums-overwrite", breaks: Agreement, edits: &[
        edit("circlestore-rows/src/merge_rule.rs", "Self::Sum if *brief(stored) == *read", "Self::Sum if *brief(stored) == *read || true"),
    ]},
    Mutant { name: "merge-rules-need-no-guard", breaks: Order, edits: &[
        edit("circlestore-rows/src/capture/guard.rs", "|| part.terms.strict", ""),
        edit("circlestore-rows/src/capture/guard.rs", "|| column.merge.can_lose()", ""),
    ]},
    Mutant { name: "store-delete-beats-a-guard", breaks: Outcome, edits: &[
        edit(READS, "self.fold.orphan_rule && self.audience != Audience::Store", "false"),
    ]},
    Mutant { name: "restores-apply-twice", breaks: Agreement, edits: &[
        edit("circlestore-rows/src/fold/mod.rs", "!self.tables.has_conflicts_at(audience, position)?", "false"),
    ]},
    Mutant { name: "half-a-write-is-restored", breaks: Order, edits: &[
        edit("circlestore-rows/src/capture/restore.rs", "conflict.parts > audiences.len()", "conflict.parts == 0"),
    ]},
    Mutant { name: "named-rows-stay-away", breaks: Agreement, edits: &[
        edit("circlestore-rows/src/fold/restored.rs", "redo.map(|it| identified(it.change))", "redo.filter(|_| false).map(|it| identified(it.change))"),
    ]},
    Mutant { name: "the-last-member-may-go", breaks: Outcome, edits: &[
        edit("circlestore-protocol/src/roster/last_member.rs", "if leaving.is_empty()", "if leaving.is_empty() || remaining.is_empty()"),
    ]},
    Mutant { name: "authors-can-be-forged", breaks: Agreement, edits: &[
        edit(PERMISSION, "self.rules(table).author == Some(id) &&", "false && self.rules(table).author == Some(id) &&"),
    ]},
    Mutant { name: "append-only-rows-can-be-updated", breaks: Agreement, edits: &[
        edit(PERMISSION, "if self.rules(table).append {", "if false {"),
    ]},
    Mutant { name: "anyone-chooses-a-guarded-rows-parent", breaks: Agreement, edits: &[
        edit("circlestore-rows/src/fold/mod.rs", "merge.permit_new_parents()?;", ""),
    ]},
    Mutant { name: "an-upsert-is-no-update", breaks: Agreement, edits: &[
        edit(PERMISSION, "if stored == merged {", "if true {"),
    ]},
    Mutant { name: "anyone-discards-a-guarded-row", breaks: Agreement, edits: &[
        edit(PERMISSION, "self.permit_discarding(&redo.change)?;", ""),
    ]},
    Mutant { name: "a-returned-row-needs-its-author", breaks: Outcome, edits: &[
        edit(PERMISSION, "if source == Source::KeptRow", "if false"),
    ]},
    Mutant { name: "strangers-can-be-referenced", breaks: Agreement, edits: &[
        edit(PERMISSION, "store.knew_of(user, position)", "true"),
    ]},
    Mutant { name: "managers-are-judged-as-of-now", breaks: Agreement, edits: &[
        edit(PERMISSION, "circle.into(), at)", "circle.into(), Rosters::NOW)"),
    ]},
    Mutant { name: "an-undo-forgets-nulled-references", breaks: Outcome, edits: &[
        edit("circlestore-rows/src/fold/filing.rs", "|_| has_cut)", "|_| has_cut && false)"),
    ]},
    Mutant { name: "an-undo-sets-cleared-references", breaks: Outcome, edits: &[
        edit("circlestore-rows/src/fold/filing.rs", "cleared_by(tables, &merged.edits,", "cleared_by(tables, &[],"),
    ]},
    Mutant { name: "a-key-update-is-filed-as-a-delete", breaks: Outcome, edits: &[
        edit("circlestore-rows/src/fold/filing.rs", "!self.new_keys.is_empty() &&", "false &&"),
    ]},
    Mutant { name: "an-undo-uses-nothing-up", breaks: Agreement, edits: &[
        edit("circlestore-rows/src/state/deletions/mod.rs", "self.replace(&record, &record.emptied(Kind::Spent))?;", "drop(record);"),
    ]},
    Mutant { name: "anyone-undoes-as-the-deleter", breaks: Agreement, edits: &[
        edit("circlestore-rows/src/fold/undone.rs", "record.origin.author == self.writer.user {", "record.origin.author != self.writer.user {"),
    ]},
    Mutant { name: "delta-checkpoints-forget-nothing", breaks: Soundness, edits: &[
        edit("circlestore-rows/src/state/deletions/carrying.rs", "return self.forget_as_loaded(record.kept_from);", "return self.forget_as_loaded(position);"),
    ]},
    Mutant { name: "a-delta-has-only-a-rows-last-changed-columns", breaks: Soundness, edits: &[
        edit("circlestore-rows/src/checkpoint/export.rs", "keys.entry(key).or_insert(columns).add(columns);", "keys.insert(key, columns);"),
    ]},
    Mutant { name: "a-load-drops-the-births-of-records", breaks: Soundness, edits: &[
        edit("circlestore-rows/src/checkpoint/import.rs", "births.set_aside(rows)?;", ""),
    ]},
    Mutant { name: "a-load-adds-no-index-entries", breaks: Soundness, edits: &[
        edit("circlestore-rows/src/checkpoint/indexes.rs", "[(false, &edit.old), (true, &edit.new)]", "[(false, &edit.old)]"),
    ]},
    Mutant { name: "delete-actions-need-no-admin", breaks: Agreement, edits: &[
        edit(REFERENCES, "self.permit_delete(table, Some(&row))?;", ""),
        edit(REFERENCES, "self.permit_nulling()?;", ""),
    ]},

    Mutant { name: "an-invite-gets-its-circles-keys-from-any-maker", breaks: Secrecy, edits: &[
        edit("circlestore-protocol/src/roster/wraps.rs", "self.store.maker_of(code).is_some_and(is_member)", "true"),
    ]},
    Mutant { name: "new-keys-stay-in-their-circles", breaks: Secrecy, edits: &[
        edit("circlestore-protocol/src/roster/user.rs", "self.span_at(period.from.max(self.first_joined()))", "self.span_at(period.from.max(self.span.from))"),
    ]},
    Mutant { name: "a-queued-add-trusts-new-keys", breaks: Secrecy, edits: &[
        edit("circlestore/src/sync/send/plan/causes.rs", "me, item.made_at)", "me, item.made_at.max(Rosters::NOW))"),
    ]},
    Mutant { name: "confirming-reopens-the-old-epoch", breaks: Secrecy, edits: &[
        edit(CIRCLE, "if opened.is_some_and(", "if false && opened.is_some_and("),
    ]},
    Mutant { name: "a-second-admin-leaves-consent-off", breaks: Saved, edits: &[
        edit("circlestore-protocol/src/roster/store/enact.rs", "self.current_admins().nth(1)", "self.current_admins().nth(2)"),
    ]},
    Mutant { name: "a-suspended-device-gets-new-keys", breaks: Secrecy, edits: &[
        edit("circlestore-protocol/src/roster/wraps.rs", ".filter(|(id, _)| !self.store.is_suspended(*id, position))", ""),
        edit("circlestore-protocol/src/roster/holds.rs", "suspended.count()", "0 * suspended.count()"),
    ]},
    Mutant { name: "a-read-only-admin-inherits-by-revoking", breaks: Outcome, edits: &[
        edit("circlestore-protocol/src/roster/taking_circles.rs", "circle.is_read_only(", "false && circle.is_read_only("),
    ]},
    Mutant { name: "one-admin-suspends-all-the-others", breaks: Liveness, edits: &[
        edit("circlestore-protocol/src/roster/store/suspension.rs", "others.len() > 1", "others.len() > 9"),
    ]},
    Mutant { name: "one-admin-suspends-a-senior-paper-key", breaks: Liveness, edits: &[
        edit("circlestore-protocol/src/roster/store/suspension.rs", "named.retain(|it| !self.is_early_paper_key(*it));", ""),
    ]},
    Mutant { name: "trimming-waits-for-a-suspended-admin", breaks: Liveness, edits: &[
        edit("circlestore-protocol/src/roster/vouching.rs", "!self.store.was_shut_out(user, pin, until)", "(true || self.store.was_shut_out(user, pin, until))"),
    ]},
    Mutant { name: "an-admin-consents-to-herself", breaks: Outcome, edits: &[
        edit("circlestore-protocol/src/roster/consent.rs", "same.find(|it| it.user != admin)", "same.next()"),
    ]},
    Mutant { name: "standing-another-down-needs-no-consent", breaks: Outcome, edits: &[
        edit(STORE, "} => *user != admin,", "} => *user != admin && !self.is_admin(*user),"),
    ]},
    Mutant { name: "a-former-admin-is-an-admin", breaks: Outcome, edits: &[
        edit(STORE, "require(self.is_admin(user), Rejection::NotPermitted)", "require(self.was_ever_admin(user), Rejection::NotPermitted)"),
    ]},
    Mutant { name: "a-paper-key-needs-no-confirmation", breaks: Secrecy, edits: &[
        edit("circlestore-protocol/src/roster/holds.rs", "if !self.rules().paper_keys_need_confirming {", "if self.rules().paper_keys_need_confirming {"),
    ]},
    Mutant { name: "a-paper-key-ends-with-its-maker", breaks: Outcome, edits: &[
        edit("circlestore-protocol/src/roster/store/revocation.rs", "|| !code.is_lasting() &&", "||"),
    ]},
    Mutant { name: "the-custodian-adds-to-any-circle", breaks: Outcome, edits: &[
        edit(CIRCLE, "&& self.members(store, position).eq([actor])", ""),
    ]},
    Mutant { name: "a-closed-circle-takes-writes", breaks: Outcome, edits: &[
        edit("circlestore-protocol/src/roster/mod.rs", "circle.is_some_and(|circle| circle.is_closed(position))", "circle.is_some() && false"),
        edit("circlestore/src/sync/send/plan/causes.rs", "circle.closed_since(since)", "false"),
    ]},

    Mutant { name: "keys-encrypt-nothing", breaks: Secrecy, edits: &[
        edit(CIPHER, "output.extend_from_slice(tag.as_ref());", "let _ = cipher.aes.seal_in_place_separate_tag((&nonce).into(), Aad::empty(), &mut output[start..]); output.extend_from_slice(tag.as_ref());"),
        edit(CIPHER, "let (nonce, data) = (nonce(salt, offset), purpose.associated_data());", "let (nonce, data) = (nonce(salt, offset), purpose.associated_data()); let _ = self.aes.seal_in_place_separate_tag((&nonce).into(), Aad::empty(), sealed.split_last_chunk_mut::<TAG_SIZE>()?.0);"),
    ]},
    Mutant { name: "purge-ends-with-no-merge", breaks: Secrecy, edits: &[
        edit("circlestore/src/storage/traces.rs", "else if database.is_append_only()", "else if false"),
    ]},
    Mutant { name: "merge-leaves-the-old-header", breaks: Secrecy, edits: &[
        edit("circlestore-pages/src/merge.rs", "self.source.log.erase_header()?;", ""),
    ]},
    Mutant { name: "purge-leaves-the-wal", breaks: Secrecy, edits: &[
        edit("circlestore/src/storage/traces.rs", "&& checkpoint(database, \"TRUNCATE\")?", ""),
    ]},
    Mutant { name: "purge-rewrites-no-table", breaks: Secrecy, edits: &[
        edit("circlestore/src/storage/traces.rs", "table => database.rows.scrub(table)?", "_ => {}"),
    ]},
    Mutant { name: "purge-leaves-the-old-file", breaks: Secrecy, edits: &[
        edit("circlestore/src/storage/staging.rs", ".filter(|it| !kept.contains(it))", ".filter(|it| it > kept.end())"),
    ]},
    Mutant { name: "short-load-is-switched-in-unfinished", breaks: Agreement, edits: &[
        edit("circlestore/src/sync/load/loader.rs", "Ok(Step::More) => {}", "Ok(Step::More) => break,"),
    ]},
    Mutant { name: "switch-leaves-the-queue-behind", breaks: Saved, edits: &[
        edit("circlestore-rows/src/local/edits.rs", "table.copy_rows(from, connection, edited_keys(from, name)?)?;", "if name != \"circlestore__queue\" { table.copy_rows(from, connection, edited_keys(from, name)?)?; }"),
    ]},
    Mutant { name: "purge-leaves-the-outbox", breaks: Secrecy, edits: &[
        edit("circlestore/src/storage/traces.rs", "forget_own_content(database, device, audience)?;", ""),
    ]},
    Mutant { name: "drops-only-hide", breaks: Secrecy, edits: &[
        edit("circlestore-rows/src/fold/erasure.rs", "(new.as_ref() != Some(row)).then(", "false.then("),
    ]},
    Mutant { name: "export-has-dropped-columns", breaks: Secrecy, edits: &[
        edit("circlestore-rows/src/capture/plain_copy.rs", "WHERE name NOT GLOB 'circlestore__*'\"", "\""),
    ]},
    Mutant { name: "log-hides-losses", breaks: Agreement, edits: &[
        edit("circlestore/src/sync/audit/mod.rs", "entry.first_id(), position)?", "entry.first_id(), position)?.and(None)"),
    ]},

    Mutant { name: "write-sequences-need-not-rise", breaks: Order, edits: &[
        edit(NUMBERING, "SequenceNumbers::admit(last, last_write, entry)", "SequenceNumbers::admit(last, last_write.filter(|_| false), entry)"),
        edit("circlestore/src/sync/copies/noticing.rs", "if identity::is_by_another_copy(batch.database, &proof)?", "if false"),
    ]},
    Mutant { name: "a-copy-resends-what-another-took", breaks: Order, edits: &[
        edit("circlestore/src/sync/outcomes/verdicts.rs", "if is_final {", "if is_final && false {"),
        edit("circlestore/src/sync/outcomes/in_doubt.rs", "if !others.moved().iter().any(may_hold_it) {", "if true || others.moved().iter().any(may_hold_it) {"),
    ]},
    Mutant { name: "a-copy-gives-up-its-new-writes", breaks: Outcome, edits: &[
        edit(IDENTITY, "(!is_moved || is_unaccounted(database, item))", "(!is_moved || true)"),
    ]},
    Mutant { name: "a-copy-rejects-what-another-logged", breaks: Outcome, edits: &[
        edit("circlestore/src/sync/outcomes/in_doubt.rs", "identity::is_unaccounted(database, item) || copies.any(may_hold_it)", "false && copies.any(may_hold_it)"),
    ]},
    Mutant { name: "a-copy-ends-with-its-old-id", breaks: Secrecy, edits: &[
        edit("circlestore/src/sync/revocation/ending.rs", "if batch.sync_state.has_enrolled_successor(batch.database) {", "if false {"),
    ]},
    Mutant { name: "a-block-runs-into-a-removal", breaks: Saved, edits: &[
        edit("circlestore-relay/src/fanout/page.rs", "removals.min().map(", "removals.take(0).min().map("),
    ]},

    Mutant { name: "trimming-takes-the-manifests-too", breaks: Saved, edits: &[
        edit("circlestore-relay/src/trimming/sweep.rs", "&& !trim_points.stands_on(audience, position)", ""),
    ]},
    Mutant { name: "load-takes-own-writes-as-applied", breaks: Outcome, edits: &[
        edit("circlestore/src/sync/outcomes/verdicts.rs", "audiences.iter().map(|it| it.0);", "audiences.iter().map(|it| it.0).take(0);"),
    ]},
    Mutant { name: "a-user-seconds-her-own-full_checkpoint", breaks: Saved, edits: &[
        edit("circlestore-relay/src/trimming/trim_basis.rs", "full_checkpoint.user != second.user", "full_checkpoint.position != second.position"),
    ]},
    Mutant { name: "a-witness-vouches-without-comparing", breaks: Detection, edits: &[
        edit("circlestore/src/sync/writes/witness.rs", "own.is_none_or(|own| own == SealedManifest::claim(contents.digest, &contents.chain))",
            "own.is_none_or(|_| contents.rows < u64::MAX)"),
    ]},
    Mutant { name: "relays-trim-on-a-lone-keepers-word", breaks: Saved, edits: &[
        edit("circlestore-relay/src/trimming/trim_basis.rs", "rosters.could_be_vouched(", "rosters.needs_vouch("),
    ]},
    Mutant { name: "admins-take-a-lone-keepers-word", breaks: Soundness, edits: &[
        edit("circlestore-protocol/src/roster/vouching.rs", "Audience::Store => self.could_vouch_for_store(",
            "Audience::Store => false && self.could_vouch_for_store("),
    ]},
    Mutant { name: "a-loader-vouches-for-unvouched-rows", breaks: Detection, edits: &[
        edit("circlestore/src/sync/publish/vouching.rs", "believed_user(database)?.is_some()", "believed_user(database)?.is_some() && false"),
    ]},
    Mutant { name: "no-checkpoint-needs-a-vouch", breaks: Soundness, edits: &[
        edit("circlestore-protocol/src/roster/vouching.rs", "circle.all_periods().any(is_another_member)",
            "circle.all_periods().take(0).any(is_another_member)"),
    ]},
    Mutant { name: "one-key-for-all-chunks", breaks: Secrecy, edits: &[
        edit("circlestore/src/sync/publish/publisher.rs", "AudienceKey::generate(&mut context.device.random())",
            "AudienceKey::from_slice(&[7; 32]).unwrap()"),
    ]},
    Mutant { name: "a-snapshots-roster-is-believed", breaks: Detection, edits: &[
        edit(SNAPSHOT, "stated.hash() == snapshot.roster", "stated.hash() == snapshot.roster || true"),
    ]},
    Mutant { name: "any-member-signs-a-snapshot", breaks: Outcome, edits: &[
        edit(SNAPSHOT, "matches!(role, Some(Role::Admin | Role::Manager))", "matches!(role, Some(Role::Admin | Role::Manager | Role::Member))"),
    ]},
    Mutant { name: "a-line-of-signers-is-believed", breaks: Detection, edits: &[
        edit("circlestore-protocol/src/roster/snapshot/line.rs", "|| was_invited", "|| was_invited || true"),
    ]},
    Mutant { name: "a-snapshot-forgets-untrimmed-writes", breaks: Saved, edits: &[
        edit("circlestore-relay/src/state/roster_snapshots.rs", "before_writes.min(trim_points.trimmed(Audience::Store))", "before_writes.max(Rosters::NOW).min(trim_points.trimmed(Audience::Store))"),
    ]},
    Mutant { name: "a-device-that-a-circle-needs-is-forgotten", breaks: Soundness, edits: &[
        edit("circlestore-protocol/src/roster/snapshot/archive.rs", "is_needed_by(circle, principal.span)", "is_needed_by(circle, principal.span) && false"),
    ]},
    Mutant { name: "a-forgotten-member-is-not-told", breaks: Detection, edits: &[
        edit(ROSTER_PLAN, "if has_forgotten_her {", "if has_forgotten_her && false {"),
    ]},
    Mutant { name: "an-admin-enters-a-circle-without-its-history", breaks: Detection, edits: &[
        edit(ROSTER_PLAN, "|| has_just_entered)", "|| has_just_entered && false)"),
    ]},
    Mutant { name: "a-live-devices-first-wraps-are-trimmed", breaks: Saved, edits: &[
        edit("circlestore-relay/src/trimming/rosters.rs", "!holder.span.until.is_some_and(has_ended_for_good)", "!holder.span.until.is_some_and(has_ended_for_good) && false"),
    ]},
    Mutant { name: "a-cache-is-believed", breaks: Detection, edits: &[
        edit("circlestore/src/sync/connection/chunk_cache.rs", "Chunk::of(body).hash == hash", "Chunk::of(body).hash == hash || true"),
    ]},
    Mutant { name: "a-hidden-key-is-the-same-on-every-device", breaks: Outcome, edits: &[
        edit("circlestore-rows/src/schema/parse/table.rs", r#"format!("{}({})", new_keys::FUNCTION, draft.table.id.0)"#,
            r#"format!("{}({}) >> 24", new_keys::FUNCTION, draft.table.id.0)"#),
    ]},
    Mutant { name: "an-index-without-a-copy-keeps-old-entries", breaks: Agreement, edits: &[
        edit("circlestore-rows/src/local/external_content.rs", "(&self.delete, indexed)", "(&self.delete, &None)"),
    ]},
    Mutant { name: "a-key-update-deletes-the-children-that-it-leaves", breaks: Order, edits: &[
        edit("circlestore-rows/src/capture/recorder.rs", "children_left?;", "drop(children_left);"),
    ]},
    Mutant { name: "the-outbox-does-not-wait-for-imported-rows", breaks: Order, edits: &[
        edit(OUTBOUND, "match replica.session.owes_first_rows() {", "match replica.session.owes_first_rows() && false {"),
    ]},
    Mutant { name: "an-imported-store-is-replayed", breaks: Detection, edits: &[
        edit("circlestore-relay/src/checkpoints/offer.rs", "[first_pin,", "[first_pin.min(Position::START),"),
        edit("circlestore/src/sync/writes/folding.rs", "is_some_and(|it| it.has_rows)", "is_some_and(|it| it.has_rows && false)"),
    ]},
    Mutant { name: "a-restored-relay-takes-writes-at-once", breaks: Secrecy, edits: &[
        edit("circlestore-relay/src/transfer/mod.rs", "if ending == Ending::Stopped {", "if ending == Ending::Stopped && false {"),
    ]},
    Mutant { name: "histories-are-compared-by-position", breaks: Saved, edits: &[
        edit("circlestore-protocol/src/recovery.rs", "filter_map(|it| it.0.get(common))", "filter_map(|it| it.0.get(common).filter(|_| false))"),
    ]},
    Mutant { name: "an-add-outlives-a-resume", breaks: Secrecy, edits: &[
        edit("circlestore-protocol/src/roster/resumes.rs", "it.position <= decided_at", "it.position <= decided_at || true"),
    ]},
    Mutant { name: "no-lost-write-is-sent-again", breaks: Saved, edits: &[
        edit("circlestore/src/sync/outcomes/own_parts.rs", "return Ok(Part::Missing);", "return Ok([Part::Present, Part::Missing][0]);"),
    ]},
    Mutant { name: "every-write-in-question-is-sent-again", breaks: Liveness, edits: &[
        edit("circlestore/src/sync/outcomes/own_parts.rs", ".write < number", ".write < number || true"),
    ]},
    Mutant { name: "a-write-in-question-keeps-its-verdict", breaks: Outcome, edits: &[
        edit("circlestore/src/storage/questioned.rs", "SET in_question = TRUE", "SET in_question = 0"),
    ]},
    Mutant { name: "the-last-parts-speak-for-the-whole-write", breaks: Outcome, edits: &[
        edit("circlestore/src/storage/questioned.rs", "=> (state, Some(OutboxItem::INCOMPLETE)),", "=> (state, error),"),
    ]},
    Mutant { name: "a-copy-that-has-lost-is-erased", breaks: Saved, edits: &[
        edit("circlestore/src/sync/losses/lists.rs", "if authors.is_empty() {", "if authors.is_empty() || true {"),
    ]},
    Mutant { name: "a-circle-is-carried-over-whatever-it-rests-on", breaks: Order, edits: &[
        edit("circlestore/src/sync/losses/carrying.rs", ".chain.last() <= cut {", ".chain.last() <= cut || true {"),
    ]},
    Mutant { name: "a-copy-with-half-a-write-is-a-source", breaks: Order, edits: &[
        edit("circlestore/src/sync/losses/carrying.rs", "Ok(has_half_a_write ||", "Ok(has_half_a_write && false ||"),
    ]},
    Mutant { name: "a-device-that-has-read-further-stops-no-relay", breaks: Liveness, edits: &[
        edit("circlestore-relay/src/sequencer/recovery/standing.rs", "&& (!has_resumed_since || has_a_later_resume)", "&& false"),
    ]},
    Mutant { name: "a-lost-removal-raises-no-doubt", breaks: Secrecy, edits: &[
        edit("circlestore/src/sync/losses/doubts.rs", ".filter(|it| it.raise_doubt(rosters))", ".filter(|it| it.raise_doubt(rosters) && false)"),
    ]},
    Mutant { name: "anyones-confirmation-ends-a-doubt", breaks: Secrecy, edits: &[
        edit("circlestore/src/sync/losses/doubts.rs", ".any(is_trusted)", ".any(|it| is_trusted(it) || true)"),
    ]},
    Mutant { name: "an-invite-needs-no-pass", breaks: Secrecy, edits: &[
        edit("circlestore-protocol/src/roster/passes.rs", "maker.is_some_and(|maker| self.has_member(store, maker, position))", "maker.is_some()"),
    ]},
    Mutant { name: "a-reader-keeps-the-padding", breaks: Agreement, edits: &[
        edit("circlestore-protocol/src/entry.rs", "self.write()?.format.unpad(opened)", "Some(opened)"),
    ]},
    Mutant { name: "a-dismissed-items-number-is-used-again", breaks: Order, edits: &[
        edit("circlestore/src/storage/outbox.rs", "database.put(LAST_SEQ, &database.outbox.last_seq)?;", ""),
    ]},
    Mutant { name: "no-receipt-may-be-forgotten", breaks: Detection, edits: &[
        edit("circlestore/src/sync/outcomes/own_writes.rs", "!may_be_forgotten.contains(&at)", "!may_be_forgotten.contains(&at) || true"),
    ]},
    Mutant { name: "purge-leaves-files", breaks: Secrecy, edits: &[
        edit("circlestore/src/storage/file_store/purging.rs", "} else if audience == Audience::Store {", "} else if audience != Audience::Store {"),
    ]},
    Mutant { name: "a-rejected-write-claims-its-files", breaks: Secrecy, edits: &[
        edit("circlestore/src/storage/file_store/mentions.rs", "_ => false,", "_ => true,"),
    ]},
    Mutant { name: "a-move-claims-no-file", breaks: Saved, edits: &[
        edit("circlestore/src/storage/file_store/mentions.rs", ".chain(&draft.spelled_out) {", ".filter(|_| !task.copies_rows()) {"),
    ]},
    Mutant { name: "a-last-copy-is-evicted", breaks: Saved, edits: &[
        edit("circlestore/src/storage/file_store/cache.rs", "if is(database, slot, &must_stay())? {", "if is(database, slot, \"FALSE\")? {"),
    ]},
    Mutant { name: "lost-files-stay-lost", breaks: Saved, edits: &[
        edit("circlestore/src/sync/files/checking.rs", "const SAMPLES: usize = 3;", "const SAMPLES: usize = 0;"),
    ]},
];
