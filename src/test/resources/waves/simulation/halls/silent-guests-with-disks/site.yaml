links:
  - {name: a-core0, between: [hall-a, core], gbps: 10, mtu: 1500}
  - {name: a-core1, between: [hall-a, core], gbps: 25, mtu: 1500}
  - {name: core-hall-b, between: [core, hall-b], gbps: 10, mtu: 1500}
  - {name: core-hall-c, between: [core, hall-c], gbps: 5, mtu: 1500}
paths:
  - {name: a-core1-hall-b, links: [a-core1, core-hall-b]}
  - {name: a-core0-hall-c, links: [a-core0, core-hall-c]}
migration_share: 0.7
rack_uplink_gbps: 100
stream_gbps: 10
max_downtime_ms: 500
max_throttle_pct: 0
max_split_s: 600
vcpus_per_core: 1
compression: true
evacuate: {from: hall-a, to: [hall-b, hall-c], within: 3h}
