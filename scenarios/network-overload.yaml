# Sparse traffic that needs about 1.4 times the bandwidth of every machine. The excess must be refused,
# and the failure detector's probes must not wait in full queues. The overload never ends, so the verdict is inconclusive.
name: network-overload
duration: 12s
cluster: {nodes: 240, machines: 8}
network: {bandwidth: 100Mbit, queue: 2MiB}
workload: {actors: 60000, rate: 2000, zipf: 0.3, payload: 100B}
