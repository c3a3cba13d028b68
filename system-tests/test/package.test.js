// The distribution archive.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

const ROOT = fileURLToPath(new URL("../..", import.meta.url));

test("has each artifact that the guide lists", () => {
  const guide = readFileSync(join(ROOT, "docs/getting-started.md"), "utf8");
  const artifacts = guide.match(/(?<=^\| `)kinetra-[a-z]+(?=` \|)/gm) ?? [];
  assert.ok(artifacts.some((artifact) => artifact === "kinetra-opentelemetry"));

  const archive = String(execFileSync("./kinetra", ["package"], { cwd: ROOT })).trim();

  const entries = String(execFileSync("tar", ["-tzf", archive]));
  for (const artifact of artifacts) {
    for (const extension of ["jar", "pom"]) {
      const pattern = new RegExp(`/maven/io/kinetra/${artifact}/.*\\.${extension}$`, "m");
      assert.ok(pattern.test(entries), `the archive lacks the ${extension} of ${artifact}`);
    }
  }
});
