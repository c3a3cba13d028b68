# As single-bridge, at 21 nodes and after crashes, one-way losses and long delays.
version: 1
name: single-bridge-after-faults
seed: 5508
duration: 71s
cluster: {nodes: 21, machines: 10}
network: {latency: 90us, jitter: 16us, loss: 0.03}
workload: {actors: 1715, rate: 2.25, lookup_rate: 1, local_share: 0.3}
faults:
  - {at: 6778ms, type: crash, nodes: [6], restart_after: 4656ms}
  - {at: 6877ms, for: 8343ms, type: loss, from: ["0-2", "9-13", "17-18"], to: ["0-20"], rate: 1}
  - {at: 10610ms, for: 14258ms, type: delay, latency: 2286ms, jitter: 2807ms}
  - {at: 12161ms, for: 11ms, type: delay, from: [5], to: [0, 2, 4, "9-10", 12, 14, "17-18", 20], latency: 8060ms, jitter: 1ms}
  - {at: 12257ms, for: 23407ms, type: loss, from: [1, "3-4", "9-10", "14-15", "17-18", 20], to: [0, 4, 6, "12-13", 15, "17-20"], rate: 1}
  - {at: 12553ms, for: 13260ms, type: delay, latency: 7535ms, jitter: 641ms}
  - {at: 14213ms, for: 6011ms, type: delay, from: ["0-9", "15-16", 18], to: [0, "2-4", "7-8", 10, "12-17"], latency: 283ms, jitter: 178ms}
  - {at: 18703ms, type: crash, nodes: [6], restart_after: 6269ms, disk: empty}
  - {at: 27150ms, type: partition, groups: [["5-6", 8, "12-14", 16, "18-20"], ["0-4", 7, "10-11", 15, 17]]}
