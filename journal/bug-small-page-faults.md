# Small faults of the viewer, the game's page and the YAML reader

| Fault | Cause | Fix | Test |
|---|---|---|---|
| No cause for an actor that waits for a quorum | The explanation read only the actor's host | It subtracts the other nodes' leases from the wait, until none of it is left | `ExplainerTest.namesALostQuorum` |
| No reason for a move in a replay | Recordings had no moves | An entry for each, at an index that 0.3.0 skips. Its cost in a large drain was not measured | `MoveReplayTest` |
| No search by address, or in another letter case | A replay did not store its addresses | `addresses.json` | `replay.test.js`, `viewer.test.js` |
| A quick Back overwrote a history entry | The timer that mirrors the position ran after the next traversal | A traversal cancels it | `viewer.test.js` |
| "Worst detection 0.0 s" without a crash | The report has 0 for none | "No crash detected" | `outage.test.js` |
| A reload hung while the page's node was frozen | The service worker waited without a timeout | It uses the cache after 2 s, and then at once for the other files | `guide.test.js` |
| A score was reset without its notice | Only the page's memory knew of the former seat | `sessionStorage` | `guide.test.js` |
| A no-break space was reported on a later line | YAML takes it for text | The error names the first one in an indentation or after a colon or dash | `YamlReaderTest` |

The first version of `MoveReplayTest` found no move. A simulated node that leaves does not flush its recording, as a real one does, and its whole
drain fitted into the last 200 ms. The test delays the network.
