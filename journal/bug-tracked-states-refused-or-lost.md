# Tracking a moved state's values refused or lost states in plain deploys

**Found by** an independent model-run test of the fixes of F21 and F25. All five are regressions from 0.2.0.

## Symptom

| Trigger | Result |
|---|---|
| A restart with one jar. Another codec reads the bytes of the state's first value | 23 of 30 actors refused to start |
| A deploy appends a component to a compressed state with 2,000,000 list elements | The restore timed out, and two of three states were lost |
| A restart with one jar. 7,500 states with an enum of 2,000 constants are decoded in `onStart` | The heap rose from 18 to 368 MiB |
| A deploy appends a component to those states | The drain timed out, and 70 of 300 sampled states were lost |
| A rollback of a component of list elements, in 600 states of 4,000 elements | The heap filled, and 5 of 200 sampled states were lost |

## Cause

In the same order: the first value never counted as matched; each element got a location, although no component was unknown; each actor kept two copies of its schemas; each actor compared them again, in quadratic time; and each element was tracked by identity.

## Fix

The first value is matched. A value without unknown components is decoded directly, and elements get locations only if they have some. A kind's actors share their schemas and the last comparison, which is linear. A state of known layout with over 256 such elements finds them by their content, as 0.2.0 does, and tracks only its other records.

The first fix tracked nothing in such a state, and dropped all components of a long wrapped value. An independent model-run test showed that two players who swapped seats then swapped their gold. The second tracked everything if any other nested record had unknown components, and another test filled the heap again.

## Test

`CompositeStateTest.restoresAValueWhoseBytesAnotherCodecReadsToo`, and five tests in `RestoredValuesTest`.

## Cost

As in 0.2.0, a rollback resets the appended components of list elements in a wrapped value of over 256 KiB, and beyond 4 MiB all those of such a value. `RestoredValuesTest` expects that failure. One of over 256 elements that the old release moves to another list loses its own.
