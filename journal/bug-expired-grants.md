# Access outlasted its grant (F32, F33, F43)

**Found by** an independent model-run test of the gateway (F32, F33) and of the JavaScript client (F43).

## Symptom

- F32: 6 and 9 of 20 banned players who alternated `watch` and `unwatch` kept access, although the hook answered `false` each second.
- F33: while the hook gave no answer, a watcher's calls were all handled, and its updates went on.
- F43: when the authorizing actor had stopped, a lookup of the running target said `not_found`, and a watch ended for good.

## Cause

`Grants.isGranted` ignored the expiry. Only the renewal's callback revoked a grant, and only if the watch existed at that instant and the refusal
was final. `Access.ask` passed on the authorizing actor's refusal as if it were the target's.

## Fix

Every use checks the expiry: requests, updates and connect messages. `Grants` records every decision in one place, whoever asked for it. Renewals
iterate over the watches and start up to 2 s early. A watch without a grant stays registered and silent, and continues with the latest state. An
`unwatch` that waited for a decision runs even if that is a refusal. An authorizing actor's final refusal becomes `unavailable`.

## Test

`AuthorizationTest` has one test for each. All three fail on the parent commit, and the three original reproductions pass.

## Cost

A watched actor's hook runs every 8 to 9 s instead of 10 to 11. During an outage of the authorizing actor, watchers get no updates once their grants expire.
