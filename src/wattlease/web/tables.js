// The offer, and the cluster's own machines.
import { byId, cell, chip, element, fill, numberCell, row, setText } from "./dom.js";
import { showLimits } from "./offer_limits.js";
import { scopeName } from "./terms.js";
import { count, duration, percent, power } from "./units.js";

const ROLE_TONES = { leader: "good", follower: "idle", silent: "bad" };

export function showOffer({ firm, baseline_mw, ...where }) {
  setText("offer-scope", `for ${scopeName(where)}, from its baseline of ${power(baseline_mw)}`);
  fill(byId("offer"), [firm, baseline_mw], () =>
    firm.map(({ deadline_s, firm_mw }) => {
      const bar = element("div", "bar");
      bar.style.width = percent(baseline_mw > 0 ? firm_mw / baseline_mw : 0);
      const amount = element("b", "", power(firm_mw, Math.floor));
      const limit = firm_mw > 0 ? power(baseline_mw - firm_mw, Math.ceil) : "–";
      const share = cell(element("div", "track", bar));
      return row(element("th", "", duration(deadline_s)), numberCell(amount), numberCell(limit), share);
    }),
  );
  showLimits("offer-limits", firm);
}

const group = (title, note, chips) =>
  element("div", "chips", element("b", "", title), element("span", "quiet", note), ...chips);

function peers(title, all) {
  const down = all.filter((peer) => !peer.up);
  const chips = down.map(({ name }) => chip("bad", `${name} down`));
  return group(title, `${all.length - down.length} of ${all.length} up`, chips);
}

export function showCluster({ controllers, relays, stores, term, jobs, sites }) {
  const roles = controllers.map(({ name, role, recovering }) => [
    ROLE_TONES[role],
    role === "follower" ? name : `${name} ${role}${recovering ? " (recovering)" : ""}`,
  ]);
  const states = Object.entries(jobs).filter(([, n]) => n > 0);
  fill(byId("cluster"), [roles, relays, stores, term, states], () => [
    group("Controllers", `term ${term}`, roles.map((role) => chip(...role))),
    ...(sites ? [] : [peers("Stores", stores), peers("Relays", relays)]),
    group("Jobs", states.map(([state, n]) => `${count(n)} ${state}`).join(", ") || "none", []),
  ]);
}
