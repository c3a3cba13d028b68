# P2: observer=13 marked node=20 generation=1 dead 15.924 s after its crash at time_ns=30953184134; expected at most 15 s
version: 1
name: small
seed: 51320103039
duration: 72s
cluster: {nodes: 41, machines: 20}
network: {latency: 927us, jitter: 2036us}
workload: {actors: 2335, lifetime: 285s, rate: 0.25, lookup_rate: 0.25, zipf: 0.8, local_share: 1, durable_share: 1, relay: {pairs: 2, rate: 2.75, stop_share: 0.05, parallel: true}}
expect: [outage, overload]
faults:
  - {at: 11906ms, type: delay, to: [0, 4, "6-8", "11-12", "16-17", 19, 22, "24-25", 27, 30, "32-33", "35-36", 39], latency: 5300ms, jitter: 3448ms}
  - {at: 12399ms, for: 23567ms, every: 4413ms, type: crash, nodes: {random: 1}, restart_after: 685ms, disk: stale}
  - {at: 15321ms, for: 4477ms, type: bandwidth, rate: 5904kbit}
  - {at: 18694ms, for: 4801ms, type: delay, latency: 84ms, jitter: 10ms}
