# What to do about each is in docs/runbook.md, under "Alerts".
# The saltpan_pool_* series come from whichever node leads, so max() hides a change of leader.
groups:
  - name: saltpan
    rules:
      - alert: SaltpanDataLost
        expr: max(saltpan_pool_lost_bytes) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanize1024 }}B cannot be read. Bring back the nodes that are down."

      - alert: SaltpanNoQuorum
        expr: absent(saltpan_directory_available == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No node can reach the range directory, so no transaction can begin or commit.

      - alert: SaltpanUnderProtected
        expr: max(saltpan_pool_under_protected_bytes) > 0
        for: 30m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanize1024 }}B would not survive two losses, and repair is not done."

      - alert: SaltpanNoProgress
        expr: max(saltpan_progress_repair_idle_seconds) > 300 or max(saltpan_progress_drain_idle_seconds) > 300
        labels: {severity: ticket}
        annotations:
          summary: Repair or a drain has moved nothing for {{ $value | humanizeDuration }}.

      - alert: SaltpanTooFewVoters
        expr: sum(saltpan_voter) < clamp_max(max(saltpan_pool_nodes{state="up"}), 5)
        for: 10m
        labels: {severity: page}
        annotations:
          summary: Only {{ $value }} voters answer, and the others have not been replaced.

      - alert: SaltpanNodeDown
        expr: max(saltpan_pool_nodes{state="down"}) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Nodes down that were not drained: {{ $value }}."

      - alert: SaltpanNodeCutOff
        expr: saltpan_directory_available == 0 and on () max(saltpan_directory_available) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} runs, but cannot reach the directory as others can."

      - alert: SaltpanFlashNearlyFull
        expr: sum(saltpan_flash_used_bytes unless saltpan_programs_only == 1) / sum(saltpan_flash_capacity_bytes) > 0.85 or max(saltpan_pool_held_bytes) / max(saltpan_pool_usable_flash_bytes) > 0.85
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The pool's flash is {{ $value | humanizePercentage }} full. Repair needs room.

      - alert: SaltpanFlashTaken
        expr: saltpan_flash_missing_bytes / (saltpan_flash_capacity_bytes > 0) > 0.1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Other files have taken {{ $value | humanizePercentage }} of the flash that {{ $labels.instance }} offers."

      - alert: SaltpanDamagedShards
        expr: increase(saltpan_damaged_shards_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found shards that are damaged, unreadable or deleted. Its flash may be dying."

      - alert: SaltpanDriveFailed
        expr: saltpan_flash_drives_failed > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} goes on without a drive, which its log names."

      # Set the limit to the drives' rating. Those sold as read-intensive are rated for 1.
      - alert: SaltpanFlashWear
        expr: increase(saltpan_wear_written_bytes_total[1d]) / saltpan_wear_drive_bytes > 1
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} took {{ $value | humanize }} drive writes in the last day. See `saltpan wear`."

      - alert: SaltpanSlowDisk
        expr: saltpan_flash_slow == 1 unless saltpan_programs_only == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} is far slower than the others'. The pool is avoiding it."

      - alert: SaltpanSlowNode
        expr: saltpan_answers_slow == 1 unless saltpan_programs_only == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The link or processor of {{ $labels.instance }} is far slower than the others'. The pool is avoiding it."

      - alert: SaltpanUnauthenticatedPeers
        expr: increase(saltpan_rejected_connections_total[10m]) > 100
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps being dialled by something without the pool's key."
