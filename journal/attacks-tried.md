# Attacks tried

[The security model](../docs/internals/security.md) says what holds today.

Each attack was run against real devices and a real relay. All but the last table list the attacks that worked and have been fixed, by attacker. The column
"now" says what happens today, and each test fails without its fix. The tests are in
[`crates/circlestore/tests/attacks`](../crates/circlestore/tests/attacks), unless another crate is named in brackets.
[The journal](attacks.md) says how the fixes were chosen, and [its page on fuzzing](fuzzing.md) what was fuzzed.

## By an admin outside the circle, or a keeper

| attack that worked | now | test |
| --- | --- | --- |
| a migration's trigger copies a circle into the store, or into her own circle | refused | `a_migrations_trigger_cannot_copy_a_circles_rows_into_the_store`, `…_into_the_admins_own_circle` |
| one trigger writes every guess, and another reads the circle and skips the wrong ones with `RAISE(IGNORE)` | refused | `a_migrations_trigger_cannot_copy_a_circles_rows_by_skipping_anothers_writes` |
| a trigger fails or not by what a circle holds; a default counts the app's changes | refused | `however_a_new_trigger_learns_of_a_circle_and_however_it_tells_it_is_refused`, `a_default_cannot_count_what_the_app_did_to_circles` (rows) |
| a rename or a dropped filter changes what an older trigger publishes | refused | `what_an_older_trigger_does_with_circles_rows_cannot_be_changed` (rows) |
| a name that apps use comes to show a circle, or gains a CHECK | refused | `a_name_that_apps_read_cannot_come_to_show_a_circle`, `a_name_that_apps_write_circles_values_to_cannot_gain_a_rule_or_another_meaning` (rows) |
| a migration's statement copies, counts or joins circles' rows, or moves one column's values to another | refused | `no_statement_takes_circles_values_elsewhere_or_goes_by_another_row` (rows) |
| a rebuild reorders columns under an older trigger, changes a generated column's formula, or adds `ON CONFLICT IGNORE` | refused | `a_rebuild_cannot_reorder_columns_…`, `a_rebuild_cannot_change_the_formula_…`, `a_rebuild_cannot_have_members_statements_skip_or_replace_rows` (rows) |
| marks every note as shared, or sets some aside, so that an older trigger publishes them or counts the rest | refused | `a_migration_cannot_change_the_values_by_which_…`, `a_migration_cannot_choose_which_rows_an_older_trigger_counts_for_the_store` (rows) |
| a computed column takes over a name in an older trigger; a trigger is made again with `"PRIVATE"` for `"private"` | refused | `a_column_that_is_filled_from_others_cannot_capture_…`, `a_trigger_that_is_made_again_cannot_change_…` (rows) |
| a trigger joins the table of an FTS index's keys; a store table takes that index's name | refused | `a_new_trigger_cannot_count_a_circles_rows_in_the_librarys_own_tables`, `what_an_app_writes_to_an_index_…` (rows) |
| a migration's statement sees a dropped column's default, a device's own rowids or random ones, and readers differ | all agree; refused | `a_migrations_insert_gives_a_dropped_column_no_default`, `a_devices_own_rowids_do_not_show_through_a_copy_and_cannot_be_set` (rows) |
| a backfill joins a table with itself twenty times, or a CHECK doubles a value again and again | `TooCostly` | `a_migration_that_would_never_end_loses_and_the_store_goes_on`, and those in `costs.rs` (rows) |
| a backfill meets values just over a limit on lengths, which SQLite enforces only when it must allocate, and readers differ | all agree | `no_verdict_depends_on_a_devices_pages_or_on_the_memory_that_it_has_spare` (rows) |
| adds a column named `private`, so that an older trigger's `"private"` is no longer a string | refused | `a_new_column_cannot_capture_a_string_in_double_quotes_in_an_older_trigger` (rows) |
| marks every note as shared, so that an older trigger copies them to her own circle | refused | `a_migration_cannot_steer_an_older_trigger_that_copies_from_one_circle_to_another` (rows) |
| adds a column that captures an alias in an app's statement | the statement fails | `a_name_that_meant_an_alias_is_refused_…` (rows) |
| with a relay, reads how many rows met her condition from a checkpoint's size | padded | `neither_a_backfill_nor_a_constraint_shows_a_few_secrets_…` (rows) |
| a rebuild that no device can run stops every reader of the table | refused | `a_conversion_that_no_device_could_run_is_refused_before_it_meets_a_row` (rows) |
| uses a replacement code and removes its user from the circle, so that a plain add lets her in | `KeysChanged` | `an_admin_who_also_removes_the_user_is_not_let_in_by_an_add_that_puts_her_back` |
| signs a second migration for a circle table, with a trigger that copies it, and puts it in a checkpoint for a member's new phone, or for any device after a reset | the checkpoint is refused | `an_admin_cannot_read_a_circle_by_a_checkpoint_with_a_second_migration_…` |
| voids a circle table's migration by a reset, so that its rows fill a later table that has her trigger | the reset is refused | `an_admin_cannot_give_up_a_circle_tables_migration_…` |
| with a relay, shows a member's new phone a custodian | `RelayTampered` | `a_founder_and_a_relay_cannot_show_a_members_new_phone_a_custodian` |
| a migration that only some builds of SQLite accept splits the readers | refused by all | `accepted-migrations.test.js` (TypeScript SDK) |
| a trigger deletes a circle's rows | refused | `a_migrations_trigger_cannot_delete_a_circles_rows` |
| a store table, or a plain column, takes a name that apps write circles' rows to | refused | `a_migration_cannot_put_the_store_behind_a_name_that_apps_write_circles_rows_to` |
| a view of a circle is replaced, a circle's column is renamed into another's place, or a `NATURAL` join comes to compare one | refused | `what_a_name_shows_of_circles_cannot_be_changed`, `a_circles_column_cannot_be_renamed_into_the_place_of_another`, `a_natural_join_with_circles_rows_is_refused_…` (rows) |
| adds or drops a column, so that an unqualified name in an app's subquery means another table's | the statement fails | `an_unqualified_name_is_refused_once_a_migration_has_moved_it_to_or_from_a_circles_table` (rows) |
| the only keeper publishes false rows, and waits for the log to be trimmed | no vouch, so the log stays | `an_admin_replays_the_log_rather_than_take_a_lone_keepers_word`, `a_phone_that_has_taken_a_lone_keepers_word_is_no_second_user_…`, `the_store_is_trimmed_only_with_a_vouch_…` (relay) |
| a keeper puts in a checkpoint's schema a trigger that copies a new device's circles | refused | `a_keeper_cannot_give_a_new_device_a_trigger_that_copies_its_circles`, `…_a_device_a_trigger_on_a_table_that_a_migration_made` |
| with a relay, says in a snapshot that she has used another admin's invite, or that its user has come back with her keys | not in the circle | `another_admin_and_a_relay_cannot_claim_to_have_used_an_invite_…`, `…_take_an_invited_persons_place_…` (protocol) |
| uses a new user's invite herself, and hands over a link | `WrongKindOfCode` | `an_admin_who_has_used_an_invite_herself_cannot_pass_a_link_off_as_it` |

