# The trace tools hid calls, and a report dated a failover too early (F81)

**Found by** independent model-run tests of the incident tools and of the viewer.

## Symptom

The viewer, `trace explain` and `--actor` omitted dropped one-way messages, denied a name whose requests were all refused, and gave an untraced name 0
callers. A low window hid activations without a sign. A failover of 4 s was reported as 84 s. `trace explain` printed U+202E unescaped.

## Cause

The actor filter had no case for one-way steps, and knew a name only from its activations. Nothing consulted the run's sample. A host's loss was dated
from the first fault that made it unhealthy.

## Fix

The filter takes the workload's name id from the selector, and matches one-way steps. The callers' heading has their totals, or says that the name is
not traced. The chart names the activations that it shows. The loss of a frozen or cut-off host counts from the freeze or the cut. Reports escape
format characters.

## Test

`outage.test.js` in Chromium, and `FailoverFigureTest`.

## Cost

A search for a session name that never started scans the trace.
