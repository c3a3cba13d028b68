# S7: name=session-0 did not answer node=5 (unavailable); all 42 calls since time_ns=22135780883 had failed although a quorum had been well connected, with no new fault since time_ns=21369486935
version: 1
name: mute-cores-under-available
seed: 9500002143
duration: 38s
cluster: {nodes: 12, machines: 4, node_cores: 4}
config: {ownership.policy: available}
workload: {actors: 1126, rate: 2, zipf: 1.2}
expect: [outage, overload]
faults:
  - {at: 2s, type: leave, nodes: [7], force: true}
  - {at: 18s, type: loss, from: [0, 3, 9], rate: 1}
