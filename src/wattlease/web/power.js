// The live chart and its figures, for the whole site or one hall or feed.
import { Feed, get } from "./api.js";
import { PowerChart } from "./chart.js";
import { byId, setText } from "./dom.js";
import { bindingEvent, chosenScope, isOpen, neverOpened, owedMw, placeOf, scopeKey, whole } from "./terms.js";
import { percent, power, seconds } from "./units.js";

const KEPT_S = 900;
const OVERLAP_S = 5;
const GAP_S = 2.5;
const AHEAD_SHARE = 0.2;

const scope = () => byId("scope").value;

export const scopeQuery = () => (scope() ? `${whole.feeds.has(scope()) ? "scope" : "hall"}=${encodeURIComponent(scope())}` : "");

export class PowerPanel {
  constructor(slack) {
    this.chart = new PowerChart(byId("chart"), { slack });
    this.feed = new Feed(1000, (known) => this.#fetch(known), () => {});
  }

  // After the first fetch, only the newest seconds are asked for.
  async #fetch(known) {
    const hall = scope();
    const kept = known?.hall === hall ? known.samples : [];
    const wantedS = kept.length ? Math.min(KEPT_S, Math.ceil(this.feed.ageS) + OVERLAP_S) : KEPT_S;
    const answer = await get(`/v1/power?seconds=${wantedS}&${scopeQuery()}`);
    const fresh = answer.map((sample) => ({ ...sample, at: seconds(sample.at) }));
    const older = kept.filter(({ at }) => !fresh.length || at < fresh[0].at);
    return { hall, samples: [...older, ...fresh].slice(-KEPT_S) };
  }

  // `nowS` runs on while no data comes, so that an outage shows as a growing gap.
  show(status, offer, nowS) {
    const part = placeOf(status, chosenScope(scope()));
    const samples = this.feed.value?.hall === scope() ? this.feed.value.samples : [];
    const spanS = Number(byId("span").value);
    const [from, to] = [nowS - spanS, nowS + AHEAD_SHARE * spanS];
    const events = status.events.filter(
      (event) =>
        !neverOpened(event) &&
        scopeKey(event.request) === scope() &&
        seconds(event.end) > from &&
        seconds(event.start) < to,
    );
    const [binding, atS] = [bindingEvent(status, chosenScope(scope())), seconds(status.at)];
    const ownOffer = offer && scopeKey(offer) === scope() ? offer : null;
    // An event keeps the baseline that it was answered with, which may be the grid's own.
    const baseline = (binding ?? (part === status ? status : ownOffer))?.baseline_mw;
    const allowedMw = status.standing_limits.filter((it) => scopeKey(it.request) === scope()).flatMap((it) => it.owed_mw ?? []);
    this.chart.show({
      times: samples.map((sample) => sample.at),
      power: samples.map((sample) => sample.power_mw),
      estimated: samples.map((sample) => sample.estimated_mw),
      gapS: GAP_S,
      events,
      baseline,
      standingMw: allowedMw.length ? Math.min(...allowedMw) : null,
      from,
      to,
      nowS,
    });
    const { power_mw, target_mw } = part;
    setText("now-mw", power(power_mw));
    setText("target-mw", power(binding ? owedMw(binding, atS) : target_mw));
    setText("target-title", binding && !isOpen(binding, atS) ? "Target, not yet due" : "Target");
    setText("baseline-title", binding ? "Event's baseline" : "Baseline");
    setText("baseline-mw", power(baseline));
    setText("estimated-mw", power(samples.at(-1)?.estimated_mw));
    setText("work-title", status.unregistered_servers || status.scheduler_silent ? "Known jobs' throughput" : `${status.sites ? "Fleet" : "Site"}'s throughput`);
    setText("work-share", percent(status.work_share));
    setText("doing", status.doing && `The leader's last step: ${status.doing}`);
  }
}
