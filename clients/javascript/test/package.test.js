import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, existsSync, mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

const ROOT = fileURLToPath(new URL("../../..", import.meta.url));

/**
 * @param {string} directory
 * @param {string} command
 * @param {string[]} commandArguments
 */
function runCommand(directory, command, ...commandArguments) {
  // The variables that `npm test` sets would point a nested npm at this package.
  const variables = Object.entries(process.env).filter(([name]) => !/^(npm_|GIT_)/.test(name));
  const options = { cwd: directory, env: Object.fromEntries(variables) };
  return String(execFileSync(command, commandArguments, { ...options, stdio: "pipe" })).trim();
}

test("installs from a tarball and from a git URL of a checkout without node_modules", (context) => {
  const directory = mkdtempSync(join(tmpdir(), "kinetra-client-"));
  context.after(() => rmSync(directory, { recursive: true }));
  const checkout = join(directory, "checkout");
  const client = "clients/javascript";
  for (const path of [
    "package.json",
    `${client}/package.json`,
    `${client}/src`,
    `${client}/types`,
  ]) {
    cpSync(join(ROOT, path), join(checkout, path), { recursive: true });
  }
  runCommand(checkout, "git", "init");
  runCommand(checkout, "git", "add", ".");
  runCommand(
    checkout,
    "git",
    "-c",
    "user.name=test",
    "-c",
    "user.email=test@example.org",
    "commit",
    "-m",
    "Test",
  );
  const tarball = runCommand(join(checkout, client), "npm", "pack", "--silent");

  const sources = { tarball: join(checkout, client, tarball), git: `git+file://${checkout}` };
  for (const [name, source] of Object.entries(sources)) {
    const project = join(directory, name);
    mkdirSync(project);
    writeFileSync(join(project, "package.json"), "{}");
    runCommand(project, "npm", "install", "--offline", "--no-audit", source);
    const script =
      'import("@kinetra/client").then((client) => console.log(Object.keys(client).join()))';
    assert.equal(runCommand(project, process.execPath, "-e", script), "Decimal,KinetraClient");
    const types = join(
      project,
      "node_modules/@kinetra/client",
      name === "git" ? client : "",
      "types",
    );
    assert.ok(existsSync(join(types, "index.d.ts")), `types in ${name}`);
  }
});
