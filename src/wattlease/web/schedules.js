// The list of schedules, and the form that books or replaces one from a file.
import { Feed, download, get, lookUp, post, upload } from "./api.js";
import { byId, cell, chip, element, emptyRow, fill, linkButton, named, row } from "./dom.js";
import { setOutcome, setText } from "./dom.js";
import { FieldError, LOCAL_ZONE, freshId, readId } from "./fields.js";
import { LiveWord } from "./live_word.js";
import { amount, chosenScope, isLimit, quoted, scopeKey, scopeName } from "./terms.js";
import { counted, moment, power, seconds } from "./units.js";

const [SHOWN, PAGE] = [10, 100];
const VERDICT_TONES = { kept: "good", missed: "bad", unknown: "warn" };

const note = (...children) => element("div", "quiet", ...children);
const say = (...outcome) => setOutcome("schedules-outcome", ...outcome);
const path = (id) => `/v1/schedules/${encodeURIComponent(id)}`;
const scopeOf = ({ programme, ...where }) => `For ${scopeName(where)}${programme ? `, in ${quoted(programme)}` : ""}.`;
const isLive = ({ state }) => ["booked", "running"].includes(state);

// All the live ones, in the order in which they begin, and then the newest others. The API lists the live ones first.
async function listed() {
  let { items, total } = await get(`/v1/schedules?limit=${SHOWN}`);
  while (items.length && items.length < total && isLive(items.at(-1))) {
    const more = await get(`/v1/schedules?limit=${PAGE}&offset=${items.length}`);
    [items, total] = [[...items, ...more.items], more.items.length ? more.total : 0];
  }
  const live = items.filter(isLive).sort((a, b) => seconds(a.since) - seconds(b.since));
  return [...live, ...items.filter((each) => !isLive(each)).slice(0, Math.max(SHOWN - live.length, 0))];
}

function confirmCancel({ id }, onChange) {
  const dialog = byId("confirm-schedule");
  setText("confirm-schedule-id", id);
  dialog.returnValue = "no";
  dialog.onclose = async () => {
    if (dialog.returnValue !== "yes") return;
    try {
      const { state } = await post(`${path(id)}/cancel`);
      say("idle", state === "cancelled" ? `Cancelled ${quoted(id)}.` : `${quoted(id)} had already ended.`);
    } catch (error) {
      const outcome = error.undecided ? "may have been cancelled; it is safe to try again" : "was not cancelled";
      say("bad", `${quoted(id)} ${outcome}: ${error.message}`);
    }
    onChange();
  };
  dialog.showModal();
}

function scheduleRow(schedule, onChange) {
  const { id, since, until, state, verdict, revision_in_force: inForce } = schedule;
  const save = (part) => download(`${path(id)}/report/${part}`).catch((error) => say("bad", `No report: ${error.message}`));
  return row(
    cell(named(id), note(`for ${scopeName(schedule)}, by `, named(schedule.submitted_by))),
    since ? cell(moment(since), note(`to ${moment(until)}`)) : cell("–"),
    cell(
      chip(VERDICT_TONES[verdict] ?? (isLive(schedule) ? "busy" : "idle"), verdict in VERDICT_TONES ? `${state}, ${verdict}` : state),
      inForce ? note(`revision ${inForce}`) : null,
      inForce != null && schedule.result === "refused" ? note(`revision ${schedule.revision} was refused`) : null,
    ),
    element(
      "td",
      "number",
      onChange && isLive(schedule) ? linkButton("Cancel all", () => confirmCancel(schedule, onChange)) : null,
      linkButton("Summary", () => save("schedule.html")),
      note("CSV: ", linkButton("intervals", () => save("intervals.csv"))),
    ),
  );
}

function intervalRow({ asked, since, outcome, feasible_mw, feasible_limit_mw, reason }) {
  const offer = () => (isLimit(asked) ? `limit to ${power(feasible_limit_mw, Math.ceil)}` : `drop by ${power(feasible_mw, Math.floor)}`);
  const feasible = feasible_mw == null ? outcome : feasible_limit_mw == null ? "no drop" : offer();
  return row(
    cell(moment(since ?? asked.start), note(`to ${moment(asked.end)}`), since && note(`asked from ${moment(asked.start)}`)),
    cell(amount(asked)),
    cell(outcome === "infeasible" ? chip("bad", feasible) : feasible, reason && note(reason)),
  );
}

