package io.kinetra.gateway.server;

import io.kinetra.gateway.protocol.Result;
import io.kinetra.protocol.ClientFrame;
import io.kinetra.protocol.GatewayFrame;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One watch of the binary protocol: it fences the updates, and sends them as deltas. */
final class WatchChannel extends ClientChannel implements Watches.Sink {
  /** Beyond this, the encoder would delay the other connections of its thread for milliseconds. */
  private static final int MAX_BASE_LENGTH = 256 << 10;

  /** A shorter base is not counted, because the budget takes a lock. */
  private static final int MIN_COUNTED_BASE_LENGTH = 4 << 10;

  private final Fences.Fence fence;
  private final boolean isResumed;

  // The last update that the client has.
  private long fencingToken;
  private long sequence;

  /** Its body, if a delta may refer to it. */
  private byte @Nullable [] base;

  /** The latest update, while only a lookup can show that it is the owner's. */
  private @Nullable Update fencedUpdate;

  private boolean isLookupPending;

  /** Whether the last frame was an update. */
  private boolean isAttached;

  private boolean hasSentFrame;

  WatchChannel(BinaryConnection connection, ClientSession session, ClientFrame.Watch frame) {
    super(connection, session, frame.channel(), frame.actor());
    fencingToken = frame.fencingToken();
    sequence = frame.sequence();
    isResumed = fencingToken != 0;
    fence = connection.fences.acquireFence(actor);
    fence.tryAcceptUpdate(fencingToken);
  }

  @Override
  void advance(Target<?, ?> target) {
    admitRequest();
    session.watches.addWatch(target);
  }

  @Override
  boolean isResumed() {
    return isResumed;
  }

  /** The session does that for the watches of both protocols. */
  @Override
  void recheckAccess() {}

  @Override
  void releaseResources() {
    session.watches.removeWatch(actor);
    connection.fences.releaseFence(fence);
    fencedUpdate = null;
    setBase(null);
  }

  @Override
  public boolean isWritable() {
    return connection.writer.isWritable();
  }

  /** Also runs after the end, for the last updates of a connection that is closing. */
  @Override
  public void sendUpdate(Update update, byte[] body) {
    fencedUpdate = null;
    long token = update.getFencingToken();
    if (body == Update.NO_BODY) {
      sendDetached();
    } else if (!fence.tryAcceptUpdate(token)) {
      fencedUpdate = update;
      requestOwner();
    } else if (token != fencingToken
        || update.getSequence() > sequence
        || (update.getSequence() == sequence && !isAttached)) {
      sendBody(update, body);
    }
  }

  private void sendDetached() {
    if (isAttached || !hasSentFrame) {
      isAttached = false;
      setBase(null);
      sendFrame(Update.NO_BODY, unused -> new GatewayFrame.Detached(number));
    }
  }

  private void sendBody(Update update, byte[] body) {
    long token = update.getFencingToken();
    boolean isDeltaAllowed = body.length <= MAX_BASE_LENGTH;
    byte[] edits =
        base != null && token == fencingToken && isDeltaAllowed
            ? update.getEdits(base, body)
            : null;
    long step = update.getSequence() - sequence;
    fencingToken = token;
    sequence = update.getSequence();
    isAttached = true;
    setBase(isDeltaAllowed && !isEnded() ? body : null);
    if (edits == null) {
      sendFrame(body, rest -> new GatewayFrame.State(number, token, update.getSequence(), rest));
    } else {
      sendFrame(edits, rest -> new GatewayFrame.Delta(number, step, rest));
    }
  }

  private void sendFrame(byte[] body, Function<byte[], GatewayFrame> toFrame) {
    hasSentFrame = true;
    connection.sendChannelFrame(number, body, toFrame);
  }

  private void setBase(byte @Nullable [] body) {
    UpdateBudget budget = connection.gateway.baseBudget;
    if (base != null && base.length >= MIN_COUNTED_BASE_LENGTH) {
      budget.removeReference(base);
    }
    base =
        body != null && (body.length < MIN_COUNTED_BASE_LENGTH || budget.tryAddReference(body))
            ? body
            : null;
  }

  @Override
  void runPeriodicTasks() {
    if (fencedUpdate != null) {
      requestOwner();
    }
  }

  private void requestOwner() {
    if (isLookupPending || isEnded()) {
      return;
    }
    long version = fence.getVersion();
    Update update = fencedUpdate;
    isLookupPending = true;
    connection.gateway.failures.runUnlessRefused(
        null,
        () ->
            connection.calls.lookup(
                session.getCaller(),
                session.resolveTarget(actor),
                result -> handleOwner(result, version, update)),
        refusal -> isLookupPending = false);
  }

  /** {@code update} was fenced before the lookup began. */
  private void handleOwner(Result result, long version, @Nullable Update update) {
    isLookupPending = false;
    Update latest = fencedUpdate;
    if (latest == null
        || !(result instanceof Result.Ok owner)
        || !fence.tryAcceptReply(owner.fencingToken(), version)) {
      return;
    }
    if (latest.getFencingToken() == fence.getToken()) {
      fencedUpdate = null;
      session.watches.repeatUpdate(actor, latest);
    } else if (latest == update) {
      fencedUpdate = null;
    }
  }
}
