import { createElement, getElement, showNotice } from "./dom.js";
import { SECOND, formatCount, formatSeconds, formatTime } from "./format.js";

/** @import { Store } from "./store.js" */
/** @import { Problem, Run } from "./types.js" */

const TRANSPORT_LABELS = new Map([
  ["sim", "simulated"],
  ["sockets", "real processes"],
  ["replay", "replayed"],
]);
const CONTEXT_NANOS = 30 * SECOND;

/**
 * Shows the run's facts and verdict, and connects the jumps to its problems.
 * @param {Store} store
 */
export function attachHeader(store) {
  showFacts(store.run);
  const { violations, first_overlaps: overlaps } = store.run.report;
  const problems = [...violations, ...overlaps];
  const button = getElement("first-problem", HTMLButtonElement);
  const select = getElement("problems", HTMLSelectElement);
  button.hidden = select.hidden = problems.length === 0;
  button.textContent = violations.length > 0 ? "First violation" : "First overlap";
  select.append(
    createElement("option", "", "Jump to…"),
    ...problems.map((problem) =>
      createElement(
        "option",
        "",
        `${problem.invariant ?? "overlap"} at ${formatTime(store.run, problem.time_ns)}: ${problem.name ?? `node ${problem.node}`}`,
      ),
    ),
  );
  button.addEventListener("click", () => jumpToProblem(store, problems[0]));
  select.addEventListener("change", () => {
    jumpToProblem(store, problems[select.selectedIndex - 1]);
    select.selectedIndex = 0;
    select.blur();
  });
  const copyButton = getElement("copy-link", HTMLButtonElement);
  copyButton.addEventListener("click", async () => {
    await navigator.clipboard.writeText(store.formatLink());
    copyButton.textContent = "Copied";
    setTimeout(() => (copyButton.textContent = "Copy link"), 1000);
  });
}

/** @param {Run} run */
function showFacts(run) {
  const { report } = run;
  document.title = `${report.name} · Kinetra trace`;
  getElement("run-name", HTMLElement).textContent = report.name;
  getElement("run-facts", HTMLElement).textContent = [
    TRANSPORT_LABELS.get(run.transport),
    formatCount(run.nodeCount, "node"),
    run.isExclusive ? "exclusive" : "available",
    ...(run.transport === "replay" ? [] : [`seed ${report.seed}`]),
    ...(run.clockErrorNanos > 0
      ? [`times inferred to ±${formatSeconds(run.clockErrorNanos, 4)}\u00a0s`]
      : []),
    ...(run.wallClock
      ? [`clock time to ±${formatSeconds(run.wallClock.errorNanos, 4)}\u00a0s`]
      : []),
  ].join(" · ");
  getElement("figures", HTMLElement).textContent = [
    report.detection_max_s > 0
      ? `Worst detection ${report.detection_max_s.toFixed(1)} s`
      : "No crash detected",
    run.transport === "replay"
      ? "failover not recorded"
      : `failover ${report.failover_max_s.toFixed(1)} s`,
    `convergence ${report.convergence_max_s.toFixed(1)} s`,
    formatCount(report.false_death_count, "false death"),
  ].join(" · ");
  const verdict = getElement("verdict", HTMLElement);
  const overlaps =
    report.overlap_count > 0 ? `, ${formatCount(report.overlap_count, "overlap")}` : "";
  verdict.textContent =
    (report.violation_count > 0
      ? formatCount(report.violation_count, "violation")
      : report.verdict === "inconclusive"
        ? "Inconclusive"
        : "No violation") + overlaps;
  verdict.classList.add(
    report.violation_count > 0
      ? "dead"
      : overlaps
        ? "overlap"
        : report.verdict === "inconclusive"
          ? "suspect"
          : "alive",
  );
  showNotice([...report.inconclusive_reasons, ...report.warnings].join("; "));
}

/**
 * @param {Store} store
 * @param {Problem} problem
 */
function jumpToProblem(store, problem) {
  const { time_ns: time, node } = problem;
  showNotice(
    [
      ...(problem.message ? [`${problem.invariant}: ${problem.message}`] : []),
      ...store.run.report.warnings,
    ].join("; "),
  );
  store.jumpTo(time, {
    from: time - CONTEXT_NANOS,
    to: time + 2 * CONTEXT_NANOS,
    actor: problem.name ?? "",
    node,
    ...(node < 0 ? {} : { observer: node, nodes: String(node) }),
  });
}
