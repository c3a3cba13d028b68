// Asks every gateway for its node's opinion of the members, as an operator would.
import { getNowMs } from "./record.js";

/** @import { Status } from "./record.js" */

const POLL_INTERVAL_MS = 200;
const QUERY_TIMEOUT_MS = 2_000;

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
    const signal = AbortSignal.timeout(QUERY_TIMEOUT_MS);
    const body = await fetch(`http://${gateway}/v1/admin/status`, { signal })
      .then((response) => response.json())
      .catch(() => undefined); // The node is down or paused.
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
