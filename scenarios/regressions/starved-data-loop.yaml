# S7: name=session-4 did not answer node=1 (overloaded); all 282 calls since time_ns=2533236027 had failed although a quorum had been well connected, with no new fault since time_ns=1292184134
version: 1
name: small
seed: 720790
duration: 18s
cluster: {nodes: 4, machines: 4}
workload: {actors: 7, rate: 45.5, payload: 2708B, fan_out: 2}
expect: [outage, overload]
faults:
  - {at: 1s, for: 21s, type: slow, nodes: [3], factor: 1109}
