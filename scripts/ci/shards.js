// Divides the Java test classes into shards of similar duration.

/** @import { TestClass } from "./discovery.js" */
/** @typedef {{module: string, classNames: string[], coreCount: number, seconds: number}} Shard */

const MAX_SHARD_SECONDS = 150;
const UNMEASURED_CLASS_SECONDS = 20;
const DEFAULT_CORE_COUNT = 4;

/** @type {Record<string, number>} by simple class name or, failing that, by module */
const CORE_COUNTS = {
  "kinetra-core": 2,
  "kinetra-sim": 2,
  DurableProcessTest: 6,
  MembershipFaultTest: 4,
  OpenFailureTest: 12,
  PlantedBugTest: 8,
  SearchTest: 8,
  SearchCoverageTest: 8,
  SeedRangeTest: 8,
};

/** @param {string} className */
export function getSimpleName(className) {
  return className.slice(className.lastIndexOf(".") + 1);
}

/**
 * Packs each class into exactly one shard of its module and core count, first fit decreasing.
 *
 * @param {TestClass[]} testClasses may have duplicates
 * @param {Record<string, number>} secondsByClassName
 */
export function planShards(testClasses, secondsByClassName) {
  /** @param {TestClass} testClass */
  const getSeconds = ({ className }) => secondsByClassName[className] ?? UNMEASURED_CLASS_SECONDS;
  /** @type {Shard[]} */
  const shards = [];
  for (const testClass of [...testClasses].sort((a, b) => getSeconds(b) - getSeconds(a))) {
    const { module, className } = testClass;
    const moduleShards = shards.filter((shard) => shard.module === module);
    if (moduleShards.some((shard) => shard.classNames.includes(className))) {
      continue;
    }
    const seconds = getSeconds(testClass);
    const coreCount =
      CORE_COUNTS[getSimpleName(className)] ?? CORE_COUNTS[module] ?? DEFAULT_CORE_COUNT;
    const shard = moduleShards.find(
      (shard) => shard.coreCount === coreCount && shard.seconds + seconds <= MAX_SHARD_SECONDS,
    );
    if (shard) {
      shard.classNames.push(className);
      shard.seconds += seconds;
    } else {
      shards.push({ module, classNames: [className], coreCount, seconds });
    }
  }
  return shards;
}
