# S7: name=session-32 did not answer node=6 (unavailable); all 157 calls since time_ns=10609428997 had failed although a quorum had been well connected, with no new fault since time_ns=23000872134
version: 1
name: small
seed: 73000003611
duration: 68s
cluster: {nodes: 29, machines: 14}
workload: {actors: 32, lifetime: 21s, rate: 1.75, lookup_rate: 0.75, zipf: 1.2, match: {size: 3, tick_rate: 25, placement: place_near}}
expect: [outage, overload]
faults:
  - {at: 188ms, for: 736ms, type: delay, from: [24], latency: 5202ms, jitter: 13ms}
  - {at: 1113ms, for: 15234ms, type: partition, groups: [[4], ["0-3", "5-28"]]}
  - {at: 8927ms, for: 8019ms, type: delay, from: [0], latency: 3089ms, jitter: 7ms}
  - {at: 9287ms, for: 1ms, type: partition, groups: [[4], ["0-3", "5-28"]]}
  - {at: 9429ms, for: 5764ms, type: slow, nodes: [19], factor: 1400}
  - {at: 10096ms, for: 22800ms, type: partition, groups: [["0-1", "6-9", "11-12", "16-19", "21-22", "24-28"], ["2-5", 10, "13-15", 20, 23]]}
  - {at: 15053ms, for: 2974ms, type: delay, from: [24], latency: 186ms, jitter: 2ms}
  - {at: 15938ms, for: 10058ms, type: partition, groups: [[19], ["0-18", "20-28"]]}
  - {at: 18425ms, type: crash, nodes: [0, 3, "6-9", 11, "13-15", 19, 23, "27-28"], restart_after: 2885ms, disk: empty}
  - {at: 22488688us, for: 8062ms, type: delay, from: [16], latency: 3368ms, jitter: 755ms}
