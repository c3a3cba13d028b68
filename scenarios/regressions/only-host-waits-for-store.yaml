# S6: name=session-24 did not answer node=1 (unknown); 2 requests on this path that began in one second ended as unknown during a planned move
version: 1
name: replicated
seed: 39000000267
duration: 65s
cluster: {nodes: 4, machines: 4, non_hosts: ["0-2"]}
workload: {actors: 48, lifetime: 40s, rate: 3, lookup_rate: 0.5, match: {size: 2, tick_rate: 5, placement: explicit, replicated: true, state_size: 400B}}
expect: [outage, overload]
faults:
  - {at: 16023ms, for: 11214ms, every: 583ms, type: leave, nodes: {random: 1}, restart_after: 80ms, force: true}
  - {at: 22769ms, for: 1505ms, type: loss, rate: 0.03}
  - {at: 24731ms, for: 540ms, type: loss, rate: 0.03}
  - {at: 25004ms, for: 4465ms, type: loss, rate: 0.03}
  - {at: 4895ms, for: 24192ms, type: store_stall}
  - {at: 6218ms, for: 1185ms, type: store_stall}
  - {at: 17751ms, for: 1333ms, type: store_stall}
