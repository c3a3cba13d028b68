# A method with a primitive body type refused every call

**Found by** an independent model-run test of the clients. With `addMethod("credit", long.class, ...)`, each call ended in 500 `internal_error`. 0.2.0 has it.

**Cause.** `Class.cast` always throws for a primitive class.

**Fix.** `ActorRoute` casts with the boxed class. Jackson still reads the type that was given.

**Test.** `CallerViewTest.readsABodyOfAPrimitiveType`.
