//! The guides' shell examples do what they say, and so do the longer ones in `scenes/`.

use crate::rig::{Guide, Ran, Site, circlestore};

fn follow(guide: &'static str) {
    let (site, guide) = (Site::new(), Guide(guide));
    let relay = site.relay();
    guide.follow(&site.store(&relay.url, &guide.schema()));
}

#[test]
fn the_guide_to_permissions_is_true() {
    follow(include_str!("../../../../docs/guide/permissions.md"));
}

#[test]
fn the_guide_to_moving_an_existing_app_is_true() {
    follow(include_str!("../../../../docs/guide/existing-apps.md"));
}

#[test]
fn the_guide_to_recovery_is_true() {
    follow(include_str!("../../../../docs/guide/recovery.md"));
}

#[test]
fn the_guide_to_a_staff_directory_is_true() {
    follow(include_str!("../../../../docs/guide/directory.md"));
}

#[test]
fn the_guide_to_files_is_true() {
    follow(include_str!("../../../../docs/guide/files.md"));
}

#[test]
fn the_guide_to_handovers_is_true() {
    follow(include_str!("../../../../docs/guide/handovers.md"));
}

#[test]
fn the_guide_to_conflicts_is_true() {
    follow(include_str!("../../../../docs/guide/conflicts.md"));
}

#[test]
fn the_guide_to_undoing_a_delete_is_true() {
    follow(include_str!("../../../../docs/guide/undoing.md"));
}

#[test]
fn the_guide_to_retiring_rows_is_true() {
    follow(include_str!("../../../../docs/guide/retiring.md"));
}

#[test]
fn the_guide_to_moving_rows_is_true() {
    follow(include_str!("../../../../docs/guide/moving-rows.md"));
}

#[test]
fn the_guide_to_merge_rules_is_true() {
    follow(include_str!("../../../../docs/guide/merge-rules.md"));
}

#[test]
fn the_guide_to_migrations_is_true() {
    follow(include_str!("../../../../docs/guide/migrations.md"));
}

#[test]
fn the_guide_to_live_queries_is_true() {
    follow(include_str!("../../../../docs/guide/live-queries.md"));
}

#[test]
fn the_guide_to_encryption_is_true() {
    follow(include_str!("../../../../docs/guide/encryption.md"));
}

#[test]
fn the_guide_to_local_tables_and_search_is_true() {
    follow(include_str!("../../../../docs/guide/local-tables.md"));
}

#[test]
fn the_guide_to_audits_is_true() {
    follow(include_str!("../../../../docs/guide/audits.md"));
}

#[test]
fn the_further_examples_of_permissions_are_true() {
    follow(include_str!("../scenes/permissions.md"));
}

#[test]
fn the_further_examples_of_existing_apps_are_true() {
    follow(include_str!("../scenes/existing-apps.md"));
}

#[test]
fn the_further_examples_of_recovery_are_true() {
    follow(include_str!("../scenes/recovery.md"));
}

#[test]
fn the_further_examples_of_directory_are_true() {
    follow(include_str!("../scenes/directory.md"));
}

#[test]
fn the_further_examples_of_conflicts_are_true() {
    follow(include_str!("../scenes/conflicts.md"));
}

#[test]
fn the_further_examples_of_undoing_are_true() {
    follow(include_str!("../scenes/undoing.md"));
}

#[test]
fn the_further_examples_of_moving_rows_are_true() {
    follow(include_str!("../scenes/moving-rows.md"));
}

#[test]
fn the_further_examples_of_merge_rules_are_true() {
    follow(include_str!("../scenes/merge-rules.md"));
}

#[test]
fn the_further_examples_of_migrations_are_true() {
    follow(include_str!("../scenes/migrations.md"));
}

#[test]
fn the_further_examples_of_audits_are_true() {
    follow(include_str!("../scenes/audits.md"));
}

#[test]
fn the_guide_to_a_restore_from_an_old_backup_is_true() {
    let guide = Guide(include_str!("../../../../docs/operating/restoring.md"));
    let site = Site::new();
    let mut relay = site.relay();
    let ada = site.store(&relay.url, &guide.schema());
    guide.follow_around(&ada, "--data relay", |folder| {
        relay.kill();
        relay.data = folder.join("restored");
        let mut restore = circlestore(&["restore", "--json", "monday", "--data", "restored"]);
        Ran::of(restore.current_dir(folder)).ok();
        relay.start();
    });
}
