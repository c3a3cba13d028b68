# S6: the drain that began at time_ns=24557184134 failed, although another node could have taken its actors: no other member stays to take the actors of one that must stop; actor_count=10, among them session/session-6: its move was not complete
version: 1
name: replicated-inputs
seed: 8300000604
duration: 73s
cluster: {nodes: 4, machines: 4, non_hosts: [1]}
network: {latency: 440us, jitter: 34us}
config: {registry.reclaim_window: 1s, routing.cache_size: 2, wire.max_version: 6}
workload: {actors: 20, rate: 2, inputs: {clients: 18, rate: 10, failure_share: 0.001, replicated: true}}
expect: [outage, overload]
faults:
  - {at: 16945ms, for: 20222ms, every: 2417ms, type: leave, nodes: {random: 2}, restart_after: 86ms}
  - {at: 12753ms, for: 20824ms, type: read_only_disk, nodes: [0, 3]}
  - {at: 11900ms, type: crash, nodes: [1], restart_after: 7960ms, disk: empty}
  - {at: 2075ms, for: 1347ms, type: store_stall}
  - {at: 9252ms, for: 4380ms, type: store_stall}
  - {at: 15214ms, type: wire, nodes: ["0-1"], max_version: 7}
  - {at: 15214ms, type: leave, nodes: ["0-1"], restart_after: 520ms, force: true}
  - {at: 19895ms, type: wire, nodes: ["0-1"], max_version: 6}
  - {at: 19895ms, type: leave, nodes: ["0-1"], restart_after: 340ms, force: true}
  - {at: 22837ms, type: wire, nodes: all, max_version: 7}
  - {at: 22837ms, for: 12s, every: 1s, type: wire, nodes: {random: 1}, activate: 7}
  - {at: 22837ms, type: leave, nodes: [1], restart_after: 221ms, force: true}
  - {at: 25091ms, type: leave, nodes: [0], restart_after: 198ms, force: true}
  - {at: 26600ms, type: leave, nodes: [3], restart_after: 653ms, force: true}
  - {at: 27913ms, type: leave, nodes: [2], restart_after: 349ms, force: true}
