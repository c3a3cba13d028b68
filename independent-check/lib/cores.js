// Requires that a schedule with `node.cores` above 1 has exercised the further cores.

/** @type {Record<string, import("./history.js").Check>} */
export const CORE_CHECKS = {
  *"faults-hit-cores"({ faults, activations }) {
    for (const fault of faults.filter(({ kind }) => kind === "kill" || kind.endsWith("pause"))) {
      const isHit = activations.some(
        ({ start, successor }) =>
          (start.core ?? 0) > 0 &&
          fault.nodes.includes(start.node) &&
          start.timeMs < fault.startMs &&
          (successor?.start.timeMs ?? Infinity) > fault.startMs,
      );
      yield [isHit, fault];
    }
  },
};
