# Replicated matches at 30 Hz in three zones. A process is killed, a machine falls silent, a zone is lost and returns
# empty, and another is cut off. The failures are over 60 s apart, so no state may be lost (S11).
# Several machines need one database in KINETRA_STORE_URL. On one machine, try
#   --set cluster.nodes=6 --set cluster.machines=6 --set workload.actors=60
name: fleet-replicated-zones
duration: 340s
cluster: {nodes: 240, machines: 30, zones: 3}
workload:
  actors: 13200
  rate: 50
  lookup_rate: 1
  ramp: 40s
  match: {size: 10, tick_rate: 30, placement: explicit, replicated: true, state_size: 4KiB}
faults:
  - {at: 50s, type: crash, nodes: [1], restart_after: 5s, witnessed: true}
  - {at: 120s, type: crash, nodes: {machines: [4]}, restart_after: 20s}
  - {at: 195s, type: crash, nodes: {zones: [0]}, restart_after: 20s, disk: empty}
  - {at: 275s, for: 20s, type: partition, groups: [{zones: [1]}, {zones: [0, 2]}]}
