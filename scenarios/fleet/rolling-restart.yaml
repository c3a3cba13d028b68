# Every machine's 30 nodes restart gracefully in turn.
name: fleet-rolling-restart
duration: 280s
cluster: {nodes: 1200, machines: 40}
workload: {actors: 3000000, lifetime: 33m, rate: 50, lookup_rate: 1, zipf: 0.8, payload: 100B}
faults:
  - {at: 10s, type: leave, nodes: {machines: [0]}, restart_after: 2s}
  - {at: 16s, type: leave, nodes: {machines: [1]}, restart_after: 2s}
  - {at: 22s, type: leave, nodes: {machines: [2]}, restart_after: 2s}
  - {at: 28s, type: leave, nodes: {machines: [3]}, restart_after: 2s}
  - {at: 34s, type: leave, nodes: {machines: [4]}, restart_after: 2s}
  - {at: 40s, type: leave, nodes: {machines: [5]}, restart_after: 2s}
  - {at: 46s, type: leave, nodes: {machines: [6]}, restart_after: 2s}
  - {at: 52s, type: leave, nodes: {machines: [7]}, restart_after: 2s}
  - {at: 58s, type: leave, nodes: {machines: [8]}, restart_after: 2s}
  - {at: 64s, type: leave, nodes: {machines: [9]}, restart_after: 2s}
  - {at: 70s, type: leave, nodes: {machines: [10]}, restart_after: 2s}
  - {at: 76s, type: leave, nodes: {machines: [11]}, restart_after: 2s}
  - {at: 82s, type: leave, nodes: {machines: [12]}, restart_after: 2s}
  - {at: 88s, type: leave, nodes: {machines: [13]}, restart_after: 2s}
  - {at: 94s, type: leave, nodes: {machines: [14]}, restart_after: 2s}
  - {at: 100s, type: leave, nodes: {machines: [15]}, restart_after: 2s}
  - {at: 106s, type: leave, nodes: {machines: [16]}, restart_after: 2s}
  - {at: 112s, type: leave, nodes: {machines: [17]}, restart_after: 2s}
  - {at: 118s, type: leave, nodes: {machines: [18]}, restart_after: 2s}
  - {at: 124s, type: leave, nodes: {machines: [19]}, restart_after: 2s}
  - {at: 130s, type: leave, nodes: {machines: [20]}, restart_after: 2s}
  - {at: 136s, type: leave, nodes: {machines: [21]}, restart_after: 2s}
  - {at: 142s, type: leave, nodes: {machines: [22]}, restart_after: 2s}
  - {at: 148s, type: leave, nodes: {machines: [23]}, restart_after: 2s}
  - {at: 154s, type: leave, nodes: {machines: [24]}, restart_after: 2s}
  - {at: 160s, type: leave, nodes: {machines: [25]}, restart_after: 2s}
  - {at: 166s, type: leave, nodes: {machines: [26]}, restart_after: 2s}
  - {at: 172s, type: leave, nodes: {machines: [27]}, restart_after: 2s}
  - {at: 178s, type: leave, nodes: {machines: [28]}, restart_after: 2s}
  - {at: 184s, type: leave, nodes: {machines: [29]}, restart_after: 2s}
  - {at: 190s, type: leave, nodes: {machines: [30]}, restart_after: 2s}
  - {at: 196s, type: leave, nodes: {machines: [31]}, restart_after: 2s}
  - {at: 202s, type: leave, nodes: {machines: [32]}, restart_after: 2s}
  - {at: 208s, type: leave, nodes: {machines: [33]}, restart_after: 2s}
  - {at: 214s, type: leave, nodes: {machines: [34]}, restart_after: 2s}
  - {at: 220s, type: leave, nodes: {machines: [35]}, restart_after: 2s}
  - {at: 226s, type: leave, nodes: {machines: [36]}, restart_after: 2s}
  - {at: 232s, type: leave, nodes: {machines: [37]}, restart_after: 2s}
  - {at: 238s, type: leave, nodes: {machines: [38]}, restart_after: 2s}
  - {at: 244s, type: leave, nodes: {machines: [39]}, restart_after: 2s}
