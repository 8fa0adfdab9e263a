# Example alerts. They assume that the schedulers are scraped as the job "waves". Only the leader
# reports on the evacuation, so those rules drop the instance, which changes at a failover.
groups:
  - name: waves
    rules:
      - alert: WavesGuestStopped
        expr: max(waves_longest_stop_seconds) > 5
        labels: {severity: page}
        annotations: {summary: "A guest runs nowhere. `waves status` names it first."}
      - alert: WavesGuestRunsTwice
        expr: max(waves_troubles{kind="RUNS_TWICE"}) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $value }} VMs run on two hosts at once, which can corrupt their disks. See `waves status`."}
      - alert: WavesPaused
        expr: max(waves_troubles{kind="PAUSED"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "All moves have been paused for 15 minutes. To go on, run `waves resume`."}
      - alert: WavesStalled
        expr: max(waves_troubles{kind="STALLED"}) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Moves are due, and none is getting anywhere. `waves status` says why."}
      - alert: WavesNoLeader
        expr: (max(waves_scheduler_leader) or vector(0)) == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No scheduler leads, so nothing moves. See `waves replicas`."}
      - alert: WavesDeadlineAtRisk
        expr: max(waves_late) == 1 and max(waves_verdict{outcome="OPEN"}) == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The hall will not be empty in time. See `waves status`."}
      - alert: WavesHallInDoubt
        expr: max(waves_verdict{outcome="IN_DOUBT"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Nothing is left to move, but the night is not done. See `waves status`."}
      - alert: WavesGroupSplit
        expr: max(waves_longest_split_seconds) > 300
        labels: {severity: page}
        annotations: {summary: "A declared group has been in both halls for five minutes."}
      - alert: WavesSchedulerDown
        expr: up{job="waves"} == 0 or waves_scheduler_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} takes no part. See `waves replicas`."}
      - alert: WavesSchedulerFaults
        expr: sum(increase(waves_scheduler_faults_total[5m])) > 0
        labels: {severity: warning}
        annotations: {summary: "A scheduler has met a bug, and moves may wait. See event=fault in its log."}
      - alert: WavesVmsBlocked
        expr: max(waves_vms{state="blocked"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} VMs cannot move. See `waves status --list blocked`."}
      - alert: WavesDrainInTrouble
        expr: max(waves_drains_in_trouble) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "A drain is paused, blocked or late. See `waves drains`."}
      - alert: WavesColdMovesNeeded
        expr: max(waves_cold_move_due_vms) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} VMs cannot move live. See `waves status --cold`."}
      - alert: WavesDestinationsFail
        expr: max(waves_hosts_failing) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} hosts fail to take guests. `waves status` says why."}
      - alert: WavesHostsSilent
        expr: max(waves_hosts_silent) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} agents do not answer. Their racks are not known empty."}
      - alert: WavesVmsGone
        expr: max(waves_lost_vms) > min(min_over_time(waves_lost_vms[10m]))
        # A guest may only be rebooting.
        for: 4m
        labels: {severity: warning}
        annotations: {summary: "VMs were lost with a host, or around a move. See `waves status`."}
      - alert: WavesVmsUnknown
        expr: max(waves_unknown_vms) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} VMs were never seen. See `waves status --list unknown`."}
      - alert: WavesCountersStale
        expr: max by (link) (waves_link_counters_age_seconds) > 60
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.link }} has no fresh counters, so room is held back."}
      - alert: WavesGuestsUnwell
        expr: max(waves_caveats{kind="FAILED_CHECKS"}) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $value }} guests failed their check after a move. See `waves status`."}
      - alert: WavesSchedulerCertificateEnds
        expr: waves_scheduler_certificate_expiry_timestamp_seconds - time() < 60 * 86400
        labels: {severity: warning}
        annotations: {summary: "A certificate of {{ $labels.instance }} ends within 60 days. See `waves certs`."}
      - alert: WavesAgentsNotRenewed
        expr: max(waves_agent_certificates_due) > 0
        for: 2h
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} agents have not stored a renewed certificate. See their logs."}
