# P5: 30.0 s after the last fault at time_ns=62431184134, node=0 has no view
version: 1
name: seed-40000016774
seed: 40000016774
duration: 130s
cluster: {nodes: 10, machines: 2, non_hosts: [1, "3-5", 7, 9]}
expect: [outage, overload]
faults:
  - {at: 1s, type: crash, nodes: [0], restart_after: 3s, disk: empty}
  - {at: 10s, type: wire, nodes: [9], max_version: 6}
  - {at: 11s, type: crash, nodes: ["0-4"], restart_after: 400ms, disk: stale}
  - {at: 12s, type: crash, nodes: [5], restart_after: 1s, disk: stale}
  - {at: 18s, type: leave, nodes: [6, 9], restart_after: 200ms, force: true}
  - {at: 57s, type: recover, nodes: all, token_floor: 1305670057984}
