// The promises about members, judged from the nodes' answers to status queries.
import { CONVERGENCE_MS, EVICTING_FAULTS, groupBy, listPairs } from "./history.js";

/**
 * @import { Check } from "./history.js"
 * @import { Status } from "./record.js"
 */

const DETECTION_MS = 15_000;

/**
 * @param {Status[]} round
 * @param {number} nodeCount
 */
function isAgreed(round, nodeCount) {
  const views = round.map(({ viewNumber, members }) =>
    JSON.stringify([viewNumber, members.map(({ node, generation }) => [node, generation])]),
  );
  return (
    round.length === nodeCount &&
    new Set(views).size === 1 &&
    round.every(
      ({ members }) => members.filter(({ status }) => status === "ALIVE").length === nodeCount,
    )
  );
}

/**
 * Yields, for each generation that a process has removed from its view, whether it stays removed.
 *
 * @param {Status[]} statuses
 * @returns {ReturnType<Check>}
 */
function* judgeRemovals(statuses) {
  const listKeys = (/** @type {Status} */ { members }) =>
    members.map(({ node, generation }) => `${node} ${generation}`);
  const withViews = statuses.filter(({ members }) => members.length > 0);
  for (const group of groupBy(withViews, ({ pid }) => pid).values()) {
    for (const [previous, next] of listPairs(group).filter(
      ([a, b]) => a.viewNumber < b.viewNumber,
    )) {
      for (const key of listKeys(previous).filter((key) => !listKeys(next).includes(key))) {
        const revival = group.find(
          (later) => later.sentMs > next.endedMs && listKeys(later).includes(key),
        );
        yield [!revival, key, next, revival];
      }
    }
  }
}

/** @type {Record<string, Check>} */
export const MEMBERSHIP_CHECKS = {
  *"crash-detected"({ nodes, faults, statuses }) {
    for (const fault of faults.filter(({ kind }) => kind === "kill" || kind === "majority-loss")) {
      const observers = nodes.filter((node) => !fault.nodes.includes(node));
      for (const crashed of fault.nodes) {
        const last = statuses.findLast(
          ({ node, endedMs }) => node === crashed && endedMs < fault.startMs,
        );
        for (const observer of observers) {
          const detection = statuses.find(
            ({ node, sentMs, members }) =>
              node === observer &&
              sentMs > fault.startMs &&
              !members.some(
                (member) =>
                  member.node === crashed &&
                  member.generation <= (last?.generation ?? Infinity) &&
                  member.status !== "DEAD",
              ),
          );
          yield [
            (detection?.endedMs ?? Infinity) <= fault.startMs + DETECTION_MS,
            fault,
            observer,
            detection,
          ];
        }
      }
    }
  },

  *"generations-rise"({ statuses }) {
    const joined = statuses
      .filter(({ generation }) => generation > 0)
      .sort((a, b) => a.round - b.round);
    for (const [previous, next] of [...groupBy(joined, ({ node }) => node).values()].flatMap(
      listPairs,
    )) {
      if (previous.pid !== next.pid || previous.generation !== next.generation) {
        yield [previous.generation < next.generation, previous, next];
      }
    }
  },

  *"death-final"({ statuses }) {
    const opinions = statuses.flatMap(({ pid, sentMs, endedMs, members }) =>
      members.map((member) => ({ pid, sentMs, endedMs, ...member })),
    );
    const groups = groupBy(
      opinions,
      ({ pid, node, generation, refutation }) => `${pid} ${node} ${generation} ${refutation}`,
    );
    for (const group of groups.values()) {
      const verdict = group.find(({ status }) => status === "DEAD");
      if (verdict) {
        const revival = group.find(
          ({ status, sentMs }) => sentMs > verdict.endedMs && ["ALIVE", "SUSPECT"].includes(status),
        );
        yield [!revival, verdict, revival];
      }
    }
    yield* judgeRemovals(statuses);
  },

  *"no-false-verdict"(history) {
    for (const status of history.statuses) {
      const isExcused = (/** @type {number} */ node) =>
        history.hasFault(EVICTING_FAULTS, node, status.sentMs - CONVERGENCE_MS, status.endedMs);
      if (!isExcused(status.node)) {
        yield [
          status.members.every((member) => member.status !== "DEAD" || isExcused(member.node)),
          status,
        ];
      }
    }
  },

  *"members-agree"({ nodes, faults, statuses }) {
    const rounds = [...groupBy(statuses, ({ round }) => round).values()];
    const agreementTimes = rounds
      .filter((round) => isAgreed(round, nodes.length))
      .map((round) => round[0]?.sentMs ?? 0);
    for (const [index, fault] of faults.entries()) {
      const deadlineMs = fault.endMs + CONVERGENCE_MS;
      const agreementMs = agreementTimes.find((timeMs) => timeMs > fault.endMs) ?? Infinity;
      // A fault that begins before both the agreement and the deadline sets a new deadline.
      if ((faults[index + 1]?.startMs ?? Infinity) >= Math.min(agreementMs, deadlineMs)) {
        yield [agreementMs <= deadlineMs, fault, agreementMs];
      }
    }
  },
};