## By a relay

| attack that worked | now | test |
| --- | --- | --- |
| has a write signed twice, and logs both | `RelayTampered` | `a_write_to_the_store_that_is_logged_under_two_numbers_applies_once`, and two like it |
| lies to three copies of a device, and logs one write under two of its ids | `RelayTampered` | `readers_refuse_under_the_old_id_a_write_that_has_applied_under_the_new`, and the reverse |
| hides that a copied device's write is saved, and has it sent again under a new number | sent withdrawn | `a_relay_that_hides_a_copys_write_cannot_have_it_sent_again_under_the_new_id` |
| drops a write, or names a false position for one that lost, and its author loads past it and shows `applied` | `RelayTampered`; `lost` | `a_dropped_write_does_not_pass_for_applied_with_an_author_who_loads_past_it`, `a_lost_write_does_not_pass_for_applied_by_a_false_position` |
| drops a write, and logs another copy's in its place, or the author's next one without a receipt | `NoVerdict` | `a_dropped_write_does_not_pass_for_applied_if_another_copys_is_logged_in_its_place`, `a_dropped_write_does_not_pass_for_applied_if_the_next_one_is_logged_without_a_receipt` |
| names a far position for one write, after which its author never checks that her writes are in a checkpoint | `RelayTampered` | `a_false_position_for_one_write_does_not_let_a_later_one_be_dropped` |
| skips positions between a lost insert and its author's edit, which then lands on the winner's row | the edit loses | `no_number_of_skipped_positions_lets_an_edit_outlive_its_lost_claim`, `a_relay_cannot_skip_to_positions_that_a_reader_could_not_tell_apart`, `an_edit_that_a_relay_holds_back_until_its_lost_claim_is_forgotten_still_loses` |
| names a false position for a write whose loss has been forgotten, and its author shows `applied` | `NoVerdict` | `a_false_position_does_not_pass_a_forgotten_loss_off_as_applied` |
| tells a writer that the log is far ahead, so that her guard never fails and her spanning write applies in part | `RelayTampered` | `a_writer_who_is_told_of_skipped_positions_makes_a_guard_that_still_fails` |
| tells a manager the same, so that her add undoes a removal that she has not seen | `Superseded` | `a_manager_who_is_told_of_skipped_positions_does_not_undo_a_removal_that_she_has_not_seen` |
| shows readers different parts that a member signed for one circle, and their chains still agree | `RelayTampered` | `readers_notice_that_a_relay_has_shown_them_different_parts_of_one_write_to_their_circle` |
| puts a stolen device's revocation before an add or a new circle that has a wrap for it, so that no epoch closes | `RelayTampered` | `a_relay_cannot_move_an_add_behind_the_revocation_of_a_device_that_it_has_a_wrap_for`, `…_a_new_circle_…` |
| offers a checkpoint older than the device's reference history, which then never syncs again | given up | `a_checkpoint_older_than_a_devices_reference_history_does_not_stop_it_for_good` |
| passes a device's greeting on to another relay, and uses the session | refused | `a_greeting_that_was_meant_for_another_relay_is_refused_and_one_through_a_proxy_is_not`, `a_relay_that_has_been_told_its_names_believes_no_header` (cli) |

