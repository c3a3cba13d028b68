// A PostgreSQL server on loopback, from Debian's binaries or those on PATH.
import { execFile, execFileSync } from "node:child_process";
import { chmodSync, existsSync, mkdtempSync, readFileSync, readdirSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { startPgBouncer } from "./pgbouncer.js";

const DEBIAN_DIRECTORY = "/usr/lib/postgresql";

/**
 * @param {string} name
 * @param {string[]} toolArguments
 * @returns {[string, string[]]}
 */
function buildCommand(name, ...toolArguments) {
  const version = existsSync(DEBIAN_DIRECTORY) && readdirSync(DEBIAN_DIRECTORY).sort().at(-1);
  const tool = version ? join(DEBIAN_DIRECTORY, version, "bin", name) : name;
  // PostgreSQL refuses to run as root.
  return process.getuid?.() === 0
    ? ["runuser", ["-u", "nobody", "--", tool, ...toolArguments]]
    : [tool, toolArguments];
}

/**
 * @param {number} pid of a backend, which may have ended with its connection
 * @param {NodeJS.Signals} signal
 */
function signalIfRunning(pid, signal) {
  if (existsSync(`/proc/${pid}`)) {
    process.kill(pid, signal);
  }
}

export class Postgres {
  #options = { cwd: mkdtempSync(join(tmpdir(), "kinetra-postgres-")) };
  #port;
  #clientPort;
  #isRunning = false;

  /** @param {number} port */
  constructor(port) {
    this.#port = port;
    this.#clientPort = port;
    chmodSync(this.#options.cwd, 0o1777);
    const initdb = buildCommand(
      "initdb",
      "--no-sync",
      "--auth=trust",
      "-U",
      "kinetra",
      "-D",
      "data",
    );
    execFileSync(...initdb, this.#options);
    process.on("exit", () => {
      this.crash();
      rmSync(this.#options.cwd, { recursive: true, force: true });
    });
  }

  /** The server's default is to confirm a commit before it is written, which a store must override. */
  async start() {
    const settings = `-h 127.0.0.1 -p ${this.#port} -c unix_socket_directories='' -c synchronous_commit=off`;
    const command = buildCommand(
      "pg_ctl",
      "start",
      "-D",
      "data",
      "-l",
      "server.log",
      "-o",
      settings,
    );
    await promisify(execFile)(...command, this.#options);
    this.#isRunning = true;
  }

  get url() {
    return `jdbc:postgresql://127.0.0.1:${this.#clientPort}/postgres?user=kinetra`;
  }

  /** After a crash, PgBouncer refuses its clients for up to 15 s although the server runs. */
  async waitUntilReachable() {
    while (!(await this.runSql("SELECT 1").catch(() => false))) {
      await sleep(100);
    }
  }

  /** Makes `url` lead through a PgBouncer on the next port. */
  async startPooler() {
    await startPgBouncer(this.#options.cwd, this.#port + 1, this.#port);
    this.#clientPort = this.#port + 1;
  }

  /**
   * Runs `sql` as another client of the database, and returns its rows.
   *
   * @param {string} sql
   */
  async runSql(sql) {
    const address = ["-h", "127.0.0.1", "-p", `${this.#clientPort}`, "-U", "kinetra", "postgres"];
    const command = buildCommand("psql", ...address, "--tuples-only", "-c", sql);
    return (await promisify(execFile)(...command, this.#options)).stdout;
  }

  /**
   * Stops the server's processes for `durationMs`, with their connections open.
   *
   * @param {number} durationMs
   */
  async pause(durationMs) {
    const pid = parseInt(readFileSync(join(this.#options.cwd, "data/postmaster.pid"), "utf8"));
    process.kill(pid, "SIGSTOP");
    const children = readFileSync(`/proc/${pid}/task/${pid}/children`, "utf8").match(/\d+/g) ?? [];
    children.forEach((child) => signalIfRunning(Number(child), "SIGSTOP"));
    await sleep(durationMs);
    [...children, pid].forEach((stopped) => signalIfRunning(Number(stopped), "SIGCONT"));
  }

  crash() {
    if (this.#isRunning) {
      this.#isRunning = false;
      execFileSync(
        ...buildCommand("pg_ctl", "stop", "-D", "data", "-m", "immediate"),
        this.#options,
      );
    }
  }
}
