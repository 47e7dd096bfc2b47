//! The rules that differ between store formats.
//!
//! A reader takes them from the store's format at the entry's position, so every reader reaches the same verdict and no
//! author can choose the rules that bind her. Only the newest format is written. A rule is false only while a log of
//! an earlier format is replayed.

use crate::StoreFormat;

/// Declares [`Rules`]. Each field is followed by the first format in which it holds.
macro_rules! rules {
    ($($(#[$doc:meta])+ $name:ident: $since:ident,)+) => {
        /// Which rules hold at one position of a store's log.
        ///
        /// ```
        /// use circlestore_protocol::StoreFormat;
        ///
        /// assert!(StoreFormat::NEWEST.rules().writes_name_the_stores_format);
        /// assert!(!StoreFormat::SIX.rules().writes_name_the_stores_format);
        /// ```
        #[derive(Debug, Clone, Copy, PartialEq, Eq)]
        #[non_exhaustive]
        pub struct Rules {
            $($(#[$doc])+ pub $name: bool,)+
        }

        impl StoreFormat {
            /// The rules of this format.
            pub const fn rules(self) -> Rules {
                Rules {
                    $($name: self.0 >= Self::$since.0,)+
                }
            }
        }
    };
}

rules! {
    // Format 6: entries and checkpoints.
    /// Parts and names are padded.
    pads: SIX,
    /// A withdrawn write can say that no other copy of it applies, and a write can tell of a rejection.
    losses_are_final: SIX,

    // Format 6: rosters.
    /// A call for consent covers migrations that erase data in circles.
    consent_covers_migrations: SIX,
    /// Where consent is required, one admin can neither take a circle's last keys nor trust a keeper.
    consent_covers_circles_and_keepers: SIX,
    /// A replacement code can be one that is refused if it would erase a circle.
    has_safe_replacements: SIX,
    /// A user who leaves the store is no keeper if she comes back.
    leaving_ends_keeping: SIX,
    /// A revocation is stale if its author had not seen all the devices that descend from those that it names.
    revocations_see_descendants: SIX,
    /// Whoever may admit to a circle may remove from it, and the end of her wait for a pass is no departure.
    admitters_remove: SIX,
    /// No removal may make its read-only author the circle's manager.
    readers_take_no_circle: SIX,
    /// Only an appointed manager signs a circle's snapshots.
    managers_sign_snapshots: SIX,
    /// A migration names the schema that it follows, and is anchored in the store's roster.
    migrations_are_chained: SIX,

    // Format 6: rows.
    /// Only the inserts of an edit that read no row are merged into a row with their key.
    only_edits_merge: SIX,
    /// A part loses if its own cascade takes a row that it writes.
    cascades_spare_written_rows: SIX,
    /// A row cannot grow beyond a bound, and a large one is brought back by refills.
    rows_are_bounded: SIX,
    /// Of a lost part's changes that name no table or no key, only the first is kept.
    keeps_one_shapeless_change: SIX,
    /// The reference history follows rebuilds, and keys that stop being unique.
    history_follows_migrations: SIX,
    /// A migration is checked for what it links to circles, and for what it does to merge rules and keys.
    checks_continuity: SIX,
    /// A late change loses where it cannot be converted exactly.
    converts_exactly: SIX,

    // Format 7: entries, and what an author could choose.
    /// A write must name the store's own format. Before, it could name any earlier one, and was judged by that.
    writes_name_the_stores_format: SEVEN,
    /// Any user may raise a store to this format. Before, only an admin could.
    any_user_raises: SEVEN,
    /// A change must bear the marks that were optional in format 6, so that its author cannot choose the rules from
    /// before them: those in a migration's salt, and in the first keys of a new circle or of a call for consent.
    marks_are_required: SEVEN,
    /// Changing a cascading reference of a circle's row takes the right to delete that row.
    new_parents_need_the_right_to_delete: SEVEN,
    /// A migration cannot reorder the columns of a table with circles' rows.
    circle_columns_keep_their_order: SEVEN,
    /// A withdrawn write with a part in the store must name its device's other copies' writes only there.
    the_store_speaks_for_a_withdrawal: SEVEN,

    // Rosters.
    /// A store that has lost the end of its log goes on in a new term.
    logs_have_terms: SEVEN,
    /// In a store that is founded in this format, only admins and those whom they name create circles at first.
    creators_start_limited: SEVEN,
    /// In an older store, until an admin has chosen, any other creator of a new circle adds nobody to it.
    unnamed_creators_add_nobody: EIGHT,
    /// A user whose last device is revoked is on hold until the device of one of her paper keys is confirmed.
    paper_keys_need_confirming: SEVEN,
    /// An admin's appointment names her devices and codes. One that had ended by then signs no snapshot.
    appointments_name_devices: SEVEN,
    /// An invite need not have seen its author's previous change, so that many can be sent at once.
    invites_go_together: SEVEN,
    /// A join can close the epochs of its user's circles.
    joins_close_circles: SEVEN,
    /// A circle's roster records where someone who had a place was given another pass.
    later_passes_are_recorded: SEVEN,
    /// A manager can be made a member in one change, without losing the right to write.
    managers_can_be_demoted: EIGHT,
    /// The roster records that a staff directory has listed a user whom none has enrolled.
    listings_are_logged: EIGHT,
    /// The roster records that an invite was listed or revoked, and keeps the key to the name in one that was never used.
    invites_are_marked: NINE,
    /// Someone has her user id from her first invite on: rows can reference it, and a renewed invite keeps it.
    ids_begin_with_the_invite: NINE,

    // Admins.
    /// A store that has never chosen otherwise requires consent as soon as it has two admins.
    consent_is_the_default: SEVEN,
    /// A proposed revocation can suspend its devices at once, and any admin can reinstate them.
    proposals_suspend: SEVEN,
    /// Any user can suspend devices of her own.
    users_suspend_their_own: EIGHT,
    /// A suspension is logged although another device of its user has made the same one.
    each_device_suspends: EIGHT,
    /// A revocation that was proposed also ends what has descended from its devices since.
    consents_take_later_descendants: EIGHT,
    /// A circle's wait for a paper key's confirmation outlasts a later suspension, and a snapshot after her removal.
    holds_outlast_suspensions_and_snapshots: EIGHT,
    /// A removal or a revocation can be taken back until the members who remain have shown that they have the keys.
    departures_await_shown_keys: NINE,
    /// An admin's senior paper key outranks every phone.
    paper_keys_outrank_phones: NINE,

    // Migrations and late writes.
    /// A late part can name changes that a migration's copy lacks, and readers keep those as conflicts too.
    parts_tell_of_missed_copies: NINE,
    /// A late write is converted by its writer. A reader follows only renames, added columns and drops.
    writers_convert_late_writes: SEVEN,
    /// A part of a write may end with further conditions, and say what its conflicts are to keep.
    parts_have_additions: SEVEN,
    /// A column may give up a name that an earlier migration gave to a circle table's column. Only the statements whose
    /// meaning that changes are refused.
    columns_give_up_shared_names: SEVEN,
    /// A migration is read for just what each statement draws on and where that goes, and generated columns are followed.
    /// Late writes and erasures go by that. It must also leave no rule behind with a former name, and its `ALTER TABLE`s
    /// count against no later migration.
    reads_migrations_closely: EIGHT,
    /// A migration can state the rows that it was computed from, and loses if they have changed.
    migrations_state_their_reads: EIGHT,

    // Deletes and undos.
    /// The reference history keeps no deleted row, and the parents that a circle's conflicts list are in no digest.
    history_keeps_no_rows: NINE,
    /// When an undo brings rows back in the store, each circle gets back what their delete had set aside or nulled.
    circles_follow_undos: NINE,
    /// Only an admin may delete a store row that cascades into circles' protected rows, unless the schema accepts that.
    protected_rows_guard_their_parents: NINE,
    /// A migration that nulls a reference supersedes an earlier delete's record of it, as a write does.
    migrations_supersede: NINE,
    /// A table can have `keep: N days by COLUMN`, and a part can retire its older rows to an archive.
    rows_retire: NINE,
    /// The fold files deleted rows, and an undo names them.
    deleted_rows_are_state: SEVEN,
    /// The store's summary also lists the tables with an audience column in which its part inserts or updates.
    summaries_list_claims: EIGHT,
    /// A restore can leave some conflicts out, which are then filed again under its own position.
    restores_carry_conflicts_over: EIGHT,
    /// Any writer of a circle may set again a reference that a delete in the store has nulled in an append-only row.
    anyone_relinks_appended_rows: EIGHT,
    /// A cleared reference is filed only if its write deletes a row. Before, updating the keys of very many rows counted too.
    only_deletes_cut_references: EIGHT,
    /// A part says which keys it passes to other rows. The fold checks their children, and files the rows that make way.
    key_updates_carry_identity: EIGHT,
    /// The fold notes each key that passes to another row, and a part reaches that row only if its author had seen it.
    keys_have_holders: EIGHT,
    /// A row that is moved out of the store is not kept as the deleted parent of circles' rows.
    moves_leave_no_parents: EIGHT,
    /// A part that builds on a lost write is kept as `DependsOnLostWrite`, whatever else it has lost for.
    conflicts_tell_of_lost_predecessors: EIGHT,
    /// A write supersedes a nulled reference by setting it, even to the value that it has.
    setting_supersedes: EIGHT,
    /// It does not if one of its deletes finds no row in the parent's table. Before, an update that found none counted too.
    only_repeated_deletes_spare_references: NINE,
    /// The rows that a write's deletes in the store reach in a circle do not count against its part there.
    store_deletes_cost_no_reach: EIGHT,
    /// A part can say that it restores voided rows, which the fold then marks, or that its deletes must not miss silently.
    parts_tell_of_lost_writes: EIGHT,
    /// Each row has an identity, and a change or a reference reaches only the row whose identity it names. Keys get no more holders.
    rows_have_identities: NINE,
    /// A part can accept, dismiss or retry a write that has been handed over, which then applies only once.
    writes_settle_handovers: NINE,
}

impl Rules {
    /// Those by which everything is written.
    pub const NEWEST: Self = StoreFormat::NEWEST.rules();
}
