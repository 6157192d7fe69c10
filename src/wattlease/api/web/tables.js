// The offer, the jobs that are held back, and the cluster's own machines.
import { byId, cell, chip, element, emptyRow, fill, named, numberCell, row, setText } from "./dom.js";
import { count, duration, percent, power } from "./units.js";

const ACTION_TONES = { capped: "busy", paused: "warn", stranded: "bad" };
const ROLE_TONES = { leader: "good", follower: "idle", silent: "bad" };

export function showOffer({ firm }) {
  const rows = firm.map((it) => [duration(it.deadline_s), power(it.firm_mw, Math.floor), it.limited_by]);
  fill(byId("offer"), rows, () =>
    rows.map(([within, amount, limit]) =>
      row(element("th", "", within), numberCell(element("b", "", amount)), element("td", "quiet", limit)),
    ),
  );
}

function jobRow({ id, spec, state, action, cap_w, speed, why }) {
  const what = action === "none" ? state : action;
  const label = action === "capped" && cap_w != null ? `capped at ${power(cap_w / 1e6)}` : what;
  return row(
    cell(named(id)),
    // A job's spec leaves out what is at its default.
    numberCell(count(spec.servers ?? 1)),
    numberCell(String(spec.weight ?? 1)),
    cell(chip(ACTION_TONES[action] ?? "idle", label)),
    numberCell(speed < 0 ? "–" : percent(speed, 0)),
    cell(why),
  );
}

export function showJobs({ items, total }) {
  const costliest = items.length < total ? `the costliest ${items.length} of ` : "";
  setText("jobs-count", total ? costliest + count(total) : "");
  fill(byId("jobs"), items, () => (items.length ? items.map(jobRow) : [emptyRow("No job is held back.")]));
}

export function showNoJobs(reason) {
  byId("jobs").replaceChildren(emptyRow(reason));
}

const group = (title, note, chips) =>
  element("div", "chips", element("b", "", title), element("span", "quiet", note), ...chips);

function peers(title, all) {
  const down = all.filter((peer) => !peer.up);
  const chips = down.map(({ name }) => chip("bad", `${name} down`));
  return group(title, `${all.length - down.length} of ${all.length} up`, chips);
}

export function showCluster({ controllers, relays, stores, term, jobs }) {
  const roles = controllers.map(({ name, role }) => [ROLE_TONES[role], role === "follower" ? name : `${name} ${role}`]);
  const states = Object.entries(jobs).filter(([, n]) => n > 0);
  fill(byId("cluster"), [roles, relays, stores, term, states], () => [
    group("Controllers", `term ${term}`, roles.map((role) => chip(...role))),
    peers("Stores", stores),
    peers("Relays", relays),
    group("Jobs", states.map(([state, n]) => `${count(n)} ${state}`).join(", ") || "none", []),
  ]);
}
