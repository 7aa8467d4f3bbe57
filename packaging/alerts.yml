# Example Prometheus alerts. Scrape every node under the job name "cairn".
# Only the ledger's leader reports the series that describe the whole cluster.
# They vanish for a moment when the leader changes, so the alerts that wait for hours look back over such a gap.
groups:
  - name: cairn
    rules:
      - alert: CairnDataLost
        expr: cairn_lost_packs > 0 or cairn_damaged_snapshots > 0
        labels: { severity: page }
        annotations:
          summary: Some packs can't be read. Bring missing nodes back, and run `cairn check` to see what is hit.
      - alert: CairnNoLeader
        expr: absent(cairn_healthy)
        for: 2m
        labels: { severity: page }
        annotations:
          summary: The ledger has no leader, so no backup can run. Start the nodes that are down.
      - alert: CairnHalted
        expr: cairn_halted == 1
        labels: { severity: page }
        annotations:
          summary: Nodes came back with old disks, so no backup can run. Run `cairn recover`.
      - alert: CairnNodeDown
        expr: up{job="cairn"} == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} doesn't answer."
      - alert: CairnDegraded
        expr: max(cairn_healthy) == 0
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: The cluster has lacked a node or full redundancy for 6 hours. See `cairn status`.
      - alert: CairnNoNodeToSpare
        # A cluster without parity is healthy with none to spare.
        expr: max(cairn_bearable_nodes) == 0 and max(cairn_healthy) == 0
        for: 15m
        labels: { severity: page }
        annotations:
          summary: Losing one more node may lose data. Bring back the nodes that are down, and stop no others.
      - alert: CairnNoDomainToSpare
        expr: max(cairn_bearable_domains) == 0 and max(max_over_time(cairn_bearable_domains[1d])) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: Losing one failure domain may lose data, which wasn't so before. See `cairn status`.
      - alert: CairnSiteAtRisk
        expr: max by (site) (max_over_time(cairn_site_loss_borne[5m])) == 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "Losing {{ $labels.site }} now may stop backups or lose data. `cairn status` says why."
      - alert: CairnSpaceLow
        expr: cairn_space_low == 1
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: The cluster is over 80% full, or will be full within 60 days. `cairn status` says how much to add.
      - alert: CairnNodeFillingUp
        expr: cairn_node_free_bytes / (cairn_node_free_bytes + cairn_node_used_bytes) < 0.15
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has under 15% of its space left. Add a node, or keep fewer snapshots."
      - alert: CairnNodeFull
        expr: cairn_node_full == 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} takes no more backups."
      - alert: CairnDiskFailed
        expr: cairn_disk_failed > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.disk }} on {{ $labels.instance }} is out of service. `cairn status` says why."
      - alert: CairnNodeFailed
        expr: cairn_node_failed > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has lost its own folder or all its disks. `cairn status` says why."
      - alert: CairnDiskWorn
        expr: delta(cairn_disk_rotten_shards[1h]) > 0 or delta(cairn_disk_errors[1h]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.disk }} on {{ $labels.instance }} spoils data."
      - alert: CairnSlow
        # A slow node is tried again now and then, which mustn't end the alert.
        expr: max_over_time(cairn_slow_node[5m]) > 0 or cairn_node_slow_disks > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: A node or a disk is far slower than its peers. `cairn status` names it.
      - alert: CairnDiskErrors
        # A counter appears with its first failure, and `increase` misses that step. The second half catches it.
        expr: |
          count by (instance) (
            increase(cairn_request_failures_total{kind="Io"}[15m]) > 0
            or (cairn_request_failures_total{kind="Io"} unless cairn_request_failures_total{kind="Io"} offset 15m)
          )
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} fails requests with I/O errors. Check its disk."
      - alert: CairnHostFailed
        expr: max by (host) (last_over_time(cairn_host_trouble{trouble="failed"}[15m])) > 0
        for: 2h
        labels: { severity: warning }
        annotations:
          summary: '{{ or $labels.host "A host" }} has a job whose last run failed. See `cairn job list{{ with $labels.host }} --host {{ . }}{{ end }}`.'
      - alert: CairnHostLate
        expr: max by (host) (last_over_time(cairn_host_trouble{trouble="old"}[15m])) > 0
        for: 2h
        labels: { severity: warning }
        annotations:
          summary: '{{ or $labels.host "A host" }} has a job that has stopped making snapshots. See `cairn job list{{ with $labels.host }} --host {{ . }}{{ end }}`.'
      - alert: CairnHostIncomplete
        expr: max by (host) (last_over_time(cairn_host_trouble{trouble="incomplete"}[15m])) > 0
        for: 2h
        labels: { severity: warning }
        annotations:
          summary: '{{ or $labels.host "A host" }} has a job whose last snapshot lacks files, or is damaged. See `cairn job list{{ with $labels.host }} --host {{ . }}{{ end }}`.'
      - alert: CairnHostNeverBackedUp
        expr: max by (host) (last_over_time(cairn_host_trouble{trouble="never"}[15m])) > 0
        for: 26h
        labels: { severity: warning }
        annotations:
          summary: '{{ or $labels.host "A host" }} is enrolled, and has never made a backup.'
      - alert: CairnTestRestoreFailed
        expr: max by (host) (last_over_time(cairn_host_trouble{trouble="test_failed"}[15m])) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: '{{ or $labels.host "A host" }} has a job whose test restore failed. See `cairn job list{{ with $labels.host }} --host {{ . }}{{ end }}`.'
      - alert: CairnSalvageStuck
        expr: max(cairn_backups_awaiting_salvage) > 0
        for: 2h
        labels: { severity: warning }
        annotations:
          summary: Crashed backups aren't being settled, most likely because a node that they wrote to is down.
      - alert: CairnLedgerDiffers
        expr: max(cairn_node_ledger_differs) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: A node's ledger differs from the voters', so it deletes nothing. See `cairn status`.
      - alert: CairnIndexBacklog
        expr: max(cairn_deltas) > 20000
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Consolidation is falling behind.
      - alert: CairnCollectionWaits
        expr: max(cairn_list_in_doubt) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: A silent node may know of newer snapshots, so collection frees nothing. See `cairn status`.
      - alert: CairnCollectionOverdue
        expr: time() - max(cairn_last_collection_timestamp_seconds) > 7 * 86400
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: No collection has finished for a week. See `cairn policy`.
      - alert: CairnNeverCollected
        # There is no timestamp until the first collection has ended.
        expr: |
          max(last_over_time(cairn_snapshots[15m])) > 0
          unless max(last_over_time(cairn_last_collection_timestamp_seconds[15m]))
        for: 7d
        labels: { severity: warning }
        annotations:
          summary: The cluster has held snapshots for a week, and has never collected. See `cairn policy`.
      - alert: CairnMirrorBehind
        # A snapshot may wait for one interval, and then for its push. Without a schedule, allow two days.
        expr: max(cairn_mirror_lag_seconds) > (2 * max(cairn_mirror_interval_seconds > 0) or vector(2 * 86400))
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: The mirror has fallen behind. See `cairn status`.
      - alert: CairnMirrorFailing
        expr: max(cairn_mirror_failing) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: Pushes to the mirror fail. `cairn status` says why.
