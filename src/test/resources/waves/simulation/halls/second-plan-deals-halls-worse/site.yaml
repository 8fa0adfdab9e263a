links:
  - {name: a-hall-b, between: [hall-a, hall-b], gbps: 2, mtu: 1500}
  - {name: a-hall-c, between: [hall-a, hall-c], gbps: 10, mtu: 1500}
migration_share: 0.7
rack_uplink_gbps: 100
stream_gbps: 10
max_downtime_ms: 500
max_throttle_pct: 99
max_split_s: 600
vcpus_per_core: 1
compression: false
evacuate: {from: hall-a, to: [hall-b, hall-c], within: 3h}
