# A gateway's drain ended a slow client's calls as unknown, and delayed its failover

**Found by** an independent model-run test of the fix in `bug-drain-loses-last-update.md`, which caused it. A client that received a last update of 900 KB
at 1 Mbit/s stayed for 7.5 s with a gateway that ignored its input. 26 of 120 calls ended as `unknown`.

**Cause.** The close frame waited for the update, and only the close frame made a client fail over.

**Fix.** `closing`, which passes the update's parts, has `updates_follow`. The client then refuses its pending calls and connects to the next gateway, but keeps reading the old socket.
Each watch stays with the old socket until that closes or the next gateway has an update for it, so the last update precedes `onDetached`.
The close frame does not wait for a client that cannot be told so, nor with another code than 4503.

**Rejected.** Refusing each request during the wait leaves the client without a gateway for up to 10 s, and a client without parts gets the refusals only after the update.

**Test.** `SlowClientTest.closesAtOnceIfTheClientWouldKeepSendingRequests`, `completesTheLastUpdateOfAnActivationBeforeItCloses`, whose client now asks for `closing`, and three
tests of a closing gateway in the client's tests.

**Cost.** A second socket for up to `gateway.request_timeout`. 0.2.0's client loses a last update that is half sent when the gateway closes, as it does with a 0.2.0 gateway.
If a successor's update arrives first, the earlier activation's last update is dropped.
