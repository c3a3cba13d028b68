# Hosts behind seconds of jitter must be evicted together, and stay out.
version: 1
name: jittery-hosts-return
seed: 417039190
duration: 75s
cluster: {nodes: 34, machines: 17}
network: {latency: 51us, jitter: 375us, mtu: 1280}
config: {link.router_threshold: 0}
workload: {actors: 1476, rate: 0.25, lookup_rate: 0.25, zipf: 1.2, fan_out: 1, local_share: 0.3}
expect: [outage, overload]
faults:
  - {at: 2740ms, for: 16917ms, type: delay, from: [3, "6-8", "10-11", 14, "16-17", 19, "21-23", "27-28", "31-32"], to: [0, "2-4", "6-7", 14, "16-17", "21-22", "24-25", 27, "32-33"], latency: 236ms, jitter: 112ms}
  - {at: 3204ms, for: 748ms, type: delay, from: [0, "3-7", "10-14", 16, 18, "21-22", 24, "27-29", "31-32"], to: ["2-4", "8-11", 16, 18, "21-22", 24, 26, "29-32"], latency: 833ms, jitter: 69ms}
  - {at: 3259ms, for: 9743ms, type: clock, nodes: ["28-29"], drift_ppm: -707}
  - {at: 3385ms, for: 721ms, type: clock, nodes: [33], drift_ppm: -257}
  - {at: 3654ms, type: crash, nodes: [27], restart_after: 7421ms, disk: stale}
  - {at: 3681ms, type: clock, nodes: [30], wall_step: -18s}
  - {at: 4580ms, for: 2931ms, type: delay, latency: 7293ms, jitter: 1ms}
  - {at: 9731ms, type: crash, nodes: [32], restart_after: 5337ms, disk: empty}
  - {at: 11931ms, type: clock, nodes: ["0-4", 6, "8-25", 28, "32-33"], wall_step: 6268s}
  - {at: 14903ms, type: delay, from: [5, "7-8", "10-12", "14-16", "20-21", 23, 25, 27, 31, 33], latency: 1ms, jitter: 2767ms}
  - {at: 15902ms, for: 23931ms, type: clock, nodes: [0, "3-7", "10-14", 16, 18, "21-22", 24, "27-29", "31-32"], drift_ppm: 909}
  - {at: 25690ms, type: clock, nodes: [0, "3-7", "10-14", 16, 18, "21-22", 24, "27-29", "31-32"], wall_step: 1775s}
