# Open failures

Each file fails with `./kinetra run FILE` at b28b0cd2, and its first line names the violation. A later change can alter a schedule's course without fixing its cause, so also try
`./kinetra search FILE --own-faults --seeds 1..200`. Move a file to `scenarios/regressions` with its fix.

- `seed-*.yaml` are the failures of 9,750 fresh seeds with 3 to 50 nodes. They are not shrunk.
