// What the forms for a reserve and for a standing limit share. Only what has just been previewed can be booked.
import { post } from "./api.js";
import { byId, setOutcome, setText } from "./dom.js";
import { FieldError, freshId, offerZones, readId, readStart } from "./fields.js";
import { LiveWord } from "./live_word.js";
import { quoted } from "./terms.js";

// A kind of form adds `read()`, `terms(request)`, `feasible(view)` and `explain(error)`.
export class BookingForm {
  #previewed = null;
  #round = 0;
  // Kept until a booking is answered, so that one that is made again cannot be sold twice.
  #freshId = freshId();
  word = new LiveWord(() => this.say(null, "idle"));

  // Each field's name begins with `prefix`. `onChange` is null for a token that may not book.
  constructor({ id, prefix, previewPath, bookPath }, bounds, onChange) {
    Object.assign(this, { id, previewPath, bookPath, bounds, onChange });
    const form = byId(id);
    this.fields = Object.fromEntries([...form.querySelectorAll("[name]")].map((it) => [it.name.replace(prefix, ""), it]));
    offerZones(this.fields);
    byId(`${id}-send`).hidden = !onChange;
    byId(`${id}-send`).onclick = () => this.#send(this.#previewed);
    form.oninput = () => this.say(null, "idle");
    form.onsubmit = (event) => {
      event.preventDefault();
      this.#preview();
    };
  }

  say(bookable, ...outcome) {
    this.#previewed = bookable;
    this.word.isAbout(null);
    byId(`${this.id}-send`).disabled = !bookable;
    setOutcome(`${this.id}-outcome`, ...outcome);
    return ++this.#round;
  }

  time(input) {
    const at = readStart({ start: input, zone: this.fields.zone }, this.bounds);
    if (at === null) throw new FieldError(input, "is missing");
    return at;
  }

  async #preview() {
    const round = this.say(null, "idle");
    try {
      const request = { id: readId(this.fields.name) || this.#freshId, ...this.read() };
      const view = await post(this.previewPath, request);
      if (round !== this.#round) return;
      const [bookable, tone] = view.result === "accepted" ? [request, "good"] : [null, "bad"];
      this.say(bookable, tone, `Would be ${view.result}.`, this.feasible(view), this.terms(request));
    } catch (error) {
      if (round === this.#round) this.say(null, "bad", "No preview.", this.explain(error));
    }
  }

  async #send(request) {
    this.say(null, "busy", "Booking…");
    try {
      const view = await post(this.bookPath, request);
      this.#freshId = freshId();
      if (view.result === "refused") this.say(null, "bad", `${quoted(view.id)} was refused.`, this.feasible(view));
      else this.say(null, "good", `${quoted(view.id)} is ${view.state}.`, this.terms(request));
      if (view.result === "accepted") this.word.isAbout(view.id);
    } catch (error) {
      if (!error.undecided) this.say(null, "bad", "Not booked.", this.explain(error));
      else this.say(request, "bad", `No answer: ${quoted(request.id)} may have been booked. It is safe to press Book again.`);
    }
    this.onChange();
  }
}

// Asks before anything is done to a booking, and calls `act` if the answer is yes.
export function ask({ title, effect, yes }, act) {
  const dialog = byId("confirm-reserve");
  setText("confirm-reserve-title", title);
  setText("confirm-reserve-effect", effect);
  setText("confirm-reserve-yes", yes);
  dialog.returnValue = "no";
  dialog.onclose = () => dialog.returnValue === "yes" && act();
  dialog.showModal();
}
