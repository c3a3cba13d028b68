# Where the fleet's time goes in 0.5.0

**Questions.** One machine has neither the fleet's network nor its stolen CPU time, so only 40 machines can show:

1. What a process of 8 cores does under the fleet's mix, and where the seconds of a failover go.
2. Whether the changes for speed lower the cores, the latency and the failover times of `matches-cores` and `fleet-cores-faults`, against 0.4.0 on the same machines.
3. Whether starved machines keep their nodes and answer, and whether 715,000 replicated actors start without collapsing the database.
