# K16: a durable message was applied twice after `store accept`

**Found by** independent, model-run tests.

**How it showed.** The accepted database had a stopped sender's row from before its stream closed. The receiver had run on, saved again, and received the payment a second time.

**Cause.** A missing session proved that it had applied nothing. That needs the sender's row never to go back.

**Fix.** An actor that saves again raises its highest evicted session id, whose upper half is a time, to a minute after the acceptance. A missing session from before that ends the sender's messages as `Unknown`.
After a restore with all nodes stopped, no durable receiver has the mark, so messages are delivered.

**Wrong guess.** The first version set the mark whenever an actor moved during an outage. `GeneratedHandlerTest` then found `Unknown` outcomes without any acceptance.

**Test.** `StoreAcceptanceTest.reportsADurableMessageThatAStoppedSenderRepeatsAsUnknown`.

**Cost.** Such a receiver's row keeps about 12 bytes, also after `deleteState`. No format changes.

**Open.** A sender's row that precedes the session's id still repeats its message ([K121](bug-k121-mark-drops-later-messages.md)).

**Limit.** If the receiver goes back and the sender does not, the message is among the saves that the operator gives up.
