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

/** Remembers the current fencing token of the actors that were heard from most recently. */
export class Fence {
  /** @type {Map<string, { fencingToken: bigint, version: number }>} */
  #entriesByActor = new Map();

  /** Increases with each change of a token. */
  version = 0;

  /**
   * @param {string} actor
   * @param {bigint} fencingToken
   */
  isBelowCurrent(actor, fencingToken) {
    return fencingToken < (this.#entriesByActor.get(actor)?.fencingToken ?? 0n);
  }

  /**
   * Records a token. Returns false if a later activation of the actor has already been seen.
   * A lower token is later if it answers a request that was sent after the higher one was seen, as
   * when a split has healed under the policy `available`: a replaced activation gets no request.
   *
   * @param {string} actor
   * @param {bigint} fencingToken
   * @param {number} [requestVersion] For a reply, `version` at the time of its request.
   */
  tryAccept(actor, fencingToken, requestVersion = 0) {
    const entry = this.#entriesByActor.get(actor);
    if (this.isBelowCurrent(actor, fencingToken) && requestVersion < (entry?.version ?? 0)) {
      return false;
    }
    this.#entriesByActor.delete(actor);
    this.#entriesByActor.set(
      actor,
      entry?.fencingToken === fencingToken ? entry : { fencingToken, version: ++this.version },
    );
    if (this.#entriesByActor.size > MAX_ACTOR_COUNT) {
      const [oldestActor = ""] = this.#entriesByActor.keys();
      this.#entriesByActor.delete(oldestActor);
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

  /** @type {import("./types.js").Update<T> | undefined} The latest update, if it was fenced. */
  fencedUpdate;
  isLookupPending = false;
  wasAccepted = false;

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

  /** Starts over, because the actor's owner now has a lower token than an earlier one had. */
  resetOrder() {
    this.#fencingToken = 0n;
    this.detach();
  }

  detach() {
    if (!this.#isDetached) {
      this.#isDetached = true;
      this.listener.onDetached?.();
    }
  }
}
