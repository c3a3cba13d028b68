# A host behind seconds of jitter must fail its trials.
version: 1
name: jittery-host-passes-trials
seed: 417017155
duration: 71s
cluster: {nodes: 4, machines: 4}
config: {ownership.policy: available}
workload: {actors: 46, rate: 21, lookup_rate: 10.5, zipf: 0.8, local_share: 0.3, durable_share: 0.2}
expect: [outage, overload]
faults:
  - {at: 12593ms, type: leave, nodes: [2], restart_after: 8909ms}
  - {at: 13110ms, for: 20858ms, every: 534ms, type: leave, nodes: {random: 1}, restart_after: 72ms}
  - {at: 13295ms, type: leave, nodes: ["0-1", 3], restart_after: 9491ms}
  - {at: 16067ms, for: 19628ms, type: corrupt, rate: 0.03}
  - {at: 19347ms, type: leave, nodes: ["0-1"], restart_after: 8928ms}
  - {at: 22172ms, type: leave, nodes: [2], restart_after: 680ms}
  - {at: 22788ms, type: leave, nodes: [0], restart_after: 8355ms}
  - {at: 25167ms, for: 7435ms, every: 414ms, type: leave, nodes: {random: 1}, restart_after: 57ms}
  - {at: 26535ms, type: leave, nodes: [0, 3], restart_after: 6643ms}
  - {at: 25498316us, type: leave, nodes: [3], restart_after: 2302ms}
  - {at: 31894638us, type: delay, to: [3], latency: 134ms, jitter: 3306ms}
