# Each machine's network is about two thirds full when one of them loses everything for 3 s.
# Retries from 36,000 links must not keep that machine overloaded afterwards.
name: machine-overload
duration: 15s
cluster: {nodes: 1200, machines: 40}
network: {bandwidth: 60Mbit}
workload: {actors: 60000, rate: 300, zipf: 0, payload: 100B}
faults:
  - {at: 2s, for: 2s, type: loss, rate: 0.9, to: {machines: [1]}}
