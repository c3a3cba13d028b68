// The names to which clients send one-way messages; `Courier.java` says what each prefix does.

/** Busy pairs attract automatic moves, and the many idle durable ones passivate. */
const NAME_COUNTS = {
  "": 9,
  "moving-": 6,
  "stopping-": 4,
  "timer-": 3,
  "watching-": 3,
  "idle-": 30,
};

const GROUPS = [
  ...["courier", "durable-courier"].flatMap((kind) =>
    Object.entries(NAME_COUNTS).map(([prefix, count]) => ({ prefix: `${kind}/${prefix}`, count })),
  ),
  { prefix: "courier/pinning-", count: 1 },
  { prefix: "absent-courier/", count: 3 },
];

export function drawCourier() {
  const group = GROUPS[Math.floor(Math.random() * GROUPS.length)];
  return `${group?.prefix}${Math.floor(Math.random() * (group?.count ?? 0))}`;
}

/** @param {string} actor */
export const isCourier = (actor) => actor.includes("courier/");

/**
 * Returns whether every message to `actor` must be dropped, because its kind is not activated on
 * demand or its reference is pinned to a stale token.
 *
 * @param {string} actor
 */
export const isUndeliverable = (actor) => /^absent-|pinning-.*-partner$/.test(actor);
