// Where one event's time went. It opens from the event's row, and follows the event while it is open.
import { lookUp } from "./api.js";
import { byId, cell, element, fill, linkButton, named, row, setText } from "./dom.js";

const AGAIN_MS = 1000;
const TABLES = {
  steps: ["Step", "After the request", ""],
  waits: ["The answer waited for", "Time"],
  last: ["Last to confirm", "Hall", "Relay", "After its order"],
};

// Another object for each click, so that a late answer to an earlier one is dropped.
let asked = null;

function table(name, rows) {
  const head = element("thead", "", row(...TABLES[name].map((heading) => element("th", "", heading))));
  const body = element("tbody", "", ...rows.map((cells) => row(...cells.map((text) => cell(named(text))))));
  return Object.assign(element("table", "", head, body), { id: `timeline-${name}` });
}

function show(told) {
  setText("timeline-summary", told.summary);
  const filled = Object.keys(TABLES).filter((name) => told[name]?.length);
  fill(byId("timeline-tables"), told, () => filled.map((name) => table(name, told[name])));
}

async function follow(mine) {
  while (asked === mine && byId("timeline").open) {
    const told = await lookUp(`/page/timeline?${new URLSearchParams(mine)}`).catch((error) => ({ summary: `No timeline: ${error.message}` }));
    if (asked === mine) show(told);
    await new Promise((resolve) => setTimeout(resolve, AGAIN_MS));
  }
}

function open(id) {
  setText("timeline-id", id);
  show({ summary: "Reading…" });
  byId("timeline").showModal();
  follow((asked = { id }));
}

// A firing and a schedule's interval have no request of their own.
export const timelineButton = (event) => (event.reserve || event.schedule ? null : linkButton("Timeline", () => open(event.id)));
