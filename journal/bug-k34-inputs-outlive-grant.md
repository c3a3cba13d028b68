# Queued inputs took effect after the hook had denied the player (K34)

**Found by** an independent, model-run test.

## Symptom

20 inputs waited for an actor during a database outage. The hook denied the player, and the watch ended. All 20 were applied 20 s later.

## Cause

A channel checked its grant only when an input arrived, while `InputSender` repeats what it holds without end. Two other queues had the same mistake.
A `tell` that waited for the hook was sent after a `Disconnect`, and an HTTP request that waited for it ignored bans, revoked grants and the token's expiry.

## Fix

- A channel with undecided inputs renews its grant, and pauses its sender while it has none. Any denial ends all channels of that actor.
- A request that has waited for the hook is checked again against the token and the revocations.
- `ActorCalls.authorize` discards a decision that began before a `RevokeGrant`. That replaces the set in `Grants`, which covered only open WebSockets.

## Test

`QueuedAccessTest`, whose four tests fail on the parent commit.

## Cost

One call of the hook for each authorization interval while a channel has undecided inputs. A transmission that left the gateway under a valid grant
can still be applied, so the inputs that a denial ends are `unknown`.
