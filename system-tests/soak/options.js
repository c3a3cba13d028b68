// The command line, and the matches that it describes.
import { resolve } from "node:path";
import { parseArgs } from "node:util";

const MAX_PLAYERS_PER_MATCH = 10;
const MIXES = ["standard", "hard", "idle", "unsafe"];
/** The state sizes and modes of the first matches under `--mix hard`. */
const HARD_SUFFIXES = ["4096-fail", "4096-slow", "4096-persist", "1200000-resize", "200000"];

const DEFAULT_STEPS = [
  "steady",
  "kill",
  "drain",
  "crash-drain-source",
  "deploy:v2",
  "zone-crash",
  "deploy:v1",
  "crash-drain-other",
  "database-outage",
  "freeze",
  "deploy:v2",
  "zone-cut",
  "full-stop",
  "crash",
  "steady",
  "cut",
];

/** The default under `--level-heap`. No step restarts all nodes, which would hide a leak. */
const LEVEL_HEAP_STEPS = DEFAULT_STEPS.filter((step) => !/^(deploy|full-stop)/.test(step));

const DEFAULTS = {
  players: 400,
  playersPerMatch: MAX_PLAYERS_PER_MATCH,
  nodes: 6,
  cores: 1,
  heap: "1g",
  workers: 2,
  rate: 30,
  stateSize: 4096,
  mix: "standard",
  steps: DEFAULT_STEPS.join(","),
  rounds: 1,
  witnessed: false,
  levelHeap: false,
  lossInterval: 60,
  rampSeconds: 10,
  maxPause: "",
  seed: 1,
  output: resolve(import.meta.dirname, `../target/soak/${Date.now()}`),
};

const toFlag = (key) => key.replace(/[A-Z]/g, (letter) => `-${letter.toLowerCase()}`);

export function parseOptions() {
  const flags = Object.entries(DEFAULTS).map(([key, defaultValue]) => [
    toFlag(key),
    { type: typeof defaultValue === "boolean" ? "boolean" : "string" },
  ]);
  const { values } = parseArgs({ options: Object.fromEntries(flags) });
  const options = {};
  for (const [key, defaultValue] of Object.entries(DEFAULTS)) {
    const value = values[toFlag(key)] ?? defaultValue;
    options[key] = typeof defaultValue === "number" ? Number(value) : value;
    if (Number.isNaN(options[key])) {
      throw new Error(`--${toFlag(key)}=${value} must be a number`);
    }
  }
  if (!MIXES.includes(options.mix)) {
    throw new Error(`--mix=${options.mix} must be one of ${MIXES.join(", ")}`);
  }
  if (options.playersPerMatch > MAX_PLAYERS_PER_MATCH) {
    throw new Error(
      `--players-per-match=${options.playersPerMatch} must be <= ${MAX_PLAYERS_PER_MATCH}`,
    );
  }
  const steps = options.levelHeap && !values.steps ? LEVEL_HEAP_STEPS : options.steps.split(",");
  return { ...options, output: resolve(options.output), steps };
}

/** One match in eight has only spectators, so that no input can restart it after a crash. */
export function describeMatches({ players, playersPerMatch, mix, stateSize }) {
  return Array.from({ length: Math.ceil(players / playersPerMatch) }, (_, index) => {
    const suffix = {
      standard: stateSize,
      hard: HARD_SUFFIXES[index] ?? stateSize,
      idle: `${stateSize}-idle`,
      unsafe: `${stateSize}-unsafe`,
    }[mix];
    const kind = index % 4 === 3 ? "arena" : "match";
    return {
      index,
      actor: `${kind}/${index}-${suffix}`,
      hasInputs: index % 8 !== 7 && mix !== "unsafe",
    };
  });
}
