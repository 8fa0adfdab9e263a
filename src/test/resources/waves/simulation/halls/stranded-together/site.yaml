links:
  - {name: l0, between: [a, b], gbps: 10}
migration_share: 0.7
rack_uplink_gbps: 100
stream_gbps: 10
max_downtime_ms: 300
max_throttle_pct: 0
max_split_s: 120
vcpus_per_core: 4
allow_staging: true
evacuate: {from: a, to: b, within: 1h}
