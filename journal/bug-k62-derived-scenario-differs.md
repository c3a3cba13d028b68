# K62: the derived scenario was another cluster

**Found by** an independent, model-run test. Its rerun passed without the incident, because gateways voted, `set-max-pause` was missing, each core was a process, or a failed drain dated the `leave`.
`recordings collect` omitted the cores that a restart had removed.

**Cause.** The scenario had only the counts of nodes and machines, although the recorded views have the rest. The survey never withdrew a drain, and the node asked only its running cores' recorders.

**Fix.** `NodeOrder` numbers the nodes by machine and process. `ClusterInference` writes `non_hosts`, `node_cores` and `max_pause` faults, and warns of uneven machines or processes, of different configurations and of a changed wire version.
`CancelDrain` resets the drain's time. The node lists the cores' directories on its disk.

**Tests.** `DerivedScenarioTest` and `CoresCommandTest`.

**Not done.** Views are recorded without zones, so those are not inferred. A process without the role `host` appears as one for each core.

**Cost.** None.
