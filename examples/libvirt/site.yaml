links:
  - {name: only, between: [hall-a, hall-b], gbps: 0.2}
migration_share: 0.7
rack_uplink_gbps: 1
stream_gbps: 1
max_downtime_ms: 300
max_throttle_pct: 99
max_split_s: 600
vcpus_per_core: 4
evacuate: {from: hall-a, to: hall-b, within: 5m}
