# P5: name=session-33 did not answer node=1 (unavailable); the last fault had been over 30 s before, at time_ns=62116184134
version: 1
name: small
seed: 51320305589
duration: 97s
cluster: {nodes: 7, machines: 2}
config: {registry.transfer_rate: 409KiB}
workload: {actors: 29, lifetime: 181s, rate: 18.25, lookup_rate: 9, zipf: 1.2, fan_out: 1, local_share: 1}
expect: [outage, overload]
faults:
  - {at: 9602ms, for: 37202ms, type: slow, nodes: [1], factor: 9879}
  - {at: 15079ms, for: 8301ms, type: loss, rate: 0.41}
  - {at: 15079ms, for: 8301ms, every: 1579ms, type: leave, nodes: {random: 1}, restart_after: 186ms}
  - {at: 15458ms, for: 2057ms, type: partition, groups: [[3, "5-6"], ["0-2", 4]]}
  - {at: 21362ms, for: 22732ms, every: 1029ms, type: crash, nodes: {random: 1}, restart_after: 184ms, disk: empty}
  - {at: 3102889us, for: 24633ms, type: partition, groups: [[0], ["1-3", 6], ["4-5"]]}
  - {at: 56804ms, type: recover, nodes: all, token_floor: 1125899906842624}
