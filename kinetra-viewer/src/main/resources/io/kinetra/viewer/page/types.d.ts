/** The JSON of the server's endpoints, and the page's own state. Times are nanoseconds. */

export interface Interval {
  startNanos: number;
  endNanos: number;
}
export interface Span extends Interval {
  index: number;
  label: string;
}

/** A violation or, without `invariant`, an overlap. */
export interface Problem {
  time_ns: number;
  node: number;
  name?: string;
  invariant?: string;
  message?: string;
}

export interface Report {
  name: string;
  seed: number;
  violations: Problem[];
  violation_count: number;
  first_overlaps: Problem[];
  overlap_count: number;
  detection_max_s: number;
  failover_max_s: number;
  convergence_max_s: number;
  false_death_count: number;
  warnings: string[];
  verdict: string;
  inconclusive_reasons: string[];
}

export interface Run {
  transport: string;
  nodeCount: number;
  machineCount: number;
  isExclusive: boolean;
  clockErrorNanos: number;
  /** Of each node of a replay, and otherwise empty. */
  addresses: string[];
  wallClock: { originSeconds: number; originNanos: number; errorNanos: number } | null;
  endNanos: number;
  report: Report;
  activityPeriodNanos: number;
  activity: Record<string, number[]>;
  faults: Span[];
  gaps: Span[];
  processes: { timeNanos: number; node: number; event: string }[];
}

export interface ObserverHistory {
  node: number;
  members: [
    timeNanos: number,
    member: number,
    generation: number,
    refutation: number,
    status: number,
  ][];
  views: [timeNanos: number, number: number, memberCount: number][];
  leases: Interval[];
}

export interface Step {
  timeNanos: number;
  node: number;
  kind: string;
  text: string;
  isInferred: boolean;
}
export interface Chain {
  title: string;
  steps: Step[];
}

export interface Activation {
  host: number;
  fencingToken: string;
  lifetime: Interval;
  ending: string;
  running: Interval[];
  suspended: Interval[];
  leases: Interval[];
  gaps: Interval[];
  replay: { version: string; stepGaps: { interval: Interval; text: string }[] } | null;
}

export interface ActorHistory {
  name: string;
  activations: Activation[];
  overlaps: { firstIndex: number; secondIndex: number; interval: Interval }[];
}

export interface Row {
  timeNanos: number;
  ordinal: number;
  node: number;
  type: string;
  tone: string;
  text: string;
  json: string;
  isInferred: boolean;
}
export interface EventPage {
  rows: Row[];
  fromNanos: number;
  toNanos: number;
}

export interface Column {
  index: number;
  host: number;
  players: string[];
  state: Record<string, string>;
  changed: string[];
  note: string;
  lines: { timeNanos: number; ordinal: number; type: string; text: string; isFuture: boolean }[];
}
export interface Comparison {
  divergenceNanos: number;
  divergenceOrdinal: number;
  columns: Column[];
}

export interface Responses {
  run: Run;
  observer: ObserverHistory;
  node: Chain[];
  actor: { history: ActorHistory; chains: Chain[]; omittedCount: number };
  comparison: Comparison;
  search: { name: string; activationCount: number; isExact: boolean }[];
  events: EventPage;
}

/** Everything that a link restores. */
export interface Position {
  time: number;
  /** The position among the list's events of the same time. */
  ordinal: number;
  /** The range of the timeline. */
  from: number;
  to: number;
  observer: number;
  /** The explained node, or -1. */
  node: number;
  /** The explained actor, or the empty string. */
  actor: string;
  /** Whether the actor's activations stand side by side, in place of its explanation. */
  panel: "chains" | "comparison";
  list: string;
  /** The nodes of the message list, separated by commas. */
  nodes: string;
}
