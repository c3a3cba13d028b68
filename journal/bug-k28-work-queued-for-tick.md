# Work that a handler queues in memory for a tick is lost in a crash (K28)

**Found by** an independent, model-run test. The handler of an input and of a durable message noted its receipt in the state, and put the credit into a field for a running tick.
Both were confirmed, the host was killed before the tick, and 100 coins were gone.

## No fix exists without a declaration by the handler

Take two handlers. Each changes the state and adds the message to a list in a field.

- In `Queue`, a later callback takes the message from that list and credits it. That may be any tick, such as the first after midnight, or another message.
- In `Log`, the list is a record for debugging, and nothing takes from it.

Until that callback, both make the same calls with the same arguments and write the same checkpoints. Whether a program ever reads a field is undecidable, so their code does not separate them either.
The runtime therefore treats them alike. `Log` is finished, and S12 requires that it is confirmed after some finite time without a fault. Let `Queue` credit later than that, and let its host crash in between. The successor has the checkpoint, and can

| Do | `Queue` | `Log` |
|---|---|---|
| Nothing | Loses the credit | Right |
| Run the handler again on that checkpoint | Changes the state twice | Changes it twice |
| Run it again on the state from before it | Right, if nothing has used the change | Takes back confirmed changes and repeats outputs |
| Report `unknown` | Too late: it is confirmed | Too late |

What remains is to store the field, by saving the heap or by logging and replaying every input, tick and random number since the start. Fields hold closures and resources that no codec reads and no later release has, and a replay on another release takes other branches.
A field that must survive therefore needs a codec, and giving it one, by putting it into the state, is the declaration.

## Partial measures

| Measure | Why not |
|---|---|
| Confirm only after each running timer has ticked once | A tick that takes one entry each time still loses work. It delays every input of every match by a tick, and by a minute behind a slow timer |
| Compare the actor's fields by reflection, and throw if they have changed | It fails every handler with a cache or a counter, which 0.4.0 allows, and misses a captured or static variable |
| Require `reply.send` if a timer runs | The handler that queues can reply as well, and correct programs of 0.4.0 would fail |

## What is refused

Whatever the runtime can see. A durable message whose handler starts a call, a timer or a watch, or neither changes the state nor answers, fails and is kept. Such an input is `unknown`.
`QueuedWorkTest` crashes the host before the tick: a message that is only queued in a field is kept, and one that is queued in the state is credited once. The finder's reproduction still fails.

## An input that a durable handler ignores

It is `unknown` for the same reason. A handler that ignores it and one that only queues it make no call at all, so `ok` would confirm the lost credit of the second, and `refused` would invite a second credit.
`NumberedInputTest.doesNotConfirmAnInputThatItsHandlerMayOnlyHaveQueued` tests that answer. It replaces an expected failure that asked for `ok` for the same handler.

## An input whose timer outlasts the request timeout

**Open,** as `NumberedInputTest.decidesAnInputByATimerBeyondTheRequestTimeout`. A client gets its outcomes in order, and has a bounded window of unconfirmed inputs.

| Considered | Result |
|---|---|
| Confirm at once | A crash loses the timer's work behind `ok` |
| Wait for the timer | A respawn timer of 30 s fills the window and stops the player's inputs |
| Wait until the client's next input arrives | It would pass the test, but help no client that keeps sending. One that awaits each outcome would wait for an hour behind a clean-up timer, where 0.4.0 answers at once |
| Report outcomes out of order | The only full fix. It changes the client protocol and all four clients, and cannot help a client of 0.4.0 |
