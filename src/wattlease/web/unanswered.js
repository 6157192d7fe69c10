// A submission whose answer was lost. It outlives a reload, and until the operator has seen what
// became of it the form keeps its id, under which the cluster makes at most one event.
import { clusterMs, findEvent } from "./api.js";
import { byId, setOutcome } from "./dom.js";
import { answerAbout, quoted, requestTerms } from "./terms.js";

// Far longer than a change lives, and than the leader then takes to decide it.
const IN_FLIGHT_MS = 120_000;

function recordIn(stored) {
  try {
    const record = JSON.parse(stored);
    return typeof record.request.id === "string" ? record : null;
  } catch {
    return null;
  }
}

export class Unanswered {
  #key;

  constructor(site) {
    this.#key = `wattlease-unanswered:${site}`;
  }

  // As text, which a link to another controller takes along: each has its own storage.
  get stored() {
    return localStorage.getItem(this.#key);
  }

  // The later one counts: the earlier may have been dismissed on another controller.
  adopt(stored) {
    const [given, own] = [recordIn(stored), this.#record];
    if (given && !(own?.sentAt > given.sentAt)) localStorage.setItem(this.#key, stored);
  }

  get #record() {
    return recordIn(this.stored);
  }

  get request() {
    return this.#record?.request ?? null;
  }

  keep(request) {
    localStorage.setItem(this.#key, JSON.stringify({ request, sentAt: clusterMs() }));
  }

  forget() {
    localStorage.removeItem(this.#key);
    byId("unanswered").hidden = true;
  }

  // Gives the event, once it is found.
  async show(status) {
    const [record, stored] = [this.#record, this.stored];
    const event = record && status && (await findEvent(record.request.id, status).catch(() => null));
    if (stored !== this.stored) return;
    byId("unanswered").hidden = !record;
    if (!record) return;
    const { request, sentAt } = record;
    const settled = status && Math.min(clusterMs(), Date.parse(status.at)) - sentAt > IN_FLIGHT_MS;
    const absent = settled && !status.accepted_ids.includes(request.id);
    byId("send-again").hidden = Boolean(event);
    byId("dismiss").hidden = !event && !absent;
    if (event) {
      const [tone, ...lines] = answerAbout(event);
      setOutcome("unanswered-outcome", tone, "An answer was lost. This is the event that has its id.", ...lines);
    } else {
      const fate = absent ? "The cluster has accepted no such event." : "It may have been accepted.";
      const safe = "The form keeps that id, so nothing can count twice.";
      setOutcome("unanswered-outcome", "warn", `No answer came for ${quoted(request.id)}. ${fate}`, requestTerms(request), safe);
    }
    return event;
  }
}
