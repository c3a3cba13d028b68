# P2: observer=21 marked node=28 generation=6 dead 22.854 s after its crash at time_ns=21526184134; expected at most 15 s
version: 1
name: small
seed: 84592
duration: 44s
cluster: {nodes: 50, machines: 12}
network: {latency: 192us, jitter: 320us}
workload: {actors: 1527, rate: 0.5, lookup_rate: 0.25, fan_out: 2, local_share: 1}
faults:
  - {at: 1360ms, type: pause, nodes: [0, 6, 19, 25], length: 9369ms}
  - {at: 5536ms, for: 5779ms, type: partition, groups: [[2, "4-7", "16-18", "21-24", 28, "31-32", "35-36", 38, "41-45", 48], [1, 10, "13-14", "19-20", 26, "39-40", "46-47", 49]]}
  - {at: 6619ms, type: leave, nodes: [0, 2, "4-5", "7-8", "10-11", "13-14", 17, 19, 22, "25-27", 36, "38-40", "43-44", "48-49"], restart_after: 1256ms}
  - {at: 12660ms, type: pause, nodes: ["0-2", 4, 6, 9, "11-12", "14-15", 18, "23-25", "27-28", 30, "33-36", "40-41", 43], length: 5ms}
  - {at: 13842ms, for: 13836ms, type: partition, groups: [[0, 6, 19, 25], ["1-5", "7-18", "20-24", "26-49"]]}
  - {at: 14810ms, for: 2555ms, type: loss, from: ["0-1", "5-7", "12-13", "16-20", "24-25", "28-29", "33-34", 36, "38-42", 45], to: [9], rate: 1, min_size: 1303B}
  - {at: 15363ms, for: 12008ms, type: partition, groups: [[0, 2, "4-5", "7-8", "10-11", "13-14", 17, 19, 22, "25-27", 36, "38-40", "43-44", "48-49"], [1, 3, 6, 9, 12, "15-16", 18, "20-21", "23-24", "28-32", "34-35", 37, "41-42", "45-47"]]}
  - {at: 18159ms, type: pause, nodes: [2, 5, "7-9", "11-15", "17-19", "24-25", 28, 33, "35-36", 40, "42-43", 45, 47, 49], length: 19783ms}
  - {at: 20714ms, type: crash, nodes: ["0-1", "5-7", "12-13", "16-20", "24-25", "28-29", "33-34", 36, "38-42", 45], restart_after: 1481ms, disk: stale}
  - {at: 21366ms, for: 12869ms, type: partition, groups: [[2, 5, "7-9", "11-15", "17-19", "24-25", 28, 33, "35-36", 40, "42-43", 45, 47, 49], ["0-1", "3-4", 6, 10, 16, "20-23", "26-27", "29-32", 34, "37-39", 41, 44, 46, 48]]}
  - {at: 22922ms, type: crash, nodes: [30], restart_after: 23654ms, disk: empty}
