# Timers and watches outlived their actors (F49, F38)

**Found by** independent model-run tests of the clients' history and of application mistakes, without any fault. Stopped actors stayed in memory
until their timers were due, the idle timer of durable actors included, and nodes exited or refused every new name. After 262,144 stopped
watchers, every new watch reported a running actor as terminated.

**Cause.** `Activations.end` cancelled nothing. A timer's or watch's callback references the actor. So does that of a pending `ask` or effect,
and so do the recorder's handles and the activation's locals, which the finders had not reached.

**Fix.** Each timer, watch and call is an `InputSource` in a linked list of its `HostedActor`, and the end cancels the list. The list is the data loop's,
so this also covers an actor that is stuck or has lost its name. A call goes on without its callback, because a last write must still be made.
A watch whose request times out is withdrawn at the host too.

**Test.** `EndedActivationTest` holds a weak reference to what each kind of callback captures, and runs twice as many watchers as the limit allows.
Its seven cases fail without the fix. The four original reproductions pass.

**Cost.** One field for each actor, one small object for each call of an actor, and one message for each watch of an actor that stops.
