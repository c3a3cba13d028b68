// The nodes of `kinetra cluster up`, with default settings, tokens and PostgreSQL.
import { execFile } from "node:child_process";
import { createHmac, randomBytes } from "node:crypto";
import { cpSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { Postgres } from "../../../independent-check/lib/postgres.js";
import { resolvePath } from "./adapters.js";
import { waitUntil } from "./wait.js";

const BASE_PORT = 7500;
const PORTS_PER_NODE = 3;

export class Cluster {
  #directory = mkdtempSync(join(tmpdir(), "kinetra-conformance-"));
  #postgres = new Postgres(BASE_PORT - 1);
  #secret = `kinetra-key-v1:${randomBytes(32).toString("base64")}`;

  /**
   * @param {number} nodeCount
   * @param {string[]} [settings] Each is `KEY=VALUE`.
   */
  async start(nodeCount, settings = []) {
    const keyFile = join(this.#directory, "token.key");
    writeFileSync(keyFile, `${this.#secret}\n`, { mode: 0o600 });
    await this.#postgres.start();
    await this.runCommand(
      "up",
      `--nodes=${nodeCount}`,
      `--base-port=${BASE_PORT}`,
      `--app=${resolvePath("target/game.jar")}`,
      `--app=${resolvePath("target/application.jar")}`,
      ...[`gateway.token_key_file=${keyFile}`, ...settings].map((setting) => `--set=${setting}`),
    );
  }

  /** Keeps the nodes' logs in `logDirectory`. */
  async stop(logDirectory = "target/cluster") {
    try {
      await this.runCommand("down");
    } finally {
      const filter = (/** @type {string} */ path) => !/recordings|\.jar$/.test(path);
      rmSync(resolvePath(logDirectory), { recursive: true, force: true });
      cpSync(join(this.#directory, "cluster"), resolvePath(logDirectory), {
        recursive: true,
        filter,
      });
      rmSync(this.#directory, { recursive: true });
    }
  }

  /** @param {string[]} words Those after `kinetra cluster`. */
  runCommand(...words) {
    const env = {
      ...process.env,
      KINETRA_CLUSTER_DIR: join(this.#directory, "cluster"),
      KINETRA_STORE_URL: this.#postgres.url,
    };
    return promisify(execFile)(resolvePath("../../kinetra"), ["cluster", ...words], {
      env,
    });
  }

  /** @param {number} node */
  getAddress(node) {
    return `127.0.0.1:${BASE_PORT + PORTS_PER_NODE * node}`;
  }

  /** @param {number} node */
  getGatewayUrl(node) {
    return `http://127.0.0.1:${BASE_PORT + PORTS_PER_NODE * node + 2}`;
  }

  /** @param {number} node */
  waitUntilReady(node) {
    const url = `${this.getGatewayUrl(node)}/health/ready`;
    return waitUntil(
      async () => (await fetch(url).catch(() => undefined))?.ok,
      () => url,
    );
  }

  /**
   * Signs a token as a login service does.
   *
   * @param {string} player
   * @param {object} [claims] Replace the defaults, which allow every kind for an hour.
   */
  issueToken(player, claims) {
    const exp = Math.floor(Date.now() / 1000) + 3_600;
    const text = [{ alg: "HS256" }, { aud: "kinetra", sub: player, exp, kinds: ["*"], ...claims }]
      .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
      .join(".");
    return `${text}.${createHmac("sha256", this.#secret).update(text).digest("base64url")}`;
  }
}
