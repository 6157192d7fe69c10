// The standing limits: their list, with reports and cancelling, and sending a limit by hand.
import { download, lookUp, post } from "./api.js";
import { ask } from "./booking.js";
import { byId, cell, chip, element, emptyRow, linkButton, named, row, setOptions, setOutcome, update } from "./dom.js";
import { explain, readNumber } from "./fields.js";
import { LiveWord } from "./live_word.js";
import { quoted, scopeName } from "./terms.js";
import { counted, duration, moment, power } from "./units.js";

const VERDICT_TONES = { kept: "good", missed: "bad", short: "warn", unknown: "warn" };
const REPORT_PARTS = { Report: "report.html", CSV: "spans.csv" };

const note = (...children) => element("div", "quiet", ...children);
const word = new LiveWord(() => say("idle"));
const say = (...outcome) => [word.isAbout(null), setOutcome("standing-outcome", ...outcome)];
const pathOf = (id) => `/v1/standing-limits/${encodeURIComponent(id)}`;
const isLive = ({ state }) => state === "booked" || state === "standing";

export const isAtRisk = (standing, status) => status.risks.some(({ id }) => id === standing.id);

async function save({ id }, part) {
  try {
    await download(`${pathOf(id)}/report/${part}`);
    say("idle");
  } catch (error) {
    say("bad", `No report for ${quoted(id)}: ${error.message}`);
  }
}

function receiptOutcome({ id, result, latest: { limit_mw, firm_mw, due } }) {
  if (result === "superseded") return ["bad", "A later limit came first, so this one changed nothing."];
  if (limit_mw === null) return ["good", `${quoted(id)} has no limit until the next is sent.`];
  if (firm_mw === limit_mw) return ["good", `Accepted: at most ${power(limit_mw)} by ${moment(due)}.`];
  return ["warn", `Ordered down to ${power(limit_mw)}. ${power(firm_mw)} is promised; below that the site gives all that it can.`];
}

function limitCell(standing) {
  const { owed_mw, latest, default_at } = standing;
  if (!isLive(standing)) return cell("–");
  const next = latest?.limit_mw != null && latest.limit_mw !== owed_mw;
  return cell(
    owed_mw === null ? "none" : power(owed_mw),
    next ? note(`${power(latest.limit_mw)} by ${moment(latest.due)}`) : null,
    latest && latest.firm_mw !== latest.limit_mw ? note("mandatory: only the floor is promised") : null,
    latest?.by_default ? note("the default, since its sender is silent") : null,
    default_at && note(`the default takes over at ${moment(default_at)}`),
  );
}

function verdictCell({ state, verdict, final, taken, total }, atRisk) {
  const spans = { missed: total?.missed_s, "in doubt": total?.unknown_s, short: total?.short_s };
  return cell(
    chip(atRisk ? "bad" : "idle", atRisk ? `${state}, at risk` : state),
    " ",
    verdict in VERDICT_TONES ? chip(VERDICT_TONES[verdict], verdict === "kept" && !final ? "kept so far" : verdict) : null,
    note(`${counted(taken, "limit")} taken`),
    ...Object.entries(spans).map(([what, spanS]) => (spanS ? note(`${what} for ${duration(spanS)}`) : null)),
  );
}

export class StandingPanel {
  #form = byId("set-limit");

  // `onChange` is null for a token that may change nothing.
  constructor(bounds, onChange) {
    this.onChange = onChange;
    byId("limit-lift").onclick = () => this.#confirmLimit(() => null);
    this.#form.onsubmit = (event) => {
      event.preventDefault();
      this.#confirmLimit(() => readNumber(this.#form.elements["limit-mw"], bounds.mw));
    };
  }

  // A status has only the live ones. `newest` also has some that are over, whose reports are still wanted.
  show(status, newest = []) {
    const live = status.standing_limits;
    word.hear(live);
    const over = newest.filter((it) => it.result === "accepted" && !isLive(it) && !live.some(({ id }) => id === it.id));
    const rows = [...live, ...over].map((it) => this.#row(it, isLive(it) && isAtRisk(it, status)));
    update(byId("standing"), rows.length ? rows : [emptyRow("No standing limits.")]);
    this.#form.hidden = !(this.onChange && live.length);
    const select = this.#form.elements["limit-of"];
    setOptions(select, live.map(({ id }) => [id, id]));
    if (live.length === 1) select.value = live[0].id;
  }

  #row(standing, atRisk) {
    const { id, request, start, end } = standing;
    const buttons = Object.entries(REPORT_PARTS).map(([text, part]) => linkButton(text, () => save(standing, part)));
    if (this.onChange && isLive(standing)) buttons.push(linkButton("End", () => this.#confirmEnd(id)));
    const made = row(
      cell(named(id), note("by ", named(standing.submitted_by))),
      cell(
        `down to ${power(request.floor_mw)} within ${duration(request.deadline_s)}`,
        note(`for ${scopeName(request)}, from ${moment(start)}${end ? ` to ${moment(end)}` : ", with no end"}`),
      ),
      limitCell(standing),
      verdictCell(standing, atRisk),
      element("td", "number", ...buttons),
    );
    made.dataset.key = id;
    return made;
  }

  #confirmEnd(id) {
    const effect = "It takes no more limits. Power that it holds back returns within the ramp limit.";
    ask({ title: `End ${quoted(id)}?`, effect, yes: "End the standing limit" }, () =>
      this.#change(id, async () => ["idle", `${quoted(id)} is ${(await post(`${pathOf(id)}/cancel`)).state}.`]),
    );
  }

  #confirmLimit(read) {
    const { "limit-of": select, "limit-mandatory": mandatory } = this.#form.elements;
    const id = select.value;
    if (!id) return say("bad", "Choose a standing limit.");
    try {
      const limit = { limit_mw: read(), mandatory: mandatory.checked };
      const title = limit.limit_mw === null ? `Lift the limit of ${quoted(id)}?` : `Limit ${quoted(id)} to ${power(limit.limit_mw)}?`;
      ask({ title, effect: "It stands until the next limit, from any sender.", yes: "Send it" }, () =>
        this.#change(id, async () => {
          const { latest, turn = null } = await lookUp(pathOf(id));
          // A turn leaves the sender its next number. None can be sent during an upgrade.
          const rank = turn === null ? { number: (latest?.number ?? 0) + 1 } : { number: latest?.number ?? -1, turn: turn + 1 };
          return receiptOutcome(await post(`${pathOf(id)}/limit`, { ...rank, ...limit }));
        }),
      );
    } catch (error) {
      say("bad", explain(error, {}));
    }
  }

  async #change(id, act) {
    say("busy", "Sending…");
    try {
      const [tone, ...lines] = await act();
      say(tone, ...lines);
      if (tone === "good" || tone === "warn") word.isAbout(id);
    } catch (error) {
      say("bad", `${quoted(id)} ${error.undecided ? "may have changed: see the list" : "is as it was"}. ${error.message}`);
    }
    this.onChange();
  }
}
