// The dialog that extends, shortens, moves or deepens a live event.
import { eventPath, post } from "./api.js";
import { byId, setOutcome, setText } from "./dom.js";
import { say as sayInList, sayOfTerms } from "./events.js";
import { FieldError, explain, isEmpty, offerZones, readNumber, readStart } from "./fields.js";
import { answerAbout, eventTerms, isLimit, isLive, quoted, refusal } from "./terms.js";
import { exactPower, power } from "./units.js";

const say = (...outcome) => setOutcome("amend-outcome", ...outcome);

function refused(amendment, changes) {
  const { event } = amendment;
  const ofLimit = isLimit("drop_mw" in changes || "limit_mw" in changes ? changes : event.request);
  const fromMw = event.baseline_mw - event.fallen_mw;
  return ["bad", "Refused. The event stays as it was.", refusal(amendment, fromMw, ofLimit)];
}

export class AmendDialog {
  #dialog = byId("amend");
  #form = this.#dialog.querySelector("form");
  #fields = Object.fromEntries([...this.#form.elements].map((field) => [field.name.replace("new-", ""), field]));
  // As it was when the fields were filled: its revision keeps us from undoing another's amendment.
  #event = null;
  #open = false;
  #overtaken = false;
  // Whether the fields were filled in while the start and the deadline could still be changed.
  #filledEarly = false;
  // The call ids of the amendments that have had no answer, by path and body.
  #unanswered = new Map();

  constructor(bounds, onChange) {
    Object.assign(this, { bounds, onChange });
    offerZones(this.#fields);
    this.#form.oninput = () => say("idle");
    this.#form.onsubmit = (submission) => {
      submission.preventDefault();
      this.#send();
    };
    byId("amend-close").onclick = () => this.#dialog.close();
  }

  open(event) {
    const { kind, mw, hold, within, start } = this.#fields;
    const { drop_mw, limit_mw, hold_s, deadline_s } = event.request;
    kind.value = isLimit(event.request) ? "limit_mw" : "drop_mw";
    mw.defaultValue = exactPower(limit_mw ?? drop_mw);
    hold.defaultValue = Number((hold_s / 60).toPrecision(6));
    within.defaultValue = event.terms.at(-1)?.within_s ?? deadline_s;
    for (const input of [mw, hold, within, start]) input.value = input.defaultValue;
    this.#event = event;
    this.#describe(event);
    this.#filledEarly = !this.#open;
    say("idle");
    this.#dialog.showModal();
  }

  show(status) {
    const event = this.#dialog.open && status.events.find(({ id }) => id === this.#event.id);
    if (event) this.#describe(event);
  }

  #describe(event) {
    this.#open = event.state === "holding";
    this.#overtaken = event.revision !== this.#event.revision;
    setText("amend-id", event.id);
    const terms = `${eventTerms(event)} A drop counts from ${power(event.baseline_mw - event.fallen_mw)}.`;
    setText("amend-terms", isLive(event) ? terms : answerAbout(event)[1]);
    setText("amend-within", this.#open ? "Deeper within (seconds from now)" : "Within (seconds of the start)");
    for (const label of this.#form.querySelectorAll(".until-open")) label.hidden = this.#open;
  }

  // Only what was changed, so that a rounded figure in a field never becomes the new term.
  #read() {
    const { kind, mw, hold, within } = this.#fields;
    const edited = (input) => isEmpty(input) || input.value !== input.defaultValue;
    if (this.#open && this.#filledEarly) this.#dropTimes();
    const changes = {};
    const newAmount = edited(mw) || this.#event.request[kind.value] == null;
    if (newAmount) changes[kind.value] = readNumber(mw, this.bounds.mw);
    if (edited(hold)) changes.hold_s = readNumber(hold, this.bounds.hold_s, 60);
    if (edited(within) || (this.#open && newAmount)) {
      changes[this.#open ? "within_s" : "deadline_s"] = readNumber(within, this.bounds.deadline_s);
    }
    const start = this.#open ? null : readStart(this.#fields, this.bounds);
    return start ? { ...changes, start } : changes;
  }

  // Says so once, rather than send the rest of an amendment as if it were the whole.
  #dropTimes() {
    const { start, within } = this.#fields;
    const moved = [start, within].filter((input) => input.validity.badInput || input.value !== input.defaultValue);
    this.#filledEarly = false;
    for (const input of moved) input.value = input.defaultValue;
    if (moved.length) throw new FieldError(moved[0], "cannot be changed, as the window has opened. It has been put back");
  }

  async #send() {
    const event = this.#event;
    byId("amend-controls").disabled = true;
    try {
      const changes = this.#read();
      if (!Object.keys(changes).length) return say("idle", "Nothing has been changed.");
      say("busy", "Amending…");
      const amendment = await this.#post(`${eventPath(event.id)}/amend`, { revision: event.revision + 1, ...changes });
      if (amendment.accepted) this.#conclude(event, amendment.event);
      else this.#fail(event, ...refused(amendment, changes));
    } catch (error) {
      byId("amend-controls").disabled = false;
      const again = "No answer: it may have been amended. It is safe to try again.";
      const overtaken = error.code === "conflict" && this.#overtaken;
      const why = overtaken ? "Its terms have changed since this was opened. Open it again." : explain(error, this.#fields);
      this.#fail(event, "bad", error.undecided ? again : "Not amended.", why);
    } finally {
      byId("amend-controls").disabled = false;
      this.onChange();
    }
  }

  // Sent again as the same call, it gets its first answer, whatever has been amended since.
  async #post(path, body) {
    const key = JSON.stringify([path, body]);
    const callId = this.#unanswered.get(key) ?? crypto.randomUUID();
    this.#unanswered.delete(key);
    try {
      return await post(path, body, callId);
    } catch (error) {
      if (error.undecided) this.#unanswered.set(key, callId);
      throw error;
    }
  }

  #conclude(event, amended) {
    if (event === this.#event) this.#dialog.close();
    sayOfTerms(amended, "good", `Amended ${quoted(event.id)}.`, eventTerms(amended));
  }

  // The dialog may have been closed, or opened for another event, while the answer was on its way.
  #fail(event, tone, ...lines) {
    if (this.#dialog.open && event === this.#event) say(tone, ...lines);
    else sayInList(tone, `Amending ${quoted(event.id)}:`, ...lines);
  }
}