// Only what has just been tried can be booked. `onChange` is null for a token that may change nothing.
export class SchedulePanel {
  #fields = byId("schedule").elements;
  #tried = null;
  #round = 0;
  #word = new LiveWord(() => this.#say(null, [], "idle"));

  constructor(onChange) {
    this.onChange = onChange && (() => [onChange(), this.feed.refresh()]);
    const rows = (items) => (items.length ? items.map((each) => scheduleRow(each, this.onChange)) : [emptyRow("No schedules.")]);
    this.feed = new Feed(3000, listed, (items) => {
      this.#word.hear(items.filter(isLive));
      fill(byId("schedules"), items, rows);
    });
    this.#fields["schedule-zone"].append(new Option(`Local (${LOCAL_ZONE})`, LOCAL_ZONE), new Option("UTC", "UTC"));
    byId("schedule-send").hidden = !onChange;
    byId("schedule-send").onclick = () => this.#send(this.#tried);
    byId("schedule").oninput = () => this.#say(null, [], "idle");
    byId("schedule").onsubmit = (event) => {
      event.preventDefault();
      this.#preview();
    };
  }

  #say(bookable, intervals, ...outcome) {
    this.#tried = bookable;
    this.#word.isAbout(null);
    Object.assign(byId("schedule-send"), { disabled: !bookable, textContent: bookable?.revision ? "Replace all" : "Book all" });
    byId("schedule-answer").hidden = !intervals.length;
    byId("schedule-intervals").replaceChildren(...intervals.map(intervalRow));
    setOutcome("schedule-outcome", ...outcome);
    return ++this.#round;
  }

  async #read() {
    const [input, zone, hall, rack, name, programme] = ["file", "zone", "hall", "rack", "name", "programme"].map((it) => this.#fields[`schedule-${it}`]);
    const [[file], id] = [input.files, readId(name)];
    if (!file) throw new FieldError(input, "is missing");
    const bytes = await file.arrayBuffer().catch(() => Promise.reject(new FieldError(input, "has changed: choose it again")));
    const intervals = await upload(`/page/intervals?${new URLSearchParams({ name: file.name, zone: zone.value })}`, bytes);
    const known = id && (await lookUp(path(id)).catch((error) => (error.code === "not_found" ? null : Promise.reject(error))));
    const request = { id: id || freshId(), intervals, revision: known ? known.revision + 1 : 0, ...chosenScope(hall.value, rack.value), programme: readId(programme) || null };
    if (!known || known.state === "refused") return request;
    if (scopeKey(request) && ![scopeKey(known), known.rack].includes(scopeKey(request))) throw new FieldError(hall, `must stay ${scopeName(known)}: to move a schedule, cancel it`);
    if (request.programme && request.programme !== known.programme) throw new FieldError(programme, "must stay as it is: to change it, cancel the schedule");
    return { ...request, hall: known.hall, rack: known.rack, scope: known.scope, programme: known.programme };
  }

  async #preview() {
    const round = this.#say(null, [], "busy", "Judging…");
    try {
      const request = await this.#read();
      const { result, reason, intervals } = await post("/v1/schedule-previews", request);
      if (round !== this.#round) return;
      if (result === "refused") this.#say(null, intervals, "bad", "Would be refused whole.", reason);
      else this.#say(request, intervals, "good", `Would be accepted: ${counted(intervals.length, "interval")}.`, scopeOf(request));
    } catch (error) {
      if (round === this.#round) this.#say(null, [], "bad", "Not judged.", error.message);
    }
  }

  async #send(request) {
    this.#say(null, [], "busy", "Submitting…");
    try {
      const { result, reason, intervals, revision } = await post("/v1/schedules", request);
      if (result === "refused") this.#say(null, intervals, "bad", "Refused whole. What was booked before stands.", reason);
      else this.#say(null, intervals, "good", `Accepted: ${quoted(request.id)}, revision ${revision}.`, scopeOf(request));
      if (result === "accepted") this.#word.isAbout(request.id);
    } catch (error) {
      if (error.undecided) this.#say(request, [], "bad", "No answer: it may have been accepted. It is safe to send it again.", error.message);
      else this.#say(null, [], "bad", "Not submitted.", error.message);
    }
    this.onChange();
  }
}
