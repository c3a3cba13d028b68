# The same watchers never got the newest update (F37)

**Found by** three independent model-run tests. Of 1,500 idle watchers on one node, 990 got none of ten updates of 8 KiB. After a gateway's drain,
up to 59 of 100 clients stayed detached.

**Cause.** An update was dropped, and never repeated, if its link was full. One update could fill the link with its own copies. It was also dropped if the
watcher's mailbox was full, the turn's outputs exceeded their limit, or the lease lapsed at the end of the turn.

**Fix.** At each of these points a watch keeps its newest update. On the host, `UpdateSender` lets the watches of one link take turns, and a termination
and the publisher's successor wait for them. On the watcher's node, `Watches` holds the update until the mailbox has room.

The first version limited updates only by bytes. An independent model-run test found that one publisher then kept a link of 30 Mbit/s so full that its host refused 76% of
unrelated requests. Updates now also wait while the link's delay exceeds an eighth of that at which requests are refused, which `LargeReplyOverloadTest` checks.
That reproduction now has 3% refusals, against 2% before any fix. The simulator has some in the first 2.3 s, so the test judges from the fifth second on.

**Test.** `LatestUpdateTest`. The three original reproductions pass.

**Cost.** One waiting update for each publisher, and a stop or move that is delayed by up to 5 s. After that time, or beyond `actor.max_mailbox_size`
of different held updates, a watch terminates without its last update.
