# Changing the wire format without stopping the cluster

## The problem

A datagram of another wire version was rejected, so every format change took a restart of all nodes. Message codes were enum ordinals, so
inserting a constant changed the format without failing a test.

## Options

| Option | Result |
|---|---|
| Each pair of nodes uses the newest version that both support | No command is needed, but gossip, forwarded proposals and relayed datagrams would need re-encoding, and nothing marks the point of no return |
| The leader activates a version as soon as all members support it | The last restart of a deploy would end the possibility of a rollback, just when the new build gets its first full load |
| **The view holds the active version, and a command raises it** | Chosen, after CockroachDB's cluster version |

Members install a view at different times, so a receiver accepts every version that it supports, and only senders look at the view. Processes
outside the view know no active version. They and the answers to them use the oldest one, so that a rolled-back build can still be told why it is refused.

A refused command first stayed pending at its node. It would then have taken effect whenever the last old member happened to leave, so it now
expires after 10 s. An old build with the newest disk first won the election of a recovery and could not found the view; it is no longer a candidate.

## Version 3

A version that differed only in its number would pass with any gate missing. Version 3 moves the cluster id to the end of the header, and a process
without `wire.max_version: 3` drops it on the control channel. A member that sent it too early would be evicted, which the checkers report.

## Version 4

Release 0.2.0 changes link, routing, registry and control messages at once. Speaking both versions would have kept every replaced mechanism
in the core, so this upgrade restarts the cluster. Traces of the test version 3 exist, so the new versions are 4 and 5. Scenarios and
configuration files that say 2 or 3 mean "the present build" and "the next one", and are read as 4 and 5.

Stored datagrams of versions 2 and 3 are described by a table of 100 lines in the trace module. A copy of the message classes would have been
3,000 lines. The table's output was compared with the released describer's on every golden message and on 534,000 datagrams of three simulated runs.

## Version 6

Release 0.3.0 hid its new data in trailing bytes that 0.2.0 ignores, and left two bugs open for want of a message. Release 0.4.0 has a real
version instead, and speaks version 4 until `cluster upgrade`. A test version is no longer needed, since the tests upgrade from 4 to 6.
Version 5 stays readable, because traces and data directories of rehearsals have it.

| Where a message's layout is named | Result |
|---|---|
| The datagram's header | Wrong on links: a message is encoded once, and its bytes are cut into datagrams and sent again later, possibly under the next version |
| A second code for each changed message | Each change needs a second record, and a gate at each sender that can be forgotten |
| Trailing bytes that are absent if empty | Does not work for nested records or messages that end with a payload, and cannot be told from hidden data |
| **The high bit of the type code, with `@Since` on components** | Chosen. The encoder applies the gate, and unchanged messages keep their bytes |

A new cluster starts with the newest version that its seeds support. Starting with the oldest would have made every new user run
`cluster upgrade` before any feature of this release works.
