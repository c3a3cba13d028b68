# S7: name=session-55 did not answer node=17 (unknown); all 9 calls since time_ns=57963153833 had failed although a quorum had been well connected, with no new fault since time_ns=57580518970
version: 1
name: small
seed: 8701503555
duration: 85s
cluster: {nodes: 49, machines: 2}
network: {latency: 1030us, jitter: 1365us, loss: 0.03}
config: {link.router_threshold: 0}
workload: {actors: 185, rate: 1.5, lookup_rate: 0.25, zipf: 0.8, durable_share: 1}
expect: [outage, overload]
faults:
  - {at: 3323ms, for: 2971ms, type: partition, groups: [[35], ["0-34", "36-48"]]}
  - {at: 4882ms, type: delay, latency: 345ms, jitter: 82ms}
  - {at: 5584ms, for: 2ms, type: delay, latency: 3661ms, jitter: 171ms}
  - {at: 22060ms, for: 9552ms, type: delay, latency: 99ms, jitter: 625ms}
  - {at: 24806ms, for: 5220ms, type: delay, from: ["25-48"], to: [5, 12, 14, 23, 25, 33, "36-38", 40, 48], latency: 29ms, jitter: 4498ms}
  - {at: 26115ms, type: crash, nodes: [2, "4-5", 7, "9-10", 13, 16, 18, 20, "23-24", "26-28", 35, "37-40", "42-45"], restart_after: 8107ms}
  - {at: 28181ms, for: 19036ms, every: 320ms, type: crash, nodes: {random: 1}, restart_after: 2753ms}
  - {at: 28650ms, for: 590ms, type: partition, groups: [[9], ["0-8", "10-48"]]}
