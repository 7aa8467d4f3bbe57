# For `promtool test rules`. Each test shows an alert silent at one time, and firing at another.
rule_files: [../alerts.yml]
tests:
  - name: a pack is lost
    interval: 1m
    input_series:
      - { series: 'cairn_lost_packs', values: 0x9 1x9 }
    alert_rule_test:
      - { eval_time: 5m, alertname: CairnDataLost, exp_alerts: [] }
      - eval_time: 11m
        alertname: CairnDataLost
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: Some packs can't be read. Bring missing nodes back, and run `cairn check` to see what is hit.
  - name: a host fails, and the scraper has no token
    interval: 1m
    input_series:
      - { series: 'cairn_host_trouble{trouble="failed",instance="n1"}', values: 2x200 }
    alert_rule_test:
      - { eval_time: 1h, alertname: CairnHostFailed, exp_alerts: [] }
      - eval_time: 3h
        alertname: CairnHostFailed
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: A host has a job whose last run failed. See `cairn job list`.
  - name: a replica differs
    interval: 1m
    input_series:
      - { series: 'cairn_node_ledger_differs', values: 0x9 1x9 }
    alert_rule_test:
      - { eval_time: 12m, alertname: CairnLedgerDiffers, exp_alerts: [] }
      - eval_time: 16m
        alertname: CairnLedgerDiffers
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: A node's ledger differs from the voters', so it deletes nothing. See `cairn status`.
  - name: a snapshot is damaged
    interval: 1m
    input_series:
      - { series: 'cairn_damaged_snapshots', values: 0x9 1x9 }
    alert_rule_test:
      - { eval_time: 5m, alertname: CairnDataLost, exp_alerts: [] }
      - eval_time: 11m
        alertname: CairnDataLost
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: Some packs can't be read. Bring missing nodes back, and run `cairn check` to see what is hit.
  - name: no node leads
    interval: 1m
    input_series:
      - { series: 'cairn_healthy', values: 1x9 stale }
    alert_rule_test:
      - { eval_time: 11m, alertname: CairnNoLeader, exp_alerts: [] }
      - eval_time: 13m
        alertname: CairnNoLeader
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: The ledger has no leader, so no backup can run. Start the nodes that are down.
  - name: the ledger halts
    interval: 1m
    input_series:
      - { series: 'cairn_halted', values: 0x9 1x9 }
    alert_rule_test:
      - { eval_time: 5m, alertname: CairnHalted, exp_alerts: [] }
      - eval_time: 11m
        alertname: CairnHalted
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: Nodes came back with old disks, so no backup can run. Run `cairn recover`.
  - name: collection waits for a silent node
    interval: 1m
    input_series:
      - { series: 'cairn_list_in_doubt', values: 0x9 1x70 }
    alert_rule_test:
      - { eval_time: 30m, alertname: CairnCollectionWaits, exp_alerts: [] }
      - eval_time: 75m
        alertname: CairnCollectionWaits
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: A silent node may know of newer snapshots, so collection frees nothing. See `cairn status`.
  - name: a node stops answering
    interval: 1m
    input_series:
      - { series: 'up{job="cairn", instance="n1"}', values: 1x9 0x20 }
    alert_rule_test:
      - { eval_time: 15m, alertname: CairnNodeDown, exp_alerts: [] }
      - eval_time: 21m
        alertname: CairnNodeDown
        exp_alerts:
          - exp_labels: { severity: warning, instance: n1, job: cairn }
            exp_annotations:
              summary: n1 doesn't answer.
  - name: redundancy stays low
    interval: 5m
    input_series:
      - { series: 'cairn_healthy', values: 1x11 0x99 }
    alert_rule_test:
      - { eval_time: 6h, alertname: CairnDegraded, exp_alerts: [] }
      - eval_time: 7h5m
        alertname: CairnDegraded
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: The cluster has lacked a node or full redundancy for 6 hours. See `cairn status`.
  - name: the cluster runs low on space
    interval: 1m
    input_series:
      - { series: cairn_space_low, values: 0x59 1x59 }
    alert_rule_test:
      - { eval_time: 59m, alertname: CairnSpaceLow, exp_alerts: [] }
      - eval_time: 91m
        alertname: CairnSpaceLow
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: The cluster is over 80% full, or will be full within 60 days. `cairn status` says how much to add.
  - name: a node fills up
    interval: 1m
    input_series:
      - { series: 'cairn_node_free_bytes{instance="n1"}', values: 50x59 10x59 }
      - { series: 'cairn_node_used_bytes{instance="n1"}', values: 50x59 90x59 }
    alert_rule_test:
      - { eval_time: 59m, alertname: CairnNodeFillingUp, exp_alerts: [] }
      - eval_time: 91m
        alertname: CairnNodeFillingUp
        exp_alerts:
          - exp_labels: { severity: warning, instance: n1 }
            exp_annotations:
              summary: n1 has under 15% of its space left. Add a node, or keep fewer snapshots.
  - name: a node is full
    interval: 1m
    input_series:
      - { series: 'cairn_node_full{instance="n1"}', values: 0x9 1x9 }
    alert_rule_test:
      - { eval_time: 9m, alertname: CairnNodeFull, exp_alerts: [] }
      - eval_time: 16m
        alertname: CairnNodeFull
        exp_alerts:
          - exp_labels: { severity: page, instance: n1 }
            exp_annotations:
              summary: n1 takes no more backups.
  - name: a disk fails
    interval: 1m
    input_series:
      - { series: 'cairn_disk_failed{instance="n1",disk="/d1"}', values: 0x9 1x9 }
      - { series: 'cairn_disk_failed{instance="n1",disk="/d2"}', values: 0x19 }
      - { series: 'cairn_node_failed{instance="n2"}', values: 0x9 1x9 }
    alert_rule_test:
      - { eval_time: 9m, alertname: CairnNodeFailed, exp_alerts: [] }
      - eval_time: 16m
        alertname: CairnNodeFailed
        exp_alerts:
          - exp_labels: { severity: warning, instance: n2 }
            exp_annotations:
              summary: n2 has lost its own folder or all its disks. `cairn status` says why.
      - { eval_time: 9m, alertname: CairnDiskFailed, exp_alerts: [] }
      - eval_time: 16m
        alertname: CairnDiskFailed
        exp_alerts:
          - exp_labels: { severity: warning, instance: n1, disk: /d1 }
            exp_annotations:
              summary: /d1 on n1 is out of service. `cairn status` says why.
  - name: a disk rots
    interval: 1m
    input_series:
      - { series: 'cairn_disk_rotten_shards{instance="n1",disk="/d1"}', values: 0x9 3x90 }
    alert_rule_test:
      - { eval_time: 90m, alertname: CairnDiskWorn, exp_alerts: [] }
      - eval_time: 15m
        alertname: CairnDiskWorn
        exp_alerts:
          - exp_labels: { severity: warning, instance: n1, disk: /d1 }
            exp_annotations:
              summary: /d1 on n1 spoils data.
  - name: a node stays slow
    interval: 1m
    input_series:
      - { series: 'cairn_slow_node{node="n3",part="link"}', values: 1x8 stale 1x20 }
    alert_rule_test:
      - { eval_time: 10m, alertname: CairnSlow, exp_alerts: [] }
      - eval_time: 20m
        alertname: CairnSlow
        exp_alerts:
          - exp_labels: { severity: warning, node: n3, part: link }
            exp_annotations:
              summary: A node or a disk is far slower than its peers. `cairn status` names it.
  - name: the first burst of errors creates the counter
    interval: 1m
    input_series:
      - { series: 'cairn_request_failures_total{instance="n1", kind="Io"}', values: _x30 7x60 }
    alert_rule_test:
      - { eval_time: 60m, alertname: CairnDiskErrors, exp_alerts: [] }
      - eval_time: 32m
        alertname: CairnDiskErrors
        exp_alerts:
          - exp_labels: { severity: warning, instance: n1 }
            exp_annotations:
              summary: n1 fails requests with I/O errors. Check its disk.
  - name: errors return
    interval: 1m
    input_series:
      - { series: 'cairn_request_failures_total{instance="n1", kind="Io"}', values: 7x59 9x9 }
    alert_rule_test:
      - { eval_time: 50m, alertname: CairnDiskErrors, exp_alerts: [] }
      - eval_time: 62m
        alertname: CairnDiskErrors
        exp_alerts:
          - exp_labels: { severity: warning, instance: n1 }
            exp_annotations:
              summary: n1 fails requests with I/O errors. Check its disk.
  - name: one host is failed, the leader changes meanwhile, and the trouble ends
    interval: 5m
    input_series:
      - { series: 'cairn_host_trouble{host="web1",trouble="failed",instance="n1"}', values: 1x1 stale }
      - { series: 'cairn_host_trouble{host="web1",trouble="failed",instance="n2"}', values: _x3 1x330 stale }
      - { series: 'cairn_host_trouble{host="web2",trouble="old",instance="n2"}', values: 1x400 }
    alert_rule_test:
      - { eval_time: 1h55m, alertname: CairnHostFailed, exp_alerts: [] }
      - { eval_time: 29h, alertname: CairnHostFailed, exp_alerts: [] }
      - eval_time: 2h5m
        alertname: CairnHostFailed
        exp_alerts:
          - exp_labels: { severity: warning, host: web1 }
            exp_annotations:
              summary: web1 has a job whose last run failed. See `cairn job list --host web1`.
  - name: one host is old, the leader changes meanwhile, and the trouble ends
    interval: 5m
    input_series:
      - { series: 'cairn_host_trouble{host="web1",trouble="old",instance="n1"}', values: 1x1 stale }
      - { series: 'cairn_host_trouble{host="web1",trouble="old",instance="n2"}', values: _x3 1x330 stale }
      - { series: 'cairn_host_trouble{host="web2",trouble="failed",instance="n2"}', values: 1x400 }
    alert_rule_test:
      - { eval_time: 1h55m, alertname: CairnHostLate, exp_alerts: [] }
      - { eval_time: 29h, alertname: CairnHostLate, exp_alerts: [] }
      - eval_time: 2h5m
        alertname: CairnHostLate
        exp_alerts:
          - exp_labels: { severity: warning, host: web1 }
            exp_annotations:
              summary: web1 has a job that has stopped making snapshots. See `cairn job list --host web1`.
  - name: one host is incomplete, the leader changes meanwhile, and the trouble ends
    interval: 5m
    input_series:
      - { series: 'cairn_host_trouble{host="web1",trouble="incomplete",instance="n1"}', values: 1x1 stale }
      - { series: 'cairn_host_trouble{host="web1",trouble="incomplete",instance="n2"}', values: _x3 1x330 stale }
      - { series: 'cairn_host_trouble{host="web2",trouble="old",instance="n2"}', values: 1x400 }
    alert_rule_test:
      - { eval_time: 1h55m, alertname: CairnHostIncomplete, exp_alerts: [] }
      - { eval_time: 29h, alertname: CairnHostIncomplete, exp_alerts: [] }
      - eval_time: 2h5m
        alertname: CairnHostIncomplete
        exp_alerts:
          - exp_labels: { severity: warning, host: web1 }
            exp_annotations:
              summary: web1 has a job whose last snapshot lacks files, or is damaged. See `cairn job list --host web1`.
  - name: one host is never, the leader changes meanwhile, and the trouble ends
    interval: 5m
    input_series:
      - { series: 'cairn_host_trouble{host="web1",trouble="never",instance="n1"}', values: 1x1 stale }
      - { series: 'cairn_host_trouble{host="web1",trouble="never",instance="n2"}', values: _x3 1x330 stale }
      - { series: 'cairn_host_trouble{host="web2",trouble="old",instance="n2"}', values: 1x400 }
    alert_rule_test:
      - { eval_time: 25h, alertname: CairnHostNeverBackedUp, exp_alerts: [] }
      - { eval_time: 29h, alertname: CairnHostNeverBackedUp, exp_alerts: [] }
      - eval_time: 27h
        alertname: CairnHostNeverBackedUp
        exp_alerts:
          - exp_labels: { severity: warning, host: web1 }
            exp_annotations:
              summary: web1 is enrolled, and has never made a backup.
  - name: one host is test_failed, the leader changes meanwhile, and the trouble ends
    interval: 5m
    input_series:
      - { series: 'cairn_host_trouble{host="web1",trouble="test_failed",instance="n1"}', values: 1x1 stale }
      - { series: 'cairn_host_trouble{host="web1",trouble="test_failed",instance="n2"}', values: _x3 1x330 stale }
      - { series: 'cairn_host_trouble{host="web2",trouble="old",instance="n2"}', values: 1x400 }
    alert_rule_test:
      - { eval_time: 10m, alertname: CairnTestRestoreFailed, exp_alerts: [] }
      - { eval_time: 29h, alertname: CairnTestRestoreFailed, exp_alerts: [] }
      - eval_time: 20m
        alertname: CairnTestRestoreFailed
        exp_alerts:
          - exp_labels: { severity: warning, host: web1 }
            exp_annotations:
              summary: web1 has a job whose test restore failed. See `cairn job list --host web1`.
  - name: salvage is stuck
    interval: 5m
    input_series:
      - { series: 'cairn_backups_awaiting_salvage', values: 0x35 1x35 }
    alert_rule_test:
      - { eval_time: 3h, alertname: CairnSalvageStuck, exp_alerts: [] }
      - eval_time: 5h5m
        alertname: CairnSalvageStuck
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: Crashed backups aren't being settled, most likely because a node that they wrote to is down.
  - name: deltas pile up
    interval: 1m
    input_series:
      - { series: 'cairn_deltas', values: 100x29 30000x29 }
    alert_rule_test:
      - { eval_time: 29m, alertname: CairnIndexBacklog, exp_alerts: [] }
      - eval_time: 46m
        alertname: CairnIndexBacklog
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: Consolidation is falling behind.
  - name: collection stops
    interval: 5m
    input_series:
      - { series: 'cairn_last_collection_timestamp_seconds', values: 0x2400 }
    alert_rule_test:
      - { eval_time: 6d, alertname: CairnCollectionOverdue, exp_alerts: [] }
      - eval_time: 7d2h
        alertname: CairnCollectionOverdue
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: No collection has finished for a week. See `cairn policy`.
  - name: a cluster collects for the first time on its ninth day
    interval: 5m
    input_series:
      - { series: 'cairn_snapshots', values: 5x2600 }
      - { series: 'cairn_last_collection_timestamp_seconds', values: _x2304 691200x296 }
    alert_rule_test:
      - { eval_time: 9d, alertname: CairnNeverCollected, exp_alerts: [] }
      - eval_time: 7d1h
        alertname: CairnNeverCollected
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: The cluster has held snapshots for a week, and has never collected. See `cairn policy`.
  - name: the last spare node is lost
    interval: 1m
    input_series:
      - { series: 'cairn_bearable_nodes', values: 1x29 0x29 }
      - { series: 'cairn_healthy', values: 0x59 }
    alert_rule_test:
      - { eval_time: 29m, alertname: CairnNoNodeToSpare, exp_alerts: [] }
      - eval_time: 46m
        alertname: CairnNoNodeToSpare
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: Losing one more node may lose data. Bring back the nodes that are down, and stop no others.
  - name: a cluster gains a domain to spare, and loses it
    interval: 5m
    input_series:
      - { series: 'cairn_bearable_domains', values: 0x35 1x11 0x35 }
    alert_rule_test:
      - { eval_time: 2h, alertname: CairnNoDomainToSpare, exp_alerts: [] }
      - eval_time: 5h5m
        alertname: CairnNoDomainToSpare
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: Losing one failure domain may lose data, which wasn't so before. See `cairn status`.
  - name: one site can't be lost for a while, and meanwhile the leader changes
    interval: 1m
    input_series:
      - { series: 'cairn_site_loss_borne{instance="a",site="east"}', values: 1x9 0x30 stale }
      - { series: 'cairn_site_loss_borne{instance="b",site="east"}', values: _x43 0x46 1x10 }
      - { series: 'cairn_site_loss_borne{instance="b",site="west"}', values: _x43 1x57 }
    alert_rule_test:
      - { eval_time: 1h, alertname: CairnSiteAtRisk, exp_alerts: [] }
      - eval_time: 1h20m
        alertname: CairnSiteAtRisk
        exp_alerts:
          - exp_labels: { severity: warning, site: east }
            exp_annotations:
              summary: "Losing east now may stop backups or lose data. `cairn status` says why."
      - { eval_time: 1h35m, alertname: CairnSiteAtRisk, exp_alerts: [] }
  - name: hourly pushes to the mirror fail
    interval: 5m
    input_series:
      - { series: 'cairn_mirror_lag_seconds', values: 0+300x60 }
      - { series: 'cairn_mirror_interval_seconds', values: 3600x60 }
      - { series: 'cairn_mirror_failing', values: 0x11 1x48 }
    alert_rule_test:
      - { eval_time: 2h, alertname: CairnMirrorBehind, exp_alerts: [] }
      - eval_time: 2h5m
        alertname: CairnMirrorFailing
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: Pushes to the mirror fail. `cairn status` says why.
      - eval_time: 3h10m
        alertname: CairnMirrorBehind
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: The mirror has fallen behind. See `cairn status`.
