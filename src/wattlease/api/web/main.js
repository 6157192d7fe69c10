// Signs in, keeps each panel fed, and marks whatever has gone stale.
import { Feed, get, session } from "./api.js";
import { byId, chip, element, emptyRow, fill, setText } from "./dom.js";
import { showEvents } from "./events.js";
import { showHalls, showRacks } from "./halls.js";
import { jobsFeed } from "./jobs.js";
import { PowerPanel, scopeQuery } from "./power.js";
import { setUpSubmit } from "./submit.js";
import { showCluster, showOffer } from "./tables.js";
import { duration, seconds } from "./units.js";
import { alerts, staleVerdict, verdict } from "./verdict.js";

const TICK_MS = 500;

class Page {
  constructor(context) {
    this.context = context;
    this.power = new PowerPanel(context.slack);
    this.status = new Feed(1000, () => get("/v1/status"), (status) => this.#showStatus(status));
    this.offer = new Feed(2000, () => get(`/v1/offer?${scopeQuery()}`), showOffer);
    const racks = new Feed(3000, () => get("/v1/racks"), showRacks);
    this.feedsOf = {
      "power-panel": [this.status, this.power.feed],
      "offer-panel": [this.offer],
      "halls-panel": [this.status, racks],
      "events-panel": [this.status],
      "cluster-panel": [this.status],
    };
    if (context.role === "grid") {
      byId("jobs").append(emptyRow("A grid token may not list jobs."));
    } else {
      this.feedsOf["jobs-panel"] = [jobsFeed()];
    }
    this.onChange = context.role === "read" ? null : () => this.status.refresh();
  }

  start() {
    const { site, name, role, controller, addresses } = this.context;
    setText("site", site);
    setText("caller", name === role ? role : `${name} (${role})`);
    const others = Object.entries(addresses).filter(([other]) => other !== controller);
    byId("peers").append(...others.map(peerLink));
    byId("sign-out").onclick = session.end;
    byId("scope").onchange = () => [this.power.feed, this.offer].forEach((feed) => feed.refresh());
    setUpSubmit(this.onChange !== null, this.onChange);
    const feeds = new Set(Object.values(this.feedsOf).flat());
    const refresh = () => feeds.forEach((feed) => feed.refresh());
    // A hidden tab's timers are slowed, so what it shows on coming back is old.
    document.onvisibilitychange = () => {
      this.#tick();
      if (!document.hidden) refresh();
    };
    refresh();
    this.#tick();
    setInterval(() => this.#tick(), TICK_MS);
  }

  #showStatus(status) {
    this.verdict = verdict(status, this.context.slack);
    this.#showVerdict(this.verdict);
    setText("served-by", `served by ${this.context.controller}; the leader is ${status.leader}`);
    fill(byId("alerts"), alerts(status), (all) => all.map((alert) => chip(...alert)));
    for (const select of [byId("scope"), byId("submit").elements.hall]) {
      if (select.length > 1) continue;
      select.append(...status.halls.map(({ name }) => new Option(`Hall ${name}`, name)));
    }
    showHalls(status);
    showEvents(status.events, this.onChange);
    showCluster(status);
  }

  #showVerdict({ tone, headline, detail }) {
    byId("verdict").className = `verdict ${tone}`;
    setText("headline", headline);
    setText("detail", detail);
    byId("elsewhere").hidden = tone !== "stale" || !byId("peers").children.length;
    document.title = `${headline} · ${this.context.site}`;
  }

  #tick() {
    const { status, context } = this;
    if (status.stale) {
      this.#showVerdict(staleVerdict(status, context.controller, this.verdict?.headline));
    } else if (!this.verdict) {
      this.#showVerdict({ tone: "idle", headline: "Asking the leader…", detail: "" });
    }
    byId("alerts").classList.toggle("stale", status.stale);
    for (const [id, feeds] of Object.entries(this.feedsOf)) markAge(byId(id), feeds);
    if (status.value && !document.hidden) {
      this.power.show(status.value, this.offer.value, seconds(status.value.at) + status.ageS);
    }
  }
}

function markAge(panel, feeds) {
  const [oldest] = feeds.filter((feed) => feed.stale).sort((a, b) => b.ageS - a.ageS);
  panel.classList.toggle("stale", oldest !== undefined);
  if (!oldest) return;
  const age = oldest.value === null ? "no data" : `${duration(Math.floor(oldest.ageS))} old`;
  panel.querySelector("h2").dataset.age = age;
}

// The token is added only on a click, so that a copied link does not hold it.
function peerLink([name, address]) {
  const link = Object.assign(element("a", "", name), { href: `https://${address}/` });
  link.onclick = (event) => {
    event.preventDefault();
    location.assign(`${link.href}#token=${encodeURIComponent(session.token)}`);
  };
  return link;
}

async function signIn() {
  let context = null;
  try {
    if (session.token) context = await get("/page/context");
  } catch (error) {
    setText("sign-in-outcome", error.message);
  }
  byId("sign-in").hidden = context !== null;
  byId("signed-in").hidden = context === null;
  if (context) new Page(context).start();
}

byId("sign-in").onsubmit = async (event) => {
  event.preventDefault();
  const [form, button] = [event.target, event.target.querySelector("button")];
  session.begin(form.elements.token.value.trim());
  form.reset();
  button.disabled = true;
  await signIn();
  button.disabled = false;
};
// An address that differs only in its token does not load the page again by itself.
onhashchange = () => location.reload();
signIn();
