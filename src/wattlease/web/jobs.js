// The jobs that are held back, the costliest first, a page at a time.
import { Feed, get } from "./api.js";
import { byId, cell, chip, emptyRow, fill, named, numberCell, row, setText } from "./dom.js";
import { count, percent, power } from "./units.js";

const PAGE = 50;
const ACTION_TONES = { capped: "busy", paused: "warn", stranded: "bad" };

function jobRow({ id, spec, state, action, sliced, cap_w, speed, why }) {
  const what = action === "none" ? state : sliced ? "sliced" : action;
  const label = action === "capped" && cap_w != null ? `capped at ${power(cap_w / 1e6)}` : what;
  return row(
    cell(named(id)),
    // A job's spec leaves out what is at its default.
    numberCell(count(spec.servers ?? 1)),
    numberCell(String(spec.weight ?? 1)),
    cell(chip(ACTION_TONES[action] ?? "idle", label)),
    numberCell(speed < 0 ? "–" : percent(speed, speed > 0.99 || speed < 0.01 ? 1 : 0)),
    cell(why),
  );
}

export function jobsFeed() {
  let offset = 0;
  const feed = new Feed(3000, () => get(`/v1/jobs?affected=true&offset=${offset}&limit=${PAGE}`), show);

  function turnTo(first) {
    offset = Math.max(0, first);
    feed.refresh();
  }

  function show({ items, total }) {
    if (offset && !items.length) return turnTo(0);
    const part = `${count(offset + 1)} to ${count(offset + items.length)} of `;
    setText("jobs-count", total ? `${total > PAGE ? part : ""}${count(total)}, the costliest first` : "");
    byId("jobs-back").hidden = offset === 0;
    byId("jobs-on").hidden = offset + PAGE >= total;
    fill(byId("jobs"), items, () => (items.length ? items.map(jobRow) : [emptyRow("No known job is held back.")]));
  }

  byId("jobs-back").onclick = () => turnTo(offset - PAGE);
  byId("jobs-on").onclick = () => turnTo(offset + PAGE);
  return feed;
}
