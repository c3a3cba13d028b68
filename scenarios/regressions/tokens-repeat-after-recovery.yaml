# Two recoveries from one stale disk issued the same generations and fencing tokens.
name: tokens-repeat-after-recovery
duration: 100s
cluster: {nodes: 3, machines: 3}
workload: {actors: 100, rate: 20, lookup_rate: 2}
faults:
  - {at: 1s, type: crash, nodes: [0, 1, 2], restart_after: 2s}
  - {at: 40s, type: crash, nodes: [0, 1], restart_after: 2s, disk: empty}
  - {at: 40s, type: crash, nodes: [2], restart_after: 2s, disk: stale}
  - {at: 52s, type: recover, token_floor: 2061584302080000}
expect: outage