## Through a restore

| attack | outcome | test |
| --- | --- | --- |
| a member claims to have read further, to stop the store | `Unproven`, and writes go on | `only_a_genuine_stamp_stops_a_relay_that_was_copied_back` (relay) |
| a manager returns a change that was never logged | it does not come back | `a_change_that_was_never_logged_does_not_come_back` (relay) |
| an admin who was stood down in the lost part resumes the store | `NotPermitted`, once a device has returned that change | `an_admin_who_was_revoked_in_the_lost_part_cannot_resume_the_store` (relay) |
| she does so with a relay's help, or by a replacement code for another admin | devices that had read the change do not follow | `an_admin_who_was_stood_down_cannot_take_a_device_back_…` |
| the founder goes back to when she was alone, and names a custodian | devices do not follow | `a_founder_cannot_go_back_to_when_she_was_alone_…` |
| an admin goes back, and creates a circle table again with a trigger that copies it | devices that knew the table send no write | `an_admin_cannot_go_back_and_create_a_circle_table_again_…` |
| a plain member offers her own rows as a circle's | the circle waits for a manager or an admin | `one_plain_members_copy_counts_only_once_…` (relay) |
| a source that is no keeper goes on publishing checkpoints | `NotPermitted` | `an_admin_may_name_a_source_that_is_no_keeper_for_one_checkpoint` (relay) |

## By a thief

| attack that worked | now | test |
| --- | --- | --- |
| takes the seed from a purged folder, and fetches its keys and its circles' history again | erased; refused | `a_revoked_device_erases_its_seed_from_its_files_and_still_knows_who_it_was` (cli), `a_copy_of_a_revoked_devices_seed_gets_no_wrap_write_chunk_or_audit` |
| gives back the hash that the relay told her, and is sent the circles' rosters | refused | `a_seed_alone_gets_no_circles_roster_by_a_mark_that_its_holder_can_learn` |
| spends the user's budgets and rates, so that her revocation of the stolen device waits | it passes them | `a_revocation_of_a_stolen_device_passes_all_that_its_thief_has_held_up`, `a_stolen_device_cannot_spend_what_its_revocation_needs` (relay) |

