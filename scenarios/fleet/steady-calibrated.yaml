# steady.yaml for the simulator, with the costs of crowded machines; journal/fleet-prediction.md gives the calibration.
# Three of the eight cores go to the network stack, the control loops and the hypervisor.
name: fleet-steady-calibrated
duration: 1s
cluster: {nodes: 1200, machines: 40, cores: 5}
network: {latency: 1ms, jitter: 500us, bandwidth: 600Mbit, queue: 2MiB, datagram_rate: 82000}
workload: {actors: 3000000, lifetime: 33m, rate: 6000, lookup_rate: 1, zipf: 0.3, payload: 100B}
faults:
  - {at: 0s, type: slow, nodes: all, factor: 3.7}
