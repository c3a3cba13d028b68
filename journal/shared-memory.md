# Datagrams within a machine pass through rings

A routed message makes two local hops, 150,000 local datagrams a second on a busy machine. Through loopback UDP and the cipher, at
the simulator's measured 5 µs each, that would be most of a core with warm caches. I did not measure that variant.

| Question | Choice | Why |
|---|---|---|
| One shared log, or a ring for each pair? | A ring for each pair | With one writer, a process that stops in a write has published nothing and blocks nobody |
| A reliable channel, or datagrams? | Datagrams | A full or unread ring falls back to the socket, and the link above already handles loss, order and generations |
| How is a sleeping reader woken? | A UDP datagram of one byte | The reader already waits on that socket. A batching reader does not ask for it |
| May one sender clear the reader's flag? | No; each sleep has a number | A sender that died between clearing and sending would have blocked all the others |
| Encryption? | None | The directory has mode 0700, and that user can read the key. A checksum catches the harness's corruption faults |
| Who shares? | Equal host address, machine label, user, and network and process namespaces | An address must mean the same to both, and a run that labels its nodes as different machines must use the network |

Agrona's ring buffers were the obvious library. They need `sun.misc.Unsafe` through `--add-opens`, which an embedding application does not
pass, and their one-to-one buffer has no place for the tails of all rings in four cache lines.

Pages are allocated by `write`, because touching a hole in a full `/dev/shm` is SIGBUS.
