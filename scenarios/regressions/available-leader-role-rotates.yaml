# A leader that had just taken the role gave it up for lack of witnesses, and so did every successor.
version: 1
name: small
seed: 8701401641
duration: 94s
cluster: {nodes: 50, machines: 50}
network: {latency: 71us, jitter: 13us, loss: 0.03, mtu: 1280}
config: {ownership.policy: available}
workload: {actors: 66, lifetime: 77s, rate: 0.75, lookup_rate: 0.25, zipf: 1.2, local_share: 1, relay: {pairs: 39, rate: 0.75}}
expect: [outage, overload]
faults:
  - {at: 9392ms, for: 11561ms, type: loss, rate: 0.45}
  - {at: 9392ms, for: 11561ms, every: 759ms, type: leave, nodes: {random: 1}, restart_after: 154ms}
  - {at: 9512ms, for: 48665ms, type: delay, from: [0, 6, 13, 18, "40-41", 49], to: ["3-4", "7-8", "10-12", "14-15", "19-20", "22-25", "27-28", "30-39", "42-48"], latency: 1050ms, jitter: 288ms}
  - {at: 18592ms, type: crash, nodes: ["0-1", "4-5", "7-9", "12-14", 20, "22-26", 29, "31-32", "34-40", 43, "45-46", "48-49"], restart_after: 28366ms, disk: empty}
  - {at: 21005ms, for: 9204ms, type: delay, to: [14], latency: 12ms, jitter: 59ms}
  - {at: 24217ms, for: 721ms, type: delay, latency: 1537ms, jitter: 1351ms}
