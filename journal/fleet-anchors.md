# The busy fleet with anchors

**Questions.** Simulated copies of `matches-faults` now fail over quickly, but the simulator has no scheduler, compiler or tunnel, and 32 cores carry a tenth of
that load. So only 40 machines of 8 cores can show:

1. Whether a machine, a fifth and a third fail over within 5, 7 and 10 s, with automatic and with explicit placement.
2. Whether `matches-faults` and `faults-under-load` pass with 1,200 processes.
3. What the same messages cost on 40 processes with `node.cores=8`.
4. Whether replicated matches keep every state through a lost zone when their copies cross a real network (`replicated-zones`, 30 machines and one for PostgreSQL).
