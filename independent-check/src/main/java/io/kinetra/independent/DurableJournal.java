package io.kinetra.independent;

import io.kinetra.api.Reply;
import io.kinetra.api.StartReason;
import io.kinetra.independent.Journal.Freeze;
import io.kinetra.independent.Journal.Receipt;
import io.kinetra.independent.Journal.Request;
import io.kinetra.store.DurableActor;
import io.kinetra.store.DurableContext;

/** A {@link Journal} as a durable actor, whose every reply claims that the state is saved. */
record DurableJournal<S>(Journal.Schema<S> schema) implements DurableActor<S, Request, Receipt> {
  private static final int ANCHOR_COUNT = 9;

  @Override
  public void onStart(DurableContext<S, Request, Receipt> context, StartReason reason) {
    Anchors.changeIfMoving(context, ANCHOR_COUNT);
  }

  @Override
  public void onMessage(
      DurableContext<S, Request, Receipt> context, Request request, Reply<Receipt> reply) {
    Journal.freezeAt(Freeze.BEFORE_SAVE, request);
    if (request.id() != 0) {
      context.persist(schema.append(context.getState(), request.id()));
    }
    reply.send(Journal.createReceipt(schema, context.getState(), request, /* isSaved= */ true));
    Journal.freezeAt(Freeze.AFTER_SAVE, request);
  }
}
