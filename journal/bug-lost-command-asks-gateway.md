# `cluster lost` could not decide if the first member was a gateway

**Found by** an independent, model-run test. Release 0.4.0 has it too.

**How it showed.** `cluster lost --accept` printed "unchanged" for every actor, and all stayed `STATE_LOST`.

**Cause.** The command asked the first member that listed the kind, and a node listed the kinds of its jar, also those that it does not host.

**Fix.** A node lists only the kinds that it hosts, and none while it drains. If a host decides nothing, as a full one, the command asks up to two more.

**Test.** `LostCommandTest`. The second and third host have none.

**Cost.** The refusal for an actor that runs takes up to 15 s instead of 5 s.
