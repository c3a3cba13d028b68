# A split of the fleet on machines with shared cores and a limit in datagrams. The probes and registry
# transfers that follow it must not overload the survivors into false deaths.
name: fleet-split-under-load
duration: 30s
cluster: {nodes: 1200, machines: 40, cores: 5}
network: {latency: 1ms, jitter: 500us, bandwidth: 600Mbit, queue: 2MiB, datagram_rate: 82000}
workload: {actors: 3000000, lifetime: 33m, rate: 300, lookup_rate: 1, zipf: 0.7, payload: 100B}
faults:
  - {at: 0s, type: slow, nodes: ["0-1199"], factor: 3.7}
  - {at: 3s, type: partition, groups: [["0-779"], ["780-1199"]]}
