# An input started and saved actors that the route forbids (K33)

**Found by** an independent, model-run test.

## Symptom

A player sent an input to 50 names of a durable kind whose route has no method. Each was refused, but all 50 actors ran and had a row.
The same started `kinetra.presence/ID` and `kinetra.revocations/ANY`.

## Cause

`BEGIN` names no method, and the gateway opened a session at the actor for it. That transmission starts an actor that is activated on demand.
A refused input travelled to the actor too, so an invented session had the same effect. Services could also create Kinetra's own kinds with `create`.

## Fix

`InputChannel` lets a channel reach such an actor only if the caller may create it, or the route has accepted one of the channel's inputs.

- A route without methods refuses `BEGIN`.
- A new channel gets a provisional session from the gateway, which answers refused inputs itself. The first accepted input ends that session as
  unapplied, and the client's next `BEGIN` opens the real one. Released clients already follow those rules.
- A resumed channel waits for one accepted input. If the route refuses all repeated ones, they end as `unknown`.
- Nobody creates an actor of the two built-in kinds.

| Rejected | Why |
|---|---|
| Refusing only routes without methods | A method may refuse by caller, as that of the revocations does |
| Opening the real session behind the provisional one | The client must know the session before an input is applied. Otherwise a repeat after the session's end applies it twice |
| Naming the first input in `BEGIN` | Released clients do not, so the provisional session is needed anyway. It would save the cost below |

## Test

`AccessTableTest` sends each frame and HTTP route for five roles and ten routes, and checks the status and that no actor has started.
Both of its tests fail on the parent commit.

## Cost

A player's first input to an on-demand actor without `allowCreate` takes two more round trips to the gateway, and two more of the rate's requests.
If the connection breaks during them and resumes on a gateway of 0.4.0, those inputs end as `unknown`.

## A regression (K117)

An independent, model-run test of this fix found that the route's method ran twice for that first input, so a method that refuses a repeated id refused it.
`AcceptedInputs` now keeps the message until the client repeats the input on the same connection, up to the size of the input window. A resumed channel keeps it too.
A reconnect still runs the method again, as on 0.4.0. `AccessTableTest.runsTheMethodOnceForTheFirstInputOfAChannel` fails without the fix.