## By any member

| attack that worked | now | test |
| --- | --- | --- |
| repeats one wrap until its recipient's greeting fits in no message, for good | refused | `a_member_cannot_bury_a_device_under_copies_of_one_wrap`, `a_change_that_names_someone_twice_is_refused_before_it_costs_anything` |
| keeps asking for keys, so that no outbox moves and nobody can revoke her | they take turns | `a_member_who_keeps_asking_for_keys_can_be_revoked` |
| keeps ending epochs, so that her removal waits behind a write for ever | it goes first | `a_member_who_keeps_opening_epochs_can_be_revoked_from_behind_a_write`, and three like it |
| makes codes until no opening fits in a message | `TooManyDevices` | `one_user_cannot_have_so_many_codes_that_no_epoch_can_be_opened` |
| gives a write to an admins' table the id of an admin's lost write, which restores both | only the first is restored | `restoring_a_write_does_not_restore_another_that_took_its_id` |
| signs a row with another's id, or changes a guarded row by REPLACE, an upsert, a trigger, a cascade, a move or a retry | `NotPermitted` | `only_its_author_changes_a_row_and_nobody_signs_as_another`, and the others in `write_rules.rs` (rows) |
| deletes a guarded row's parent in the store, and dismisses the conflict | `NotPermitted` | `a_delete_in_the_store_sets_a_guarded_row_aside_and_anyone_restores_it_as_its_authors` (rows) |
| sends a gigabyte of back links, after which the admin's rosters fit in no row | 8 links; a daily budget; rosters in rows | `an_opening_has_few_back_links_…` (protocol), `a_users_roster_budget_covers_all_her_devices_…` (relay) |
| logs 300,000 revocations of nobody, which every newcomer verifies | refused | `a_change_that_changes_nothing_is_refused` (protocol) |
| repeats a small opening that takes milliseconds to refuse, and stalls every save | refused at once; slowed | `a_user_whose_entries_keep_being_refused_is_read_slowly_…` (relay) |
| saves up links, and cancels one after another, so that the store's epoch stays closed | an hourly budget | `a_member_who_has_saved_up_links_closes_the_stores_epoch_only_so_often_in_an_hour` (relay) |
| deletes and restores thousands of rows by tiny writes | padded, so her budget holds her back, by name | `a_member_who_deletes_and_restores_many_rows_by_tiny_writes_is_held_back_by_name` |
| repeats a delete that cascades to thousands of rows and then loses | cut short after three | `a_device_whose_large_cascades_keep_losing_may_reach_only_few_rows` (rows) |
| stalls in large messages, and holds up those of every store on the relay | 4 for each user | `a_user_who_stalls_in_large_messages_does_not_hold_up_another` (relay) |

## By a circle's member, through checkpoints

| attack that worked | now | test |
| --- | --- | --- |
| publishes a true digest with no chunks, in a full checkpoint or in 65 delta checkpoints: newcomers load for ever | refused; passed over | `a_full_checkpoint_with_no_runs_does_not_keep_a_newcomer_loading_for_ever`, `more_empty_deltas_than_a_loader_can_refuse_do_not_keep_it_loading_for_ever` |
| logs a true manifest and then a false one for the same pin, which no witness compared: newcomers get false rows | refused; not vouched for | `a_true_manifest_does_not_cover_for_a_false_one_of_the_same_pin` |
| publishes a false full checkpoint while no witness is online, or while she has removed them all | replayed instead | `a_false_full_checkpoint_reaches_no_newcomer_although_no_witness_has_seen_it`, `a_manager_who_publishes_while_she_is_alone_gives_nobody_false_rows` |
| calls a true checkpoint false, so that all who loaded it drop their rows | no entry does that | `a_member_who_keeps_asking_for_full_checkpoints_costs_loaders_nothing_and_a_publisher_one_full_checkpoint` |
| makes a row that no checkpoint can carry, which fails every publisher's sync | only checkpoints stop | none, since only format 5 could write such a row |
| passes on a schedule from the future, so that its loaders never publish | bounded | `a_false_schedule_stops_neither_its_loaders_sync_nor_its_checkpoints` |

