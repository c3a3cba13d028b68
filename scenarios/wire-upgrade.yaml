# Rolls a build with wire version 7 in, back and in again under load, and then activates the version.
name: wire-upgrade
duration: 50s
cluster: {nodes: 6, machines: 3}
workload: {actors: 6000, rate: 500, lookup_rate: 5}
faults:
  - {at: 1s, type: wire, nodes: all, max_version: 7}
  - {at: 1s, type: leave, nodes: {machines: [0]}, restart_after: 1s}
  - {at: 5s, type: leave, nodes: {machines: [1]}, restart_after: 1s}
  # Refused, because machine 2 still runs the old build. That is what allows the rollback.
  - {at: 8s, type: wire, nodes: [0], activate: 7}
  - {at: 9s, type: wire, nodes: all, max_version: 6}
  - {at: 9s, type: leave, nodes: {machines: [1]}, restart_after: 1s}
  - {at: 13s, type: leave, nodes: {machines: [0]}, restart_after: 1s}
  - {at: 20s, type: wire, nodes: all, max_version: 7}
  - {at: 20s, type: leave, nodes: {machines: [0]}, restart_after: 1s}
  - {at: 24s, type: leave, nodes: {machines: [1]}, restart_after: 1s}
  - {at: 28s, type: leave, nodes: {machines: [2]}, restart_after: 1s}
  - {at: 32s, type: wire, nodes: [0], activate: 7}
  - {at: 36s, type: leave, nodes: {machines: [1]}, restart_after: 1s}
