import { fetchJson } from "./api.js";
import { ClusterMap } from "./cluster-map.js";
import { ComparisonPanel } from "./comparison.js";
import { showNotice } from "./dom.js";
import { EventList } from "./event-list.js";
import { attachHeader } from "./header.js";
import { attachPlayback } from "./playback.js";
import { attachSearch } from "./search.js";
import { Store } from "./store.js";
import { SubjectPanel } from "./subject.js";
import { Timeline } from "./timeline.js";

addEventListener("error", (event) => showNotice(event.message));
addEventListener("unhandledrejection", (event) => showNotice(String(event.reason)));

const store = new Store(await fetchJson("run"));
attachHeader(store);
attachSearch(store);
attachPlayback(store, new EventList(store));
// It changes the layout, so it goes before the panels that measure their canvases.
new ComparisonPanel(store);
new Timeline(store);
new ClusterMap(store);
new SubjectPanel(store);
