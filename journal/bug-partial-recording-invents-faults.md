# Periods and wrapped rings gave false violations and invented crashes (F76)

**Found by** an independent model-run test of the incident tools, and a sweep that replayed simulated recordings of generated faults with random
periods and deleted segments.

## Symptom

A period that began in a freeze failed S1 and P4, and one that ended in it had no fault. After a control ring had wrapped, an old restart became a
crash with an empty disk, and a P2 violation.

## Cause

The replay took what it could not see for what had not happened:

- Activations entered the trace as running although their lease had expired, and a pause was seen only at its end.
- A successor's unrecorded datagrams were credited to its predecessor, and a missing start meant an empty disk.

The sweep and the new tests found more:

- An exit was postponed by the clock error past an immediate restart (P5).
- A period that began in a merge lost the node's own eviction (P3).
- An evicted node's baseline has no members, and its readmission reports only changes (P5).
- An eviction was missed if the newer view entered the trace first (P4).
- A cluster had to recover although its disks were lost before the period, or just after a rounded restart time (P5).
- A killed process had flushed an activation's start, but not its lease (S1).
- A deadline from before a gap made a pause.
- Identical datagrams of a cluster without a quorum were paired one copy off, which made a loss, or a delay of 200 ms.
- A period's last second counted as unflushed, which hid a real overlap.

## Fix

Each of these has its own rule now. The first entry after a period shows a pause that spans its end. The data ring dates a start; without one, the
predecessor's end is a gap and not a crash. Peers' tables tell a leave from a crash. Every unrecorded interval has a warning. A first version trusted
the activations of a process that peers saw leave, and gave false S1 violations in 12 of 80 whole recordings: only the data loop's last entry proves a
flush.

## Test

`PartialRecordingTest`, which also requires S1 for four periods of a recording with two real owners. On new seeds, the sweep found no
false violation in 960 replays of 60 recordings.

## Cost

A period opens one more segment of each ring. A node that is frozen or cut off when its recording ends still looks crashed, and the scenario says so.
An exit inside a gap may get the wrong type, which it also says.

## Why a wrapped control ring cannot pass

The original case, one kill and a control ring of 64 KiB, now replays without a violation, and exits with 4 (inconclusive) where its script expects 0. That is the right status.
On real processes the ring had lost 25 s of the restarted node, and 5 s of its predecessor. Only that ring holds the node's verdicts on its peers, and re-executes its votes and grants. A run in which the node
marked a healthy peer dead (S2), or missed a crash (P2), in that time can leave the same files. The data ring and the peers date the restart, but do not show those.

With `--from` just after the time that the warning names, the same recordings pass with status 0. `PartialRecordingTest.passesOnlyAPeriodThatAWrappedControlRingCovers` asserts both results.
