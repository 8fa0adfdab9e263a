links:
  - {name: a-core0, between: [hall-a, core], gbps: 2}
  - {name: a-core1, between: [hall-a, core], gbps: 10}
  - {name: core-hall-b, between: [core, hall-b], gbps: 5}
  - {name: a-hall-c, between: [hall-a, hall-c], gbps: 10}
paths:
  - {name: a-core0-hall-b, links: [a-core0, core-hall-b]}
  - {name: a-core1-hall-b, links: [a-core1, core-hall-b]}
migration_share: 0.7
rack_uplink_gbps: 5
stream_gbps: 10
max_downtime_ms: 500
max_throttle_pct: 0
max_split_s: 600
vcpus_per_core: 1
compression: false
evacuate: {from: hall-a, to: [hall-b, hall-c], within: 3h}
