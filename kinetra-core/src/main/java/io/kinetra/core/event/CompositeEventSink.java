package io.kinetra.core.event;

import io.kinetra.api.DeadLetter;
import io.kinetra.api.StopReason;
import io.kinetra.core.codec.ActorKey;
import io.kinetra.core.model.Member;
import io.kinetra.core.model.NodeAddress;
import io.kinetra.core.model.View;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Passes every event to several sinks, in their order. */
public final class CompositeEventSink implements EventSink {
  private final EventSink[] sinks;

  public CompositeEventSink(List<EventSink> sinks) {
    this.sinks = sinks.toArray(new EventSink[0]);
  }

  @Override
  public void onMember(
      long nowNanos,
      NodeAddress member,
      int generation,
      int refutation,
      MemberStatus status,
      MemberCause cause,
      NodeAddress reporter) {
    for (EventSink sink : sinks) {
      sink.onMember(nowNanos, member, generation, refutation, status, cause, reporter);
    }
  }

  @Override
  public void onProbe(long nowNanos, NodeAddress peer, long roundTripNanos) {
    for (EventSink sink : sinks) {
      sink.onProbe(nowNanos, peer, roundTripNanos);
    }
  }

  @Override
  public void onView(long nowNanos, View previous, View view) {
    for (EventSink sink : sinks) {
      sink.onView(nowNanos, previous, view);
    }
  }

  @Override
  public void onEviction(long nowNanos, Member member, String reason) {
    for (EventSink sink : sinks) {
      sink.onEviction(nowNanos, member, reason);
    }
  }

  @Override
  public void onImpairment(long nowNanos, Impairment impairment) {
    for (EventSink sink : sinks) {
      sink.onImpairment(nowNanos, impairment);
    }
  }

  @Override
  public void onLease(long nowNanos, int viewNumber, long expiryNanos) {
    for (EventSink sink : sinks) {
      sink.onLease(nowNanos, viewNumber, expiryNanos);
    }
  }

  @Override
  public void onActor(
      long nowNanos,
      String kindName,
      ActorKey key,
      long fencingToken,
      int generation,
      ActorEvent event,
      @Nullable StopReason stopReason) {
    for (EventSink sink : sinks) {
      sink.onActor(nowNanos, kindName, key, fencingToken, generation, event, stopReason);
    }
  }

  @Override
  public void onMove(
      long nowNanos,
      String kindName,
      ActorKey key,
      long fencingToken,
      Member target,
      MoveCause cause,
      long pauseNanos) {
    for (EventSink sink : sinks) {
      sink.onMove(nowNanos, kindName, key, fencingToken, target, cause, pauseNanos);
    }
  }

  @Override
  public void onDrainGrace(long nowNanos, int actorCount, long endNanos) {
    for (EventSink sink : sinks) {
      sink.onDrainGrace(nowNanos, actorCount, endNanos);
    }
  }

  @Override
  public void onLoad(long nowNanos, long handlerNanos, long handledCount) {
    for (EventSink sink : sinks) {
      sink.onLoad(nowNanos, handlerNanos, handledCount);
    }
  }

  @Override
  public void onMoveFailure(
      long nowNanos, String kindName, ActorKey key, long fencingToken, String reason) {
    for (EventSink sink : sinks) {
      sink.onMoveFailure(nowNanos, kindName, key, fencingToken, reason);
    }
  }

  @Override
  public void onStartFailure(long nowNanos, String kindName, ActorKey key, String cause) {
    for (EventSink sink : sinks) {
      sink.onStartFailure(nowNanos, kindName, key, cause);
    }
  }

  @Override
  public void onDeadLetter(long nowNanos, DeadLetter letter) {
    for (EventSink sink : sinks) {
      sink.onDeadLetter(nowNanos, letter);
    }
  }

  @Override
  public void onRoute(long nowNanos, ActorKey key, NodeAddress host) {
    for (EventSink sink : sinks) {
      sink.onRoute(nowNanos, key, host);
    }
  }

  @Override
  public void onApplicationFailure(long nowNanos, String subject, Throwable failure) {
    for (EventSink sink : sinks) {
      sink.onApplicationFailure(nowNanos, subject, failure);
    }
  }

  @Override
  public void onDatagramRejected(long nowNanos, NodeAddress source, RejectReason reason) {
    for (EventSink sink : sinks) {
      sink.onDatagramRejected(nowNanos, source, reason);
    }
  }

  @Override
  public void onPathLimit(long nowNanos, NodeAddress peer, int maxLength) {
    for (EventSink sink : sinks) {
      sink.onPathLimit(nowNanos, peer, maxLength);
    }
  }
}
