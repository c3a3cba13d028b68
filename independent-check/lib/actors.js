// The promises about actors. Each generator yields its observations: whether the promise held, and
// the evidence.
import { CONVERGENCE_MS, DEADLINE_MS, FAILOVER_MS, groupBy, listPairs } from "./history.js";

/** @import { Check } from "./history.js" */

/** The time after SIGCONT in which a handler that had passed its lease check may still run. */
const FROZEN_HANDLER_MS = 250;

/** @type {Record<string, Check>} */
export const ACTOR_CHECKS = {
  *"at-most-once"({ handlingsById, requestsById }) {
    for (const [id, handlings] of handlingsById) {
      yield [
        handlings.length === 1 && handlings[0]?.actor === requestsById.get(id)?.actor,
        handlings,
      ];
    }
  },

  *"refused-not-handled"({ requests, handlingsById }) {
    for (const request of requests) {
      if (request.outcome === "refused" && ["call", "tell"].includes(request.operation)) {
        yield [!handlingsById.has(request.id), request, handlingsById.get(request.id)];
      }
    }
  },

  *"reply-matches"({ requests, handlingsById }) {
    for (const request of requests) {
      if (request.outcome === "ok" && request.operation === "call") {
        const { id, token, value } = request;
        const handling = handlingsById.get(id)?.[0];
        yield [
          value?.id === id && handling?.token === token && handling?.count === value.count,
          request,
          handling,
        ];
      }
    }
  },

  *"sender-order"({ activations, requestsById }) {
    for (const { events } of activations) {
      const handled = events.flatMap(
        ({ type, detail }) => (type === "handle" && requestsById.get(Number(detail))) || [],
      );
      const senders = groupBy(handled, ({ connection }) => connection);
      senders.delete("http");
      for (const [previous, next] of [...senders.values()].flatMap(listPairs)) {
        yield [previous.id < next.id, previous, next];
      }
    }
  },

  *deadline({ requests, faults }) {
    for (const request of requests) {
      const { node, sentMs, endedMs = Infinity } = request;
      const pause = faults.find(
        (fault) =>
          fault.kind.endsWith("pause") &&
          fault.nodes.includes(node) &&
          fault.startMs <= sentMs + DEADLINE_MS &&
          fault.endMs >= sentMs,
      );
      yield [endedMs <= (pause?.endMs ?? sentMs) + DEADLINE_MS, request];
    }
  },

  *"tokens-rise"({ activations }) {
    for (const { start, successor, events } of activations) {
      const isStartedOnce = events.findLastIndex(({ type }) => type === "start") === 0;
      yield [
        isStartedOnce && (!successor || BigInt(start.token) < BigInt(successor.start.token)),
        start,
        successor?.start,
      ];
    }
  },

  *"one-owner"(history) {
    for (const { events, successor } of history.activations) {
      if (!successor) {
        continue;
      }
      const overlap = events.find(({ type, timeMs, node, detail }) => {
        if (type === "stop" || type === "suspend" || timeMs < successor.start.timeMs) {
          return false;
        }
        const request = type === "handle" ? history.requestsById.get(Number(detail)) : undefined;
        const isAnswered = request?.operation === "call" && request.outcome === "ok";
        return (
          isAnswered ||
          type === "resume" ||
          !history.hasFault(["long-pause"], node, timeMs - FROZEN_HANDLER_MS, timeMs)
        );
      });
      yield [!overlap, overlap, successor.start];
    }
  },

  *"suspended-idle"({ activations }) {
    for (const { events } of activations) {
      const callback = listPairs(events).find(
        ([previous, next]) =>
          previous.type === "stop" ||
          (previous.type === "suspend" && next.type !== "resume" && next.type !== "stop"),
      );
      yield [!callback, callback];
    }
  },

  *"answers-current"(history) {
    for (const request of history.requests) {
      if (request.outcome === "ok" && request.operation !== "tell") {
        const activation = history.findActivation(request);
        const replacement = activation?.successor?.start;
        const hasStarted = (activation?.start.timeMs ?? Infinity) <= (request.endedMs ?? 0);
        yield [
          hasStarted && request.sentMs < (replacement?.timeMs ?? Infinity),
          request,
          replacement,
        ];
      }
    }
  },

  *"one-create-wins"(history) {
    const creates = history.requests.filter(({ operation }) => operation === "create");
    for (const [actor, requests] of groupBy(creates, ({ actor }) => actor)) {
      const winners = requests.filter(({ outcome }) => outcome === "ok");
      const possibleCount = requests.filter(({ outcome }) => outcome !== "refused").length;
      const starts = (history.activationsByActor.get(actor) ?? []).filter(
        ({ start }) => start.detail !== "MIGRATED",
      );
      const hasConflict = requests.some(({ reason }) => reason === "already_exists");
      const isHeld =
        new Set(winners.map(({ token }) => token)).size === winners.length &&
        starts.length <= possibleCount &&
        (!hasConflict || possibleCount > 0) &&
        listPairs(starts).every(([previous, next]) =>
          history.mayBeLost(previous, next.start.timeMs),
        );
      yield [isHeld, requests, starts.map(({ start }) => start)];
    }
  },

  *"stays-registered"(history) {
    for (const request of history.requests) {
      const { actor, sentMs, endedMs = Infinity, outcome, reason } = request;
      const owner = history.activationsByActor
        .get(actor)
        ?.findLast(({ start }) => start.timeMs < sentMs);
      if (owner && !history.mayBeLost(owner, endedMs) && outcome !== "disconnected") {
        yield [reason !== "not_found", request, owner.start];
      }
    }
  },

  *"state-kept"(history) {
    for (const activation of history.activations) {
      const { events, successor } = activation;
      const gap = listPairs(events).find(
        ([previous, next]) =>
          next.type !== "restore" && next.count !== previous.count + Number(next.type === "handle"),
      );
      const last = events.at(-1);
      const next = successor?.start;
      const isContinued =
        next?.detail === "MIGRATED"
          ? next.count === last?.count &&
            last.type === "stop" &&
            last.detail === "MIGRATED" &&
            last.timeMs <= next.timeMs
          : (!next && (last?.type !== "stop" || last.timeMs > history.endMs)) ||
            history.mayBeLost(activation, next?.timeMs ?? last?.timeMs ?? 0);
      yield [!gap && isContinued, gap, last, next];
    }
  },

  *"drain-completes"({ faults, requests }) {
    for (const fault of faults.filter(({ kind }) => kind === "drain")) {
      const unanswered = requests.find(
        ({ node, connection, outcome, sentMs }) =>
          fault.nodes.includes(node) &&
          connection !== "http" &&
          outcome === "disconnected" &&
          sentMs >= fault.startMs &&
          sentMs <= fault.endMs,
      );
      yield [fault.exitStatus === 0 && !unanswered, fault, unanswered];
    }
  },

  *"checkpoints-kept"({ requests, activationsByActor }) {
    for (const request of requests) {
      const { actor, token = "0", value } = request;
      for (const { events } of (value?.isSaved && activationsByActor.get(actor)) || []) {
        const restore = events.find(({ type }) => type === "restore");
        if (restore && BigInt(restore.token) > BigInt(token)) {
          yield [restore.count >= (value?.count ?? Infinity), request, restore];
        }
      }
    }
  },

  *"updates-advance"({ updates, handlingsById }) {
    const streams = groupBy(updates, ({ connection, actor }) => `${connection} ${actor}`);
    for (const [previous, next] of [...streams.values()].flatMap(listPairs)) {
      const isLater =
        previous.token === next.token
          ? previous.sequence < next.sequence && previous.value.count < next.value.count
          : BigInt(previous.token) < BigInt(next.token);
      const isAllowedRepeat =
        next.followsDetach === true &&
        previous.sequence === next.sequence &&
        previous.value.id === next.value.id;
      const source = handlingsById.get(next.value.id)?.[0];
      const isPublished =
        source?.actor === next.actor &&
        source.token === next.token &&
        source.count === next.value.count;
      yield [(isLater || isAllowedRepeat) && isPublished, previous, next];
    }
  },

  *"names-answer"({ requests, faults }) {
    const calls = requests.filter(
      ({ operation, actor }) => operation === "call" && /^(counter\/|ledger\/\d)/.test(actor),
    );
    for (const [actor, group] of groupBy(calls, ({ actor }) => actor)) {
      const outages = faults.filter(
        ({ kind }) =>
          kind === "majority-loss" || (kind === "store-crash" && actor.startsWith("ledger/")),
      );
      const answerTimes = group
        .filter(({ outcome }) => outcome === "ok")
        .map(({ endedMs }) => endedMs ?? 0);
      const times = [group[0]?.sentMs ?? 0, ...answerTimes, group.at(-1)?.sentMs ?? 0];
      const gap = listPairs(times.sort((a, b) => a - b)).find(([fromMs, toMs]) => {
        const outage = outages.find(
          ({ startMs, endMs, liveMs = endMs }) =>
            startMs <= fromMs + FAILOVER_MS && liveMs >= fromMs,
        );
        return toMs > (outage ? outage.endMs + CONVERGENCE_MS : fromMs + FAILOVER_MS);
      });
      const isAnswering =
        group.findLast(({ outcome }) => outcome !== "disconnected")?.outcome === "ok";
      yield [!gap && isAnswering, actor, gap, group.at(-1)];
    }
  },

  *"nodes-return"({ requests, faults }) {
    for (const fault of faults) {
      for (const node of fault.nodes) {
        const answer = requests.find(
          (request) =>
            request.node === node &&
            request.sentMs > fault.endMs &&
            request.operation === "call" &&
            request.outcome === "ok",
        );
        yield [(answer?.endedMs ?? Infinity) <= fault.endMs + CONVERGENCE_MS, fault, answer];
      }
    }
  },
};
