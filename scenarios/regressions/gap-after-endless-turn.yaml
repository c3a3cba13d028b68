# S10: the one-way message_id=1-0-5467 to name=relay-0 was neither handled nor dropped, and no node on its path had failed by time_ns=74363973774
version: 1
name: small
seed: 80000011442
duration: 82s
cluster: {nodes: 7, machines: 2}
workload: {actors: 131, lifetime: 16s, rate: 5.75, lookup_rate: 2.75, zipf: 1.2, local_share: 1, durable_share: 1, match: {size: 7, tick_rate: 2, placement: automatic}, relay: {pairs: 3, rate: 5.25, idle_timeout: 2351ms, parallel: true}, alarm: {names: 4, rate: 21.25, failure_share: 0.2, idle_timeout: 1714ms}}
expect: [outage, overload]
faults:
  - {at: 2041ms, for: 271ms, type: loss, to: [0, "2-3"], rate: 1}
  - {at: 2590ms, for: 2694ms, type: loss, from: [1], rate: 1}
  - {at: 2773ms, type: crash, nodes: [0, "2-3"], restart_after: 9124ms, disk: empty}
  - {at: 9904ms, for: 6925ms, type: loss, from: [0], rate: 1}
  - {at: 11897ms, for: 26451ms, type: slow, nodes: [0, "2-3"], factor: 235}
  - {at: 16905ms, for: 29881ms, type: slow_handler, length: 402ms, busy_share: 0.8}
  - {at: 2896ms, for: 1859ms, type: store_stall}
  - {at: 20595ms, for: 1220ms, type: store_stall}
