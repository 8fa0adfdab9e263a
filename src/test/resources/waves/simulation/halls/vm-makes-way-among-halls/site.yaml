links:
  - {name: a-core0, between: [hall-a, core], gbps: 5}
  - {name: core-hall-b, between: [core, hall-b], gbps: 25}
  - {name: core-hall-c, between: [core, hall-c], gbps: 25}
  - {name: core-hall-d, between: [core, hall-d], gbps: 40}
paths:
  - {name: a-core0-hall-b, links: [a-core0, core-hall-b]}
  - {name: a-core0-hall-c, links: [a-core0, core-hall-c]}
  - {name: a-core0-hall-d, links: [a-core0, core-hall-d]}
migration_share: 0.7
rack_uplink_gbps: 100
stream_gbps: 10
max_downtime_ms: 500
max_throttle_pct: 0
max_split_s: 600
vcpus_per_core: 1
compression: false
evacuate: {from: hall-a, to: [hall-b, hall-c, hall-d], within: 3h}
