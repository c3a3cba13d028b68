# A repeated `key promote` undid the rotation (F34)

**Found by** an independent model-run test of the operator's tools.

## Symptom

After `add`, `promote`, `promote` and `retire`, each with status 0, only the old key was left.

## Cause

`promote` reversed the list, and the file did not say which key was new. `retire` without `promote` deleted the new key in the same way.

## Fix

`add` and `promote` end the file with a comment that names the new key. `promote` refuses if that is first already, and `retire` if it is not. A file
that 0.2.0 left in the middle of a rotation has no comment, so its next step is not checked.

## Test

`ClusterCommandTest.rotatesAKeyFileOnlyInOrder`, which fails on the parent commit. The original reproduction passes.

## Cost

None. Every release ignores comments in key files.

## Follow-up

An independent model-run test showed that a rotation which 0.2.0 had begun could still be undone, because its file marks no key. `key promote` now refuses
such a file, and prints the line to append (`KeyPromotionTest`).
