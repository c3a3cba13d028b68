# S2: observer=2 marked node=29 incarnation=(13, 0) dead with cause=suspicion_timeout, although both had been healthy and connected for 5 s
version: 1
name: small
seed: 36786
duration: 31s
cluster: {nodes: 39, machines: 2}
network: {latency: 66us, jitter: 26us, loss: 0.03}
config: {ownership.policy: available}
workload: {actors: 203, lifetime: 27s, rate: 1.75, lookup_rate: 1.75, zipf: 1.2, local_share: 1}
faults:
  - {at: 5349ms, for: 17493ms, type: delay, from: [30], latency: 9ms, jitter: 861ms}
  - {at: 14363ms, type: pause, nodes: [10, 24, 32, 38], length: 8189ms}
  - {at: 17751ms, type: leave, nodes: ["20-38"], restart_after: 9809ms}
  - {at: 18678ms, for: 7779ms, type: corrupt, rate: 0.68}
  - {at: 21685ms, for: 10s, every: 3097ms, type: pause, nodes: {random: 1}, length: 2670ms}
  - {at: 23255ms, type: crash, nodes: [12]}
  - {at: 23990ms, type: leave, nodes: ["1-3", 5, 7, 9, 12, "15-19"]}
  - {at: 24457ms, type: pause, nodes: ["1-2", "4-5", 11, "13-14", 16, 18, 20, 25, 28], length: 2378ms}
  - {at: 26500ms, type: delay, from: ["1-3", "5-6", "11-12", 15, 17, "20-21", "23-24", 26, 29, "33-35", 38], to: [10, 24, 32, 38], latency: 5s, jitter: 0s}
  - {at: 27700ms, type: leave, nodes: [0, "2-6", 9, 11, 14]}
