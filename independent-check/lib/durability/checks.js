// The promises about saved state, judged from the clients' record alone.
import { groupBy } from "../history.js";

/**
 * @typedef {object} Append
 * @property {number} id
 * @property {string} actor
 * @property {number} phase the index of the phase in which it was sent
 * @property {number} sentMs
 * @property {number} endedMs
 * @property {string} outcome ok, refused, unknown, or disconnected
 * @property {string} [reason]
 * @property {string} [token]
 * @property {{length: number, newFieldCount: number, isSaved: boolean}} [value]
 *
 * @typedef {object} Phase
 * @property {string} name
 * @property {boolean} isPlanned whether nothing fails in it
 * @property {string[]} silentActors those that confirmed no save in time after it
 * @property {string[]} [stoppedActors] those that did not restart by themselves in time after it
 * @property {(number | null | undefined)[]} drainStatuses
 * @property {[boolean, ...unknown[]][]} [observations] of the promises in `operations.js`
 *
 * @typedef {object} Reminder in the wall clock's time
 * @property {string} actor
 * @property {number} dueMs
 * @property {string} outcome of the request that set it
 * @property {{firedCount: number, firedMs: number}} [finalState]
 * @property {number} [readMs] when the actor got its next message, at the earliest
 *
 * @typedef {object} DurabilityRecord
 * @property {Reminder[]} [reminders]
 * @property {Append[]} appends
 * @property {Phase[]} phases
 * @property {Record<string, {ids: number[], newFieldCount: number}>} finalStates read by a new cluster
 *
 * @typedef {(record: DurabilityRecord) => Iterable<[boolean, ...unknown[]]>} DurabilityCheck
 */

/** @param {DurabilityRecord} record */
const listSaved = ({ appends }) => appends.filter(({ value }) => value?.isSaved);

/** @type {Record<string, DurabilityCheck>} */
export const DURABILITY_CHECKS = {
  *"saves-kept"(record) {
    for (const append of listSaved(record)) {
      const keptId = record.finalStates[append.actor]?.ids[(append.value?.length ?? 0) - 1];
      yield [keptId === append.id, record.phases[append.phase]?.name, append, { keptId }];
    }
  },

  *"nothing-invented"({ appends, finalStates }) {
    const appendsById = new Map(appends.map((append) => [append.id, append]));
    for (const [actor, { ids }] of Object.entries(finalStates)) {
      for (const id of ids) {
        const append = appendsById.get(id);
        appendsById.delete(id);
        yield [append?.actor === actor && append.outcome !== "refused", actor, id, append];
      }
    }
  },

  *"new-field-kept"(record) {
    const saves = listSaved(record).filter(({ value }) => (value?.newFieldCount ?? -1) >= 0);
    for (const [actor, group] of groupBy(saves, (append) => append.actor)) {
      const finalCount = record.finalStates[actor]?.newFieldCount ?? 0;
      yield [finalCount >= group.length, actor, { finalCount, savedCount: group.length }];
    }
  },

  *"saved-tokens-rise"(record) {
    for (const [, group] of groupBy(listSaved(record), (append) => append.actor)) {
      const saves = group.toSorted((a, b) => (a.value?.length ?? 0) - (b.value?.length ?? 0));
      for (const [index, save] of saves.slice(1).entries()) {
        const previous = saves[index];
        yield [BigInt(save.token ?? 0) >= BigInt(previous?.token ?? 0), previous, save];
      }
    }
  },

  *"names-return"({ phases }) {
    for (const { name, silentActors } of phases) {
      yield [silentActors.length === 0, name, silentActors];
    }
  },

  *"deploys-lose-nothing"({ appends, phases }) {
    for (const { name, drainStatuses } of phases.filter(({ isPlanned }) => isPlanned)) {
      yield [drainStatuses.every((status) => status === 0), name, { drainStatuses }];
    }
    for (const append of appends.filter(({ phase }) => phases[phase]?.isPlanned)) {
      yield [append.outcome !== "unknown", phases[append.phase]?.name, append];
    }
  },

  *"reminders-fire-once"({ reminders = [] }) {
    for (const reminder of reminders) {
      const { outcome, dueMs, finalState, readMs = 0 } = reminder;
      const isHeld =
        finalState?.firedCount === 1
          ? outcome !== "refused" && finalState.firedMs >= dueMs && finalState.firedMs < readMs
          : finalState?.firedCount === 0 && outcome !== "ok";
      yield [isHeld, reminder];
    }
  },

  *"operations-work"({ phases }) {
    for (const { name, observations = [] } of phases) {
      for (const [isHeld, ...evidence] of observations) {
        yield [isHeld, name, ...evidence];
      }
    }
  },

  *"actors-restart"({ phases }) {
    for (const { name, stoppedActors } of phases) {
      if (stoppedActors) {
        yield [stoppedActors.length === 0, name, stoppedActors];
      }
    }
  },
};
