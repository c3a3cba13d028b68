# K16: a durable message was applied twice after `store accept`

**Found by** independent, model-run tests.

**How it showed.** The accepted database had a stopped sender's row from before its stream closed. The receiver had run on, saved again, and received the payment a second time.

**Cause.** A missing session proved that it had applied nothing. That needs the sender's row never to go back.

**Fix.** An actor that saves again raises its highest evicted session id, whose upper half is a time, to a minute after the acceptance. A missing session from before that ends the sender's messages as `Unknown`.
After a restore with all nodes stopped, no durable receiver has the mark, so messages are delivered.

**Wrong guess.** The first version set the mark whenever an actor moved during an outage. `GeneratedHandlerTest` then found `Unknown` outcomes without any acceptance.

**Test.** `StoreAcceptanceTest.reportsADurableMessageThatAStoppedSenderRepeatsAsUnknown`.

**Cost.** Such a receiver's row keeps about 12 bytes, also after `deleteState`. No format changes.

**Limit.** If the receiver goes back and the sender does not, the message is among the saves that the operator gives up.

## The answer preceded the mark

Between replicated actors that had been restarted, 6 of 12 seeds still repeated the message. A trace showed that neither the replication nor the lost state mattered. The repeat reached the receiver before its node had read the new epoch.
The receiver decided then that the missing session had applied nothing, and sent that answer after its next write, by when it had the mark. It now decides after that write (`NumberedInput.sendUnlessInDoubt`).
A node that forwards its calls could get a write's result before it knew of the acceptance, so it fails such results until it has read the view's epoch.

**Tests.** `repeatsNoReplicatedMessageAfterRestartsBeforeTheAcceptance`, now for eight seeds, and `reportsARepeatAsUnknownOnANodeThatForwardsItsCalls`.

## A row from before the session

The accepted row of a stopped sender may have a stream without a session. That looks like the row of a sender that has crashed just after `tellDurably`, whose message must be delivered. Only the time of the row tells them apart,
and a wall clock [dropped later messages](bug-k121-mark-drops-later-messages.md). So both ends now record the store's epoch:

- A stream's sequences begin at the epoch of its creation times 2^40. Every release takes any first sequence.
- The receiver's mark has the accepted epoch in its lower half, which was 0.
- The open of a restored stream names its epoch. Unless a used session exists, the receiver answers after a write, and ends the restored messages as `Unknown` if that epoch precedes its mark.

No layout changes, so a rollback to 0.4.0 reads all of it. An activation gets the epoch with its start and with each acceptance, and recordings have both.

**Test.** `reportsARepeatAsUnknownAlthoughTheSendersRowLacksTheSession`, the former expected failure, now for replicated actors too.

**Cost.** Five more bytes for each stream and transmission, and one more write at the receiver for a restored stream without a session. A message from before an acceptance ends as `Unknown` if its sender crashes before it has saved its session.
A stream that release 0.4.0 has created names no epoch, and can still repeat.

## A write without a running actor

**Found by** an independent, model-run test, and by the search with accounts. A receiver that threw or stopped during the refusal, and a replicated receiver's final or retained state, got a payment twice.

**Cause.** Only a callback of a running actor set the mark. These states reach the accepted database after the last callback.

**Fix.** The two kinds of write share no path on which the node knows the state's age, and a field in the store's calls would change the messages between members. So there are two places:

- The node marks each row write and each restore of a replicated state that may precede the acceptance (`AcceptanceMarker`). It repeats a write during which it learns of one. An open row stays open, so this accepts no loss.
  The comparison of a copy with a complete row ignores the mark, which would otherwise look like a lost change.
- An ending actor without replication requires one more version, with the mark, and its stop or failure waits for that (`RestoredActor.markLastWrite`). After an exception, the mark is added to the encoded version.

**Tests.** `EndingReceiverTest`, `FinalStateAcceptanceTest.repeatsNoDurableMessageToAKeptFinalState`, and the former expected failure of `AccountFailureTest`.

**Cost.** Each row write of a replica that has run through an acceptance copies its state twice more. A final state whose process had refused a database, seen an acceptance or known no epoch gets the mark of the store's latest acceptance, even if it is younger. No format changes.

**Not reproduced.** By reading, two writes may still lack the mark: the final write of an actor without replication that has stopped as `SHUTDOWN` before the acceptance, and `writeMigratedState` at such a stop. One attempt at the first, with a single node, repeated no message.
