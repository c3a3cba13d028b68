# Two datagram lengths, and halves

A path that dropped datagrams above 1,370 bytes blocked a link for good, since a segment keeps its length once it has a number.

| Option | Assessment |
|---|---|
| Always send 1,180 bytes | Costs a sixth more datagrams where datagrams are the limit |
| Start short and probe upwards | Does not help when a path shrinks later, and adds probes to 1.4 million links |
| Number bytes, not segments | Rewrites acks, gap reports and reassembly |
| Fall back after two timeouts, and split what is already cut (chosen) | No cost on a sound path; about 30 ms once for each link on a narrow one |

Splitting also removed the 33 bytes that every datagram had reserved for a relay's header, which IPv6 would have raised to 48.
A search between the two lengths would gain at most a sixth, so there is none.

Addresses became a record of two longs and a port. The nonce had held the destination's 48 bits; it now holds a 64-bit digest. The
sender keys its counters by that digest, so even a collision repeats no nonce.
