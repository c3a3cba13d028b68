# The faults of fleet-faults-under-load, after a ramp. Set tick_rate so that the split's survivors, which carry
# 1.54 times their share, are at 75% of their sustained peak. `check --from 530s` shows whether locality has returned
# two minutes after the last fault.
name: fleet-matches-faults
duration: 550s
cluster: {nodes: 1200, machines: 40}
workload:
  actors: 3000000
  lifetime: 33m
  rate: 300
  lookup_rate: 1
  zipf: 0.7
  ramp: 2m
  payload: 100B
  match: {size: 8, tick_rate: 4.5, placement: automatic}
faults:
  - {at: 180s, type: crash, nodes: {machines: [4]}, restart_after: 25s}
  - {at: 240s, type: crash, nodes: {machines: [0, 5, 11, 17, 23, 29, 35, 38]}, restart_after: 35s, disk: empty}
  - {at: 350s, for: 60s, type: partition, groups: [["0-779"], ["780-1199"]]}
  - {at: 370s, type: crash, nodes: {machines: [12]}, restart_after: 30s}
