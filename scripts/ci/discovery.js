// Finds the packages, test classes and Surefire reports below the working directory.
import { readFileSync, readdirSync } from "node:fs";
import { dirname, join } from "node:path";

/**
 * @typedef {{module: string, className: string, testCount: number}} TestClass
 * @typedef {TestClass & {file: string, seconds: number, passed: number, failed: number}} Report
 */

/**
 * Lists the files below `directory`, without installed packages and hidden entries.
 *
 * @param {string} directory
 * @returns {string[]}
 */
function listFiles(directory) {
  return readdirSync(directory, { withFileTypes: true })
    .filter(({ name }) => name !== "node_modules" && !name.startsWith("."))
    .flatMap((entry) => {
      const path = join(directory, entry.name);
      // Running tests create and delete files in the other directories of `target`.
      const isOutput = /(^|\/)target\/(?!(checks$|(checks\/)?surefire-reports))/.test(path);
      return isOutput ? [] : entry.isDirectory() ? listFiles(path) : [path];
    });
}

/** Lists the directories with a `package.json`, except the root, which only aliases the client. */
export function listPackages() {
  return listFiles(".")
    .filter((file) => file.endsWith("/package.json"))
    .map((file) => dirname(file));
}

/** @returns {TestClass[]} the concrete `*Test` classes in every `src/test/java` */
export function listTestSources() {
  return listFiles(".").flatMap((file) => {
    const [, module, path] = /^(.+)\/src\/test\/java\/(.+Test)\.java$/.exec(file) ?? [];
    const isAbstract = () => /^(public )?(abstract|@?interface) /m.test(readFileSync(file, "utf8"));
    return module && path && !isAbstract()
      ? [{ module, className: path.replaceAll("/", "."), testCount: 1 }]
      : [];
  });
}

/** @returns {Report[]} in which a nested class has the name of its top-level class */
export function readReports() {
  return listFiles(".").flatMap((file) => {
    const [, module, className] = /^(.+?)\/target\/.*\/TEST-([^$]+).*\.xml$/.exec(file) ?? [];
    if (!module || !className) {
      return [];
    }
    const suite = /<testsuite [^>]*/.exec(readFileSync(file, "utf8"))?.[0] ?? "";
    /** @param {string} name */
    const getNumber = (name) => Number(new RegExp(` ${name}="([\\d.]+)"`).exec(suite)?.[1] ?? 0);
    const failed = getNumber("failures") + getNumber("errors");
    const testCount = getNumber("tests");
    const passed = testCount - getNumber("skipped") - failed;
    return [{ module, className, testCount, file, seconds: getNumber("time"), passed, failed }];
  });
}

/** @param {TestClass[]} testClasses */
function countTestsByClass(testClasses) {
  /** @type {Map<string, number>} */
  const counts = new Map();
  for (const { module, className, testCount } of testClasses) {
    const name = `${className} in ${module}`;
    counts.set(name, (counts.get(name) ?? 0) + testCount);
  }
  return counts;
}

/**
 * Describes each class that has no report, or fewer tests in `reports` than in `expectedClasses`.
 *
 * @param {TestClass[]} expectedClasses
 * @param {TestClass[]} reports
 */
export function describeMissingTests(expectedClasses, reports) {
  const reportedCounts = countTestsByClass(reports);
  return [...countTestsByClass(expectedClasses)]
    .filter(([name, expectedCount]) => (reportedCounts.get(name) ?? -1) < expectedCount)
    .map(
      ([name, count]) => `${name} ran ${reportedCounts.get(name) ?? 0} of at least ${count} tests`,
    );
}
