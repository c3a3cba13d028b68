// The match of PlayerApplication.java on Colyseus. Usage: node server.js PORT
import { Room, Server } from "@colyseus/core";
import { schema, t } from "@colyseus/schema";
import { WebSocketTransport } from "@colyseus/ws-transport";

const PLAYERS_PER_MATCH = 10;
const TICK_MILLIS = 1_000 / 30;
const FIELD_SIZE = 1_000;

const Player = schema({ id: t.string(), x: t.int16(), y: t.int16(), score: t.int32() }, "Player");
const State = schema({ tick: t.int32(), players: t.array(Player) }, "State");

class Match extends Room {
  maxClients = PLAYERS_PER_MATCH;
  state = new State();
  directions = Array.from({ length: PLAYERS_PER_MATCH }, () => ({ dx: 1, dy: 1 }));

  onCreate() {
    // One timer runs the tick and sends its patch, as on the other servers.
    this.patchRate = null;
    this.state.tick = 0;
    for (let seat = 0; seat < PLAYERS_PER_MATCH; seat++) {
      this.state.players.push(new Player({ id: `player-${seat}`, x: 500, y: 500, score: 0 }));
    }
    this.onMessage("move", (_, { seat, dx, dy }) => (this.directions[seat] = { dx, dy }));
    this.setTimestep(() => this.runTick(), TICK_MILLIS);
  }

  runTick() {
    this.state.tick++;
    this.state.players.forEach((player, seat) => {
      player.x = (player.x + this.directions[seat].dx + FIELD_SIZE) % FIELD_SIZE;
      player.y = (player.y + this.directions[seat].dy + FIELD_SIZE) % FIELD_SIZE;
      player.score += player.x === player.y ? 1 : 0;
    });
    this.broadcastPatch();
  }
}

const server = new Server({ transport: new WebSocketTransport(), greet: false });
server.define("match", Match);
await server.listen(Number(process.argv[2]), "127.0.0.1");
console.log("ready");
process.stdin.on("end", () => process.exit()).resume();
