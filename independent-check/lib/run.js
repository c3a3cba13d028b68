// Runs one fault schedule under load, and writes its record.
import { Clients } from "./clients.js";
import { Cluster } from "./cluster.js";
import { isCourier } from "./delivery/couriers.js";
import { OLD_ACTORS, Writers } from "./durability/writers.js";
import { fetchMetricSum } from "./metrics.js";
import { getNowMs, writeRecord } from "./record.js";
import { StatusPoller } from "./statuses.js";

/**
 * @param {string} directory
 * @param {number} basePort
 * @param {import("./schedules.js").Schedule} schedule
 */
export async function recordSchedule(directory, basePort, schedule) {
  const { policy, hasStreams, coreCount, store } = schedule;
  const cluster = new Cluster(directory, basePort, schedule);
  await cluster.start();
  const { gateways, addresses, faults } = cluster;
  const clients = new Clients(gateways, () => cluster.activeStep, schedule);
  const { statuses } = new StatusPoller(gateways, addresses);
  const writers = Object.assign(new Writers(), { gateways });
  writers.start(store ? OLD_ACTORS : []);
  /** @type {import("./record.js").ClientRecord} */
  const record = {
    requests: [],
    updates: clients.updates,
    statuses,
    faults,
    policy,
    hasStreams,
    coreCount,
  };
  /** @type {number[]} */
  let deadLetterCounts;
  try {
    await cluster.runFaults().finally(() => Promise.all([clients.stop(), writers.stop()]));
    deadLetterCounts = await Promise.all(
      gateways.map((gateway) => fetchMetricSum(gateway, "kinetra_dead_letters_total", "courier")),
    );
  } finally {
    record.endMs = getNowMs();
    await cluster.stop();
    record.requests = clients.requests.filter(({ actor }) => !isCourier(actor));
    record.statuses = [...statuses];
    writeRecord(directory, record, addresses);
  }
  record.replay = await cluster.replayRecordings();
  if (store) {
    await cluster.restart();
    const saves = { appends: writers.appends, phases: [], finalStates: await writers.readStates() };
    const tells = clients.requests.filter(({ actor }) => isCourier(actor));
    record.delivery = { tells, events: [], deadLetterCounts, saves };
  }
  writeRecord(directory, record, addresses);
}
