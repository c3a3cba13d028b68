# A lost machine, a lost fifth with empty disks, and a split with a crash on the larger side.
# The split's 750 survivors then carry about 5,400 requests/s each.
name: fleet-faults-under-load
duration: 400s
cluster: {nodes: 1200, machines: 40}
workload: {actors: 3000000, lifetime: 33m, rate: 3400, lookup_rate: 1, zipf: 0.7, payload: 100B, ramp: 100s}
faults:
  - {at: 120s, type: crash, nodes: {machines: [4]}, restart_after: 25s}
  - {at: 180s, type: crash, nodes: {machines: [0, 5, 11, 17, 23, 29, 35, 38]}, restart_after: 35s, disk: empty}
  - {at: 290s, for: 60s, type: partition, groups: [["0-779"], ["780-1199"]]}
  - {at: 310s, type: crash, nodes: {machines: [12]}, restart_after: 30s}
