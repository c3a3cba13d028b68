# Open failures

Each file fails with `./kinetra run FILE` at b28b0cd2, and its first line names the violation. A later change can alter a schedule's course without fixing its cause, so also try
`./kinetra search FILE --own-faults --seeds 1..200`. Move a file to `scenarios/regressions` with its fix.

- `seed-*.yaml` are the failures of 9,750 fresh seeds with 3 to 50 nodes. They are not shrunk.
- `lookup-outlives-eviction.yaml` is the shrunk P4 failure among them. A lookup's result apparently waits in the executor while its owner is evicted.
- `returned-tell-after-release.yaml` is [the open case of releases](../moves.md#an-open-case).
- `passes-unless-releases-use-a-node-barrier.yaml` is the exception: it passes, and failed with the first attempt to fix that case.
