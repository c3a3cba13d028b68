# Composable calls

## Problem

Two dependent calls took two nested callbacks and a cast, and a join or a retry was the application's own code.

## Decision

Each call has a form that returns an `AsyncResult`. It is a default method that passes the result's `complete` as the callback, so the runtime, the output gate, moves and replay see
only callbacks, and needed no change.

| Option | Why not |
|---|---|
| `CompletableFuture` | Its `Async` steps and timeouts leave the actor's thread. It swallows an exception that should fail the actor, and turns `Refused` and `Unknown` into exceptions |
| Callbacks built on results | Every call would allocate one, also on the main path |
| A failed step's outcome passes unchanged | After a handled first step, `Refused` would say that the whole is safe to repeat. `retry` would then pay twice |

So a composed result is refused only if none of its calls was handled, and `replyTo` never refuses. A loop written as a recursive `thenCompose` completes through as many results as it had
steps; `complete` follows them without recursion.

The wait of `retry` is an ordinary timer. Holding moves during it was rejected, because a polling loop would then fail each drain. That lost results, and
[was reversed](bug-k23-drain-drops-retry.md).

## Figures

`ApiBenchmarks calls` runs `ask(...).map(...).onComplete(...)` against a callback between actors of one node, where a call costs least. In 15 rounds on three cores of a loaded machine, it reached
0.89 to 0.99 of the callback's rate, with a median of 0.94. Slices of a second had given 0.90 to 2.09, so they are now 20 ms.

Once each step also tested for a running input, 15 further rounds gave 0.87 to 0.96, with a median of 0.92.
