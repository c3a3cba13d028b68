// Network faults, as iptables rules in a private network namespace.
import { execFileSync } from "node:child_process";

export const DATABASE_PORT = 5432;

function addRule(rule) {
  execFileSync("iptables", ["-A", ...rule.split(" ")]);
}

/** `healNetwork` flushes all rules, so a namespace with another interface than loopback is refused. */
export function requirePrivateNetwork() {
  const links = execFileSync("ip", ["-o", "link", "show", "up"], { encoding: "utf8" });
  if (links.trim().split("\n").length > 1) {
    throw new Error("the network namespace must have only loopback; start this with soak/run");
  }
}

export function healNetwork() {
  execFileSync("iptables", ["-F"]);
}

export function partitionNodes(nodes, otherNodes) {
  for (const node of nodes) {
    for (const other of otherNodes) {
      addRule(`INPUT -s ${node.host} -d ${other.host} -j DROP`);
      addRule(`INPUT -s ${other.host} -d ${node.host} -j DROP`);
    }
  }
}

export function blockClients(node) {
  addRule(`INPUT -p tcp -d ${node.host} -j DROP`);
  addRule(`INPUT -p tcp -s ${node.host} -j DROP`);
}

/** All connections to the database have one source address, so the rule selects by group id. */
export function blockDatabase(node, { isRejected = false } = {}) {
  const target = isRejected ? "REJECT --reject-with tcp-reset" : "DROP";
  addRule(
    `OUTPUT -p tcp --dport ${DATABASE_PORT} -m owner --gid-owner ${node.groupId} -j ${target}`,
  );
}

export function blockSecondCore(node) {
  addRule(`INPUT -p udp -d ${node.host} --dport 7402:7403 -j DROP`);
  addRule(`INPUT -p udp -s ${node.host} --sport 7402:7403 -j DROP`);
}

export function dropDatagrams(probability) {
  addRule(`INPUT -p udp -m statistic --mode random --probability ${probability} -j DROP`);
}
