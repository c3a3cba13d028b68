const MAX_ACTOR_COUNT = 10_000;

/**
 * Lets `JSON.stringify`, which throws on a bigint, write the fencing token as a decimal string.
 *
 * @template {{ fencingToken: bigint }} T
 * @param {T} object
 * @returns {T}
 */
export function addJsonForm(object) {
  return Object.defineProperty(object, "toJSON", {
    value: () => ({ ...object, fencingToken: String(object.fencingToken) }),
  });
}

/** Remembers the highest fencing token of the actors that were heard from most recently. */
export class Fence {
  /** @type {Map<string, bigint>} */
  #tokensByActor = new Map();

  /**
   * Records a token. Returns false if a later activation of the actor has already been seen.
   *
   * @param {string} actor
   * @param {bigint} fencingToken
   */
  tryAccept(actor, fencingToken) {
    if (fencingToken < (this.#tokensByActor.get(actor) ?? 0n)) {
      return false;
    }
    this.#tokensByActor.delete(actor);
    this.#tokensByActor.set(actor, fencingToken);
    if (this.#tokensByActor.size > MAX_ACTOR_COUNT) {
      const [oldestActor = ""] = this.#tokensByActor.keys();
      this.#tokensByActor.delete(oldestActor);
    }
    return true;
  }
}

/**
 * Passes one listener the updates that are newer than its last one.
 *
 * @template T
 */
export class UpdateFilter {
  #fencingToken = 0n;
  #sequence = -1;
  #isDetached = false;

  /** @param {import("./types.js").WatchListener<T>} listener */
  constructor(listener) {
    this.listener = listener;
  }

  /**
   * After a detachment the latest update passes again, because it says that the actor is back.
   *
   * @param {import("./types.js").Update<T>} update
   */
  offerUpdate(update) {
    const minSequence = this.#isDetached ? this.#sequence : this.#sequence + 1;
    if (
      update.fencingToken > this.#fencingToken ||
      (update.fencingToken === this.#fencingToken && update.sequence >= minSequence)
    ) {
      this.#fencingToken = update.fencingToken;
      this.#sequence = update.sequence;
      this.#isDetached = false;
      this.listener.onUpdate(update);
    }
  }

  detach() {
    if (!this.#isDetached) {
      this.#isDetached = true;
      this.listener.onDetached?.();
    }
  }
}
