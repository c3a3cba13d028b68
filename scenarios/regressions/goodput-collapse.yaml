# A machine that is offered five times its capacity keeps answering.
name: goodput-collapse
duration: 24s
cluster: {nodes: 16, machines: 4}
config: {link.router_threshold: 0, placement.enabled: false}
workload: {actors: 4000, rate: 1200, zipf: 0, payload: 900B}
faults:
  - {at: 1s, type: slow, nodes: {machines: [3]}, factor: 100}
