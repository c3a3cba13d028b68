# Two owners for some names: a split under the available policy. The name is markup on purpose.
name: "<img src=x onerror=alert(1)>"
duration: 45s
cluster: { nodes: 9, machines: 3 }
# The eviction follows the verdicts, so that an explanation has every kind of step.
config: { ownership.policy: available, view.eviction_timeout: 5s }
workload: { actors: 60, rate: 10, zipf: 0 }
faults:
  - { at: 5s, for: 20s, type: partition, groups: [["0-5"], ["6-8"]] }
  - { at: 32s, type: crash, nodes: [4] }
