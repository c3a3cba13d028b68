# Only a leaver's disk knows the decision that gives the others a quorum.
version: 1
name: leaver-knows-last-decision
seed: 5120090892
duration: 99s
cluster: {nodes: 4, machines: 4}
network: {latency: 7756us, jitter: 10us, mtu: 1280}
config: {link.router_threshold: 0}
workload: {actors: 12, lifetime: 90s, rate: 52.5, lookup_rate: 5.25, payload: 2100B}
expect: [outage, overload]
faults:
  - {at: 15010ms, for: 526ms, type: loss, from: [0], rate: 1}
  - {at: 19978ms, for: 5203ms, type: loss, rate: 0.2}
  - {at: 19978ms, for: 5203ms, every: 1345ms, type: leave, nodes: {random: 1}, restart_after: 143ms}
  - {at: 25257ms, for: 3294ms, type: partition, groups: [[0, 2], [1, 3]]}
  - {at: 25445ms, for: 7699ms, type: loss, to: [0, 2], rate: 1}
  - {at: 25961ms, for: 873ms, type: loss, from: [0, 2], rate: 1}
  - {at: 26519ms, for: 9398ms, type: partition, groups: [[0, 2], [1, 3]]}
  - {at: 28617ms, for: 4708ms, type: partition, groups: [[0, 2], [1, 3]]}
  - {at: 25657642us, type: crash, nodes: [1], restart_after: 382ms, disk: empty}
  - {at: 35630642us, for: 3117ms, type: partition, groups: [[1], [0, "2-3"]]}
  - {at: 38317642us, for: 10651ms, type: loss, from: [1], rate: 1}
  - {at: 58968642us, type: recover, nodes: all, token_floor: 755914244096}
