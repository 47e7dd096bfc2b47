//! The dashboard and the alert rules name only metrics that exist.

const FILES: [&str; 2] = [
    include_str!("../../../../deploy/monitoring/alerts.yaml"),
    include_str!("../../../../deploy/monitoring/dashboard.json"),
];
/// A family of metrics with labels is served only once it has a series, so the sources are read.
const RELAY: &str = include_str!("../../../circlestore-relay/src/metrics.rs");
const MIRROR: &str = include_str!("../../../circlestore-relay/src/server/mirroring.rs");
const CLUSTER: &str = include_str!("../../../circlestore-cluster/src/metrics.rs");

#[test]
fn the_dashboard_and_the_alerts_use_metrics_that_relays_have() {
    let words = FILES
        .iter()
        .flat_map(|file| file.split(|it: char| !it.is_ascii_alphanumeric() && it != '_'));
    let used: Vec<_> = words
        .filter_map(|it| it.strip_prefix("circlestore_"))
        .collect();
    assert!(used.len() > 40);
    for series in used {
        let metric = series
            .trim_end_matches("_total")
            .trim_end_matches("_bucket");
        let relay = if metric.starts_with("mirror_") {
            MIRROR
        } else {
            RELAY
        };
        let (source, name) = metric
            .strip_prefix("cluster_")
            .map_or((relay, metric), |it| (CLUSTER, it));
        assert!(
            source.contains(&format!("\"{name}\"")),
            "no relay has {series}"
        );
    }
}
