# A split under the available policy, which gives the lobby an owner on each side; then a crash.
duration: 45s
cluster: { nodes: 3, machines: 3 }
config:
  ownership.policy: available
  recording.actor_kinds: lobby
  recording.segment_duration: 3s
faults:
  - { at: 5s, for: 15s, type: partition, groups: [["0-1"], ["2"]] }
  - { at: 24s, type: crash, nodes: [0, 1, 2], restart_after: 500ms }
