# Hosts that cannot serve must stay out of the view.
version: 1
name: delayed-hosts-return-2
seed: 417022166
duration: 101s
cluster: {nodes: 25, machines: 25}
workload: {actors: 221, rate: 0.5, lookup_rate: 0.5, zipf: 0.8, local_share: 0.3}
expect: [outage, overload]
faults:
  - {at: 25932ms, for: 8940ms, type: loss, from: [20], to: [17], rate: 1, min_size: 84B}
  - {at: 26789ms, for: 38225ms, type: delay, to: ["0-1", 10, 13, 16, "19-21", 23], latency: 815ms, jitter: 847ms}
