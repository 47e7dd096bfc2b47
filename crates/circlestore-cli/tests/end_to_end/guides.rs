//! The guides' shell examples do what they say.

use std::{path::Path, process::Command};

use crate::rig::{LARKSPUR, Ran, Site, assert_agree};

fn blocks<'g>(guide: &'g str, language: &str) -> impl Iterator<Item = &'g str> {
    guide
        .split("```")
        .skip(1)
        .step_by(2)
        .filter_map(move |block| block.strip_prefix(language)?.strip_prefix('\n'))
}

/// A line that ends in `# → text` must print that text. It may fail, and any other line must succeed.
fn checked(line: &str) -> String {
    match line.split_once("# → ") {
        Some((command, text)) => {
            format!(r#"said=$({command} 2>&1 || true); grep -qF -- '{text}' <<< "$said""#)
        }
        None => line.to_owned(),
    }
}

/// Every guide starts with the admin Ada and with Ben in the circle `$team`, and Cleo outside it. The schema is
/// Larkspur's, with the guide's `sql` blocks added.
fn follow(guide: &str) {
    let site = Site::new();
    let relay = site.relay();
    let ada = site.store(&relay.url, &[LARKSPUR].into_iter().chain(blocks(guide, "sql")).collect::<String>());
    let (ben, cleo) = (ada.invite("ben"), ada.invite("cleo"));
    let team = ada.circle("team", &["ben"]);
    assert_agree(&[&ada, &ben, &cleo]);

    let script: Vec<_> = blocks(guide, "sh").flat_map(str::lines).map(checked).collect();
    let binaries = Path::new(env!("CARGO_BIN_EXE_circlestore")).parent().unwrap();
    let path = format!("{}:{}", binaries.display(), std::env::var("PATH").unwrap());
    let mut shell = Command::new("bash");
    shell.args(["-exc", &script.join("\n")]).current_dir(site.path("")).env("PATH", path).env("team", team);
    let ran = Ran::of(&mut shell);
    assert!(ran.status.success() && !script.is_empty(), "{}", ran.stderr);
    assert_agree(&[&ada, &ben, &cleo]);
}

#[test]
fn the_guide_to_permissions_is_true() {
    follow(include_str!("../../../../docs/permissions.md"));
}

#[test]
fn the_guide_to_conflicts_is_true() {
    follow(include_str!("../../../../docs/conflicts.md"));
}

#[test]
fn the_guide_to_moving_rows_is_true() {
    follow(include_str!("../../../../docs/moving-rows.md"));
}

#[test]
fn the_guide_to_merge_rules_is_true() {
    follow(include_str!("../../../../docs/merge-rules.md"));
}

#[test]
fn the_guide_to_migrations_is_true() {
    follow(include_str!("../../../../docs/migrations.md"));
}

#[test]
fn the_guide_to_live_queries_is_true() {
    follow(include_str!("../../../../docs/live-queries.md"));
}

#[test]
fn the_guide_to_encryption_is_true() {
    follow(include_str!("../../../../docs/encryption.md"));
}

#[test]
fn the_guide_to_local_tables_and_search_is_true() {
    follow(include_str!("../../../../docs/local-tables.md"));
}

#[test]
fn the_guide_to_audits_is_true() {
    follow(include_str!("../../../../docs/audits.md"));
}
