# The example game's seats, reloads and gateways (F74)

**Found by** independent model-run tests of the JavaScript client and of the pages.

| Symptom | Cause | Fix |
|---|---|---|
| A seat was lost 11.5 s after the connection ended, not 16 s | The time counted from the last connect message | `Leave` marks the player as seen |
| With `gateways` naming a stopped node, the game could not be reached | The list replaced the page's own gateway | That gateway follows the list |
| After 16 s of absence the score was 0, without a notice | The page did not tell a new seat from its old one | A new seat has no steering window, so the page notices one, and says so |
| A reload failed after the page's node had died | The page and its only known gateway were on that node | A service worker serves the cached files if the node does not answer, and the tab remembers the gateway of the match's host |

## Test

`MatchSimulationTest.keepsASeatFor16SecondsAfterTheConnectionEnds`, and in `guide.test.js` "falls back to the page's own gateway", "tells a player who returns after losing the seat" and the
reload at the end of the last test. An older case expected "cannot be reached" for a bad `gateways`; that notice is now tested with every WebSocket closed.

## Cost

The page fetches its files a second time for the cache. Browsers allow no service worker on plain HTTP beyond loopback, so a reload there still needs the page's node.
