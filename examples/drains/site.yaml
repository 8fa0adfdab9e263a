# Three halls. While hall-a is emptied into the other two, tenants come and go (lab/churn.csv),
# and the operator drains a sick host and patches a rack (lab/commands.csv).
links:
  - {name: a-b, between: [hall-a, hall-b], gbps: 10}
  - {name: a-core, between: [hall-a, core], gbps: 10}
  - {name: core-b, between: [core, hall-b], gbps: 10}
  - {name: core-c, between: [core, hall-c], gbps: 10}
paths:
  - {name: a-core-b, links: [a-core, core-b]}
  - {name: a-core-c, links: [a-core, core-c]}
  - {name: b-core-c, links: [core-b, core-c]}
migration_share: 0.7
rack_uplink_gbps: 20
stream_gbps: 10
max_downtime_ms: 500
max_throttle_pct: 99
max_split_s: 600
vcpus_per_core: 4
evacuate: {from: hall-a, to: [hall-b, hall-c], within: 10m}
