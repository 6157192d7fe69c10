// The form for a new event. Only what has just been previewed can be submitted.
import { post } from "./api.js";
import { byId, setOutcome } from "./dom.js";
import { refusal } from "./events.js";
import { count, percent, power } from "./units.js";

const say = (...outcome) => setOutcome("submit-outcome", ...outcome);

function freshId() {
  const time = new Date().toISOString().replace(/[-:]|\..*/g, "").replace("T", "-");
  return `page-${time}-${crypto.randomUUID().slice(0, 4)}`;
}

function requestOf({ name, kind, mw, within, hold, hall, start }) {
  return {
    id: name.value || freshId(),
    [kind.value]: mw.valueAsNumber,
    deadline_s: within.valueAsNumber,
    hold_s: hold.valueAsNumber * 60,
    hall: hall.value || null,
    start: start.value ? new Date(start.value).toISOString() : null,
  };
}

function cost(preview) {
  const actions = ["capped", "paused", "parked", "moved"]
    .filter((action) => preview[`jobs_${action}`] > 0)
    .map((action) => `${count(preview[`jobs_${action}`])} ${action}`);
  return `Jobs: ${actions.join(", ") || "none affected"}. Work lost: ${percent(preview.work_lost)} of the site's.`;
}

export function setUpSubmit(maySubmit, onChange) {
  const [form, send] = [byId("submit"), byId("send")];
  let request = null;
  send.hidden = !maySubmit;

  form.oninput = () => {
    [request, send.disabled] = [null, true];
    say("idle");
  };

  form.onsubmit = async (event) => {
    event.preventDefault();
    // An unchanged form keeps its id, so that an undecided event cannot be submitted twice.
    const asked = (request ??= requestOf(form.elements));
    send.disabled = true;
    try {
      const preview = await post("/v1/previews", asked);
      if (asked !== request) return;
      send.disabled = !preview.accepted;
      const levels = `from ${power(preview.baseline_mw)} to ${power(preview.target_mw)}`;
      if (preview.accepted) say("good", `Would be accepted: ${levels}.`, cost(preview));
      else say("bad", "Would be refused.", refusal(preview));
    } catch (error) {
      say("bad", `No preview: ${error.message}`);
    }
  };

  send.onclick = async () => {
    const asked = request;
    send.disabled = true;
    say("busy", "Submitting…");
    try {
      const event = await post("/v1/events", asked);
      if (event.result === "accepted") say("good", `Accepted, with a target of ${power(event.target_mw)}.`);
      else say("bad", "Refused.", refusal(event));
      if (asked === request) request = null;
    } catch (error) {
      send.disabled = !error.undecided || asked !== request;
      const again = "It may have been accepted. Submit again to find out: it cannot count twice.";
      say("bad", error.undecided ? again : "Not submitted.", error.message);
    }
    onChange();
  };
}
