// Asks every gateway for its node's opinion of the members, as an operator would.
import { setTimeout as sleep } from "node:timers/promises";
import { CONVERGENCE_MS } from "./history.js";
import { getNowMs } from "./record.js";

/** @import { Status } from "./record.js" */

const POLL_INTERVAL_MS = 200;
const QUERY_TIMEOUT_MS = 2_000;

/**
 * Returns a node's status, or `undefined` if it is down or paused.
 *
 * @param {string} gateway
 */
function fetchStatus(gateway) {
  return fetch(`http://${gateway}/v1/admin/status`, {
    signal: AbortSignal.timeout(QUERY_TIMEOUT_MS),
  })
    .then((response) => response.json())
    .catch(() => undefined);
}

/**
 * Returns when all nodes report one view of them all, or when they have had the time for that.
 *
 * @param {string[]} gateways
 */
export async function waitForAgreement(gateways) {
  const deadlineMs = getNowMs() + CONVERGENCE_MS;
  while (getNowMs() < deadlineMs) {
    const statuses = await Promise.all(gateways.map(fetchStatus));
    if (
      statuses.every(
        (status) =>
          status?.members?.length === gateways.length &&
          status.view_number === statuses[0].view_number,
      )
    ) {
      return;
    }
    await sleep(POLL_INTERVAL_MS);
  }
}

export class StatusPoller {
  /** @type {Status[]} in the order of their arrival */
  statuses = [];
  #roundCount = 0;

  /**
   * @param {string[]} gateways
   * @param {string[]} addresses the advertised address of each node
   */
  constructor(gateways, addresses) {
    this.addresses = addresses;
    setInterval(() => {
      const round = this.#roundCount++;
      gateways.forEach((gateway, node) => this.#queryStatus(gateway, node, round));
    }, POLL_INTERVAL_MS);
  }

  /**
   * @param {string} gateway
   * @param {number} node
   * @param {number} round
   */
  async #queryStatus(gateway, node, round) {
    const sentMs = getNowMs();
    const body = await fetchStatus(gateway);
    if (body?.members) {
      this.statuses.push({
        round,
        node,
        sentMs,
        endedMs: getNowMs(),
        pid: body.pid,
        generation: body.generation,
        viewNumber: body.view_number,
        unauthenticatedCount: body.rejected_datagrams.UNAUTHENTICATED ?? 0,
        members: body.members.map(
          (/** @type {any} */ { address, generation, refutation, status }) => ({
            node: this.addresses.indexOf(address),
            generation,
            refutation,
            status,
          }),
        ),
      });
    }
  }
}
