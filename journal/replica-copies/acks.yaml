# The traffic of "First ack against both acks" in ../replica-copies.md. Each row adds one fault.
name: acks
duration: 20s
cluster: {nodes: 9, zones: 3}
workload:
  actors: 120
  rate: 40
  ramp: 2s
  match: {size: 3, tick_rate: 30, placement: explicit, replicated: true}
