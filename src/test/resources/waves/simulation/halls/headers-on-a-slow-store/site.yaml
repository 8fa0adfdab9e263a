links:
  - {name: a-hall-b, between: [hall-a, hall-b], gbps: 10, mtu: 1500}
stores:
  - {name: nfs-a, hall: hall-a, moves_to: nfs-b, read_mb_s: 2000}
  - {name: nfs-b, hall: hall-b, read_mb_s: 100}
migration_share: 0.7
rack_uplink_gbps: 100
stream_gbps: 10
max_downtime_ms: 500
max_throttle_pct: 99
max_split_s: 600
vcpus_per_core: 1
compression: true
evacuate: {from: hall-a, to: [hall-b], within: 3h}
