// A worker thread that forwards UDP from each node's advertised ports to its bound ports.
// A message from the parent lists the nodes on one side of a split; an empty list heals it.
import { createSocket } from "node:dgram";
import { parentPort, workerData } from "node:worker_threads";

/** @type {{bound: number, advertised: number}[]} */
const ports = workerData;
/** @type {number[]} */
let minority = [];
parentPort?.on("message", (nodes) => (minority = nodes));

for (const channelOffset of [0, 1]) {
  ports.forEach(({ bound, advertised }, destination) => {
    const socket = createSocket({ type: "udp4", recvBufferSize: 4 << 20 });
    socket.on("message", (datagram, sender) => {
      const source = ports.findIndex((port) => port.bound + channelOffset === sender.port);
      if (minority.includes(source) === minority.includes(destination)) {
        socket.send(datagram, bound + channelOffset, "127.0.0.1");
      }
    });
    socket.bind(advertised + channelOffset, "127.0.0.1");
  });
}
