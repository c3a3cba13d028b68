// A PgBouncer in transaction mode on loopback, which ends with this process.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, openSync, writeFileSync } from "node:fs";
import { join } from "node:path";

const DEBIAN_PATH = "/usr/sbin/pgbouncer";

/**
 * @param {string} directory for its files, which the user `nobody` can read
 * @param {number} port
 * @param {number} serverPort
 */
export async function startPgBouncer(directory, port, serverPort) {
  const lines = [
    "[databases]",
    `* = host=127.0.0.1 port=${serverPort}`,
    "[pgbouncer]",
    "listen_addr = 127.0.0.1",
    `listen_port = ${port}`,
    "unix_socket_dir =",
    "auth_type = trust",
    "auth_file = users.txt",
    "ignore_startup_parameters = extra_float_digits",
    "pool_mode = transaction",
    "server_round_robin = 1",
  ];
  writeFileSync(join(directory, "pgbouncer.ini"), lines.join("\n"));
  writeFileSync(join(directory, "users.txt"), '"kinetra" ""\n');
  const log = openSync(join(directory, "pgbouncer.log"), "a");
  const child = spawn(
    existsSync(DEBIAN_PATH) ? DEBIAN_PATH : "pgbouncer",
    [...(process.getuid?.() === 0 ? ["--user", "nobody"] : []), "pgbouncer.ini"],
    { cwd: directory, stdio: ["ignore", log, log] },
  );
  process.on("exit", () => child.kill("SIGKILL"));
  await once(child, "spawn");
}
