# Checking saved state from outside

## Problem

The independent check followed checkpoints only in SQLite, through faults that kept every disk, and with `seeds_complete`.
It could not have seen saves that were lost in a recovery.

## Design

Clients append unique ids to lists, and each confirmation names the id's index. So the final lists decide every
confirmation, with no log from inside the nodes. A handler that must freeze sends SIGSTOP to its own process, which puts
the freeze exactly before or after its save.

## Making it able to fail

The schedule was run against release 0.1.0, whose faults are known.

| Attempt | On 0.1.0 |
|---|---|
| Recoveries first, then deploys | No lost save. After the refounding no name answered, so the deploys tested nothing |
| Deploys first, and names activated in a fixed order | Still none. Two recoveries did reuse view 4131, but other traffic shifted the counters, so no token repeated |
| The same with further names that only the recoveries call | 99 indexes were confirmed twice, so 99 confirmed saves were lost; 221 violations in the deploys; no name answered after a refounding |

The last run's losses were among the busy names, so a repeated token is partly chance; one clean run proves less than it seems.

## On the current code

All promises held for about 40,000 confirmed saves. One wrong guess: a rollback's last drain exited with status 3, which
looked like a fault. The check's actor had not declared `isStateDurable`, so the drain was right to report it.

The older schedules then found more than this one. When placement began to move actors without a drain, they showed 5,959
moves in two minutes under uniform load, and calls that were refused after such a move. Both were fixed in placement.
