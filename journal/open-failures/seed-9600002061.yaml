# P4: name=session-0 did not answer node=7 (unavailable); all 22 calls of that node since time_ns=15007755860 had failed although activation=6:1049685435722 ran on a healthy host
version: 1
name: cores
seed: 9600002061
duration: 52s
cluster: {nodes: 13, machines: 4, node_cores: 4}
network: {latency: 53us, jitter: 29us, loss: 0.01}
config: {link.router_threshold: 0}
workload: {actors: 11, rate: 4.5, zipf: 0.8}
expect: [outage, overload]
faults:
  - {at: 446ms, for: 19s, every: 3154ms, type: leave, nodes: {random: 1}, restart_after: 200ms}
  - {at: 2s, for: 53s, type: read_only_disk, nodes: [5, 8]}