## Attacks that did not work

These were looked for and not found.

| who | attack that fails | test |
| --- | --- | --- |
| a removed member, an outsider, an admin outside | fetching, auditing or being sent a circle's writes | `an_outsider_an_admin_or_an_ex_member_fetches_nothing`, `a_circle_is_audited_by_its_members_and_its_roster_by_admins_too` (relay) |
| a removed member | getting a later key, or one that she asked for before | `a_removed_member_gets_no_later_key_until_it_rejoins_and_then_gets_all`, `a_key_is_not_wrapped_again_for_someone_removed_since_asking` (protocol) |
| an admin outside | adding herself | `only_a_manager_adds_and_an_admin_removes_but_cannot_get_in` (protocol) |
| a member | changing an admins' table, or slipping a merge rule | `only_admins_change_their_tables_even_through_delete_actions`, `a_writer_that_leaves_out_what_it_read_does_not_escape_the_rule` (rows) |
| | learning a row from a move that does not happen | `a_withdrawn_move_carries_no_row` (rows) |
| | a chunk that unpacks without end; a row that drives a terminal | `a_bomb_is_refused_before_it_is_unpacked` (rows), `a_row_cannot_drive_its_readers_terminal`, `a_row_that_a_live_querys_error_quotes_cannot_drive_the_terminal` (cli) |
| | naming a chunk twice, so that a loader has dropped it | `a_full_checkpoint_that_names_a_chunk_twice_does_not_keep_a_newcomer_loading_for_ever` |
| an admin outside | using a replacement code herself, before an add or after a confirmation | `an_admin_who_uses_a_replacement_code_herself_is_let_in_by_no_add`, and two like it |
| | opening the wraps of an invite that a circle is waiting for | `an_outside_admins_invite_is_wrapped_no_circles_key_…` |
| | using that invite herself | `an_admin_who_uses_the_invite_of_a_person_in_a_circle_does_not_get_in` (protocol) |
| | using an invite again after a restore | `an_admin_who_uses_an_invite_again_after_a_restore_…` |
| | naming or replacing a custodian later | `a_custodian_can_be_named_only_before_anyone_else_is_invited_…` (protocol) |
| one of several admins | getting round the others' consent | `one_admin_cannot_get_rid_of_another_by_any_route`, `a_replacement_code_never_becomes_a_second_admins_vote` (protocol) |
| an admin and a relay | adding a device to a user in the store's snapshot; using a member's invite again | `an_admin_and_a_relay_cannot_add_a_device_to_a_user`, `an_admin_and_a_relay_who_use_a_members_invite_again_are_not_in_her_circle` (protocol) |
| | signing a circle's snapshot from outside, after a replacement code, or with an invite and no pass | `an_admin_outside_and_a_relay_cannot_sign_a_circles_snapshot`, and two like it (protocol) |
| a former manager or admin, and a relay | signing a snapshot for a device that saw her go | `someone_whose_removal_a_device_has_seen_cannot_sign_for_it_again` (protocol) |
| a relay | leaving out a vouch, or passing off another manifest's or the publisher's own | `a_loader_checks_the_vouch_itself` |
| an app's SQL | leaving the sandbox | `statements_that_reach_outside_the_apps_tables_are_refused` (rows) |
| a stranger | replaying a greeting, using a code twice or late, holding up devices' large messages | `a_hello_needs_a_known_store_known_keys_and_this_very_challenge`, `a_code_works_once_and_its_wraps_are_then_deleted`, `a_code_expires_by_the_relays_clock`, `strangers_who_stall_in_large_messages_do_not_hold_up_a_devices` (relay) |
| a thief | reading an encrypted folder | `an_encrypted_folder_shows_no_row_outbox_item_or_schema_even_while_it_is_open` (cli) |

Links between relays were only read: off a loopback address they need the cluster's certificate on both sides, and whoever
has one is believed like a relay.
