// Replays the recordings that the nodes of a schedule leave behind.

/** @typedef {{replayed_event_count?: number, divergence_count?: number, divergences?: unknown[], violations?: unknown[], error?: string}} Replay */

/**
 * @param {import("./processes.js").Processes} processes
 * @param {string[]} directories
 * @returns {Promise<Replay>}
 */
export async function replayRecordings(processes, directories) {
  const { stdout, stderr } = await processes
    .run("replay", ...directories, "--output", "replay", "--json")
    .catch((error) => error);
  return stdout ? JSON.parse(stdout) : { error: stderr };
}

/** @type {Record<string, import("./history.js").Check>} */
export const REPLAY_CHECKS = {
  *"recordings-replay"({ replay }) {
    if (replay) {
      const { replayed_event_count: eventCount = 0, divergence_count: divergenceCount } = replay;
      const { divergences, violations, error } = replay;
      yield [
        eventCount > 0 && divergenceCount === 0 && violations?.length === 0,
        { eventCount, divergences, violations, error },
      ];
    }
  },
};
