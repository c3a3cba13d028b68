package io.kinetra.gateway.server;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** The current fencing token of each actor that one connection uses, or has used lately. */
final class Fences {
  private static final int MAX_IDLE_COUNT = 64;

  /** What the connection knows of one actor. */
  static final class Fence {
    private final String actor;
    private long token;
    private long changeCount;
    private int useCount;

    private Fence(String actor) {
      this.actor = actor;
    }

    long getToken() {
      return token;
    }

    /** Returns a value for {@link #tryAcceptReply}, to be taken before the request is sent. */
    long getVersion() {
      return changeCount;
    }

    /** Returns false if a later activation has been seen, and else records {@code newToken}. */
    boolean tryAcceptUpdate(long newToken) {
      return tryAcceptReply(newToken, -1);
    }

    /**
     * Like {@link #tryAcceptUpdate}, but a lower token is later if its request followed the higher
     * one, as when a split has healed under the policy {@code available}: a replaced activation
     * gets no request.
     */
    boolean tryAcceptReply(long newToken, long requestVersion) {
      if (newToken < token && requestVersion < changeCount) {
        return false;
      }
      changeCount += newToken == token ? 0 : 1;
      token = newToken;
      return true;
    }
  }

  private final Map<String, Fence> usedFences = new HashMap<>(0);
  private final Map<String, Fence> idleFences = new LinkedHashMap<>(0);

  /** Returns the fence of {@code actor}, which is kept at least until {@link #releaseFence}. */
  Fence acquireFence(String actor) {
    Fence fence =
        usedFences.computeIfAbsent(
            actor,
            unused ->
                Objects.requireNonNullElseGet(idleFences.remove(actor), () -> new Fence(actor)));
    fence.useCount++;
    return fence;
  }

  void releaseFence(Fence fence) {
    if (--fence.useCount > 0) {
      return;
    }
    usedFences.remove(fence.actor);
    if (fence.token != 0) {
      idleFences.put(fence.actor, fence);
    }
    if (idleFences.size() > MAX_IDLE_COUNT) {
      idleFences.remove(idleFences.keySet().iterator().next());
    }
  }
}
