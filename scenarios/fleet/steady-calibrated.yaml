# steady.yaml for the simulator, with the costs that docs/fleet.md measured on crowded machines.
name: fleet-steady-calibrated
duration: 10s
cluster: {nodes: 1200, machines: 40}
network: {latency: 2ms, jitter: 2ms, bandwidth: 90Mbit, queue: 2MiB}
workload: {actors: 3000000, lifetime: 33m, rate: 600, lookup_rate: 1, zipf: 0.3, payload: 100B}
faults:
  - {at: 0s, type: slow, nodes: ["0-1199"], factor: 2.4}
