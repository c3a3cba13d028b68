# A drain could end a socket without its last messages

## Problem

In one of six load runs on a heavily loaded machine, a client's socket ended with code 1006 in a drain. One call was `unknown`, and four one-way messages were lost
unreported, because only the gateway's `closing` message tells a client how many it has read.

Reading the close found two ways to that result, and `WebSocketTest` reproduces each. **Which of them that run hit is not known.** Two more runs of the script, with a
log of every socket that ended without the client's close frame, had none in twelve drains.

| Cause | Fix |
|---|---|
| The gateway closed the socket 1 s after its close frame, unless it had seen the client lag. A client that stalled for that second and then wrote got a reset, and its runtime dropped the unread `closing` | A client that counts its `tell`s and has sent one gets `gateway.request_timeout` |
| A request or a `TellBarrier` lookup that the stopped node never ended kept the close from beginning, so the socket was closed without any last message | After 1 s the gateway sends `closing`, and the code 4500 if a request is open, since 4503 would mean that it was not handled |

## Cost and limit

A dead client of that kind now delays its gateway's exit by 10 s instead of 1 s, after the node has left. A longer stall still ends in a reset, and a JSON client then cannot
know which one-way messages arrived. In the binary protocol each `tell` has a result, and inputs are repeated.

No gateway can deliver those messages (K40). A drain must end although a client never speaks again, and a stalled client looks the same until then. What it sends afterwards reaches no process,
and nothing can be written to it. The gateway therefore confirms nothing instead: a `tell` counts as delivered only after its result, a `flush` or `closing`, and the reset has the code 1006, as after a crash.
`WebSocketTest.countsTheTellsOfAClientThatStallsDuringADrain` shows that the late ones are not counted.
