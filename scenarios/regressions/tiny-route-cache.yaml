# P5: name=session-8 did not answer node=1 (unavailable); the last fault had been over 30 s before, at time_ns=68490515
version: 1
name: small
seed: 1856
duration: 34s
cluster: {nodes: 2, machines: 2}
config: {routing.cache_size: 2}
workload: {actors: 7, lifetime: 43s, rate: 27.25, lookup_rate: 13.5, zipf: 0.8, fan_out: 1, local_share: 1}
