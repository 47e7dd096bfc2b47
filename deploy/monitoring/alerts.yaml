# Alert rules for Prometheus. They expect the relays under the job `circlestore`.

groups:
  - name: circlestore
    rules:
      - alert: RelayDown
        expr: up{job="circlestore"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The relay does not answer. If it is the only one, writes stay pending on their devices."
      - alert: StoreStopped
        expr: circlestore_stopped_stores > 0
        labels: { severity: page }
        annotations:
          summary: "A store's log is damaged or has gone backwards. Find STORE STOPPED in the relay's log."
      - alert: AppendsFailing
        expr: rate(circlestore_failed_appends_total[2m]) > 0
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "The relay cannot save writes. Check its disk, or etcd."
      - alert: MirrorFailing
        expr: rate(circlestore_mirror_failures_total[1m]) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The relay cannot use its mirror, so writes stay pending. Its log says why."
      - alert: MirrorGrowing
        expr: increase(circlestore_mirror_failed_compactions_total[1h]) > 2
        labels: { severity: warn }
        annotations:
          summary: "The mirror's old batches cannot be replaced, so it grows. The relay's log says why."
      - alert: ClusterMirrorFailing
        expr: circlestore_cluster_mirror_down + circlestore_cluster_mirror_unfiled_stores > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "The relay cannot keep the cluster's mirror up to date. Its log says why."
      - alert: ChunksDamaged
        expr: increase(circlestore_bad_chunks_total[15m]) > 0
        labels: { severity: page }
        annotations:
          summary: "A chunk is lost or damaged. Check the disk. If the log says that it is a checkpoint's, have a keeper publish a full checkpoint."
      - alert: SavingSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(circlestore_append_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: { severity: warn }
        annotations:
          summary: "Saving takes over 100 ms for one batch in a hundred. The disk or etcd is slow."
      - alert: DeliverySlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(circlestore_round_seconds_bucket[5m]))) > 0.25
        for: 10m
        labels: { severity: warn }
        annotations:
          summary: "Devices wait over 250 ms for the fan-out round. Add cores or relays."
      - alert: DevicesBehind
        expr: circlestore_sessions_behind > 10 and circlestore_sessions_behind > (circlestore_connections - circlestore_resting_devices) / 3
        for: 5m
        labels: { severity: warn }
        annotations:
          summary: "Over a third of the devices on screen cannot keep up. Check the relay's network, and that a keeper is running."
      - alert: TrimmingFailing
        expr: increase(circlestore_failed_trims_total[2h]) > 2
        labels: { severity: warn }
        annotations:
          summary: "The log cannot be trimmed, so the disk will fill."
      - alert: UserThrottled
        expr: rate(circlestore_throttled_users_total[5m]) > 0
        for: 15m
        labels: { severity: warn }
        annotations:
          summary: "The user {{ $labels.user }} of the store {{ $labels.store }} is being held to the limit {{ $labels.limit }}."

  # A relay that is not in a cluster has none of these metrics.
  - name: circlestore-cluster
    rules:
      - alert: EtcdMemberMissing
        expr: circlestore_cluster_etcd_members < 3
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "An etcd member does not answer. Losing another stops all writes."
      - alert: WritesWaitForEtcd
        expr: circlestore_cluster_writes_wait > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "etcd is over its limit, so writes wait. Bring the archive back."
      - alert: ArchiveNotWritable
        expr: circlestore_cluster_archive_writable == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The PostgreSQL primary does not answer. Entries collect in etcd, and no checkpoint can be published."
      - alert: SequencerOutOfReach
        expr: circlestore_cluster_cut_off_stores > 0
        for: 1m
        labels: { severity: warn }
        annotations:
          summary: "This relay cannot reach a store's sequencer. Check the network between the relays."
