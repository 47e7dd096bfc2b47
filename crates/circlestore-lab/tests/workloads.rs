//! The lab's own commands, run as a person would run them.

use std::process::Command;

use serde_json::Value;

/// Runs a command on a shipped workload, and returns whether it succeeded and what it printed.
fn lab(command: &str, workload: &str, flags: &[&str]) -> (bool, Value) {
    let workload = format!("{}/../../workloads/{workload}", env!("CARGO_MANIFEST_DIR"));
    let output = Command::new(env!("CARGO_BIN_EXE_circlestore-lab"))
        .args([command, &workload, "--json", "--scratch", env!("CARGO_TARGET_TMPDIR")])
        .args(flags)
        .output()
        .unwrap();
    eprintln!("{}", String::from_utf8_lossy(&output.stderr));
    (output.status.success(), serde_json::from_slice(&output.stdout).unwrap())
}

#[test]
fn the_benchmark_ends_with_the_rows_of_plain_sqlite_on_both_devices() {
    let (succeeded, figures) = lab("bench", "bench.toml", &["--size", "tiny"]);
    assert!(succeeded);
    assert!(figures["rows_checked"].as_f64().unwrap() > 500.0, "{figures}");
}
