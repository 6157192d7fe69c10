// The form for a new standing limit.
import { BookingForm } from "./booking.js";
import { FieldError, explain, isEmpty, readNumber } from "./fields.js";
import { chosenScope, scopeName } from "./terms.js";
import { duration, instant, power } from "./units.js";

const MOST_SILENCE_S = 31 * 86_400;
const FORM = { id: "stand", prefix: "stand-", previewPath: "/v1/standing-limit-previews", bookPath: "/v1/standing-limits" };

export class StandForm extends BookingForm {
  constructor(bounds, onChange) {
    super(FORM, bounds, onChange);
  }

  read() {
    const { floor, within, hall, rack, start, end, fallback, silence } = this.fields;
    const hasDefault = !(isEmpty(fallback) && isEmpty(silence));
    const request = {
      floor_mw: readNumber(floor, this.bounds.mw),
      deadline_s: readNumber(within, this.bounds.deadline_s),
      ...chosenScope(hall.value, rack.value),
      start: isEmpty(start) ? null : this.time(start),
      end: isEmpty(end) ? null : this.time(end),
      default_mw: hasDefault ? readNumber(fallback, this.bounds.mw) : null,
      silence_s: hasDefault ? readNumber(silence, MOST_SILENCE_S) : null,
    };
    if (hasDefault && request.default_mw < request.floor_mw) throw new FieldError(fallback, "must not be under the floor");
    return request;
  }

  terms({ floor_mw, deadline_s, start, end, default_mw, silence_s, ...where }) {
    const period = `From ${start ? instant(start) : "now"}${end ? ` to ${instant(end)}` : ", with no end"}.`;
    const silent = silence_s ? `After ${duration(silence_s)} with no limit, ${power(default_mw)} applies.` : "The last limit stands until the next.";
    return `Any limit down to ${power(floor_mw)} within ${duration(deadline_s)}, for ${scopeName(where)}. ${period} ${silent}`;
  }

  feasible({ feasible_floor_mw, reason }) {
    const lowest = feasible_floor_mw === null ? "No floor is feasible" : `The lowest feasible floor is ${power(feasible_floor_mw, Math.ceil)}`;
    return `${lowest}${reason ? `: ${reason}` : ""}.`;
  }

  explain(error) {
    const { floor, fallback, silence } = this.fields;
    return explain(error, { ...this.fields, floor_mw: floor, default_mw: fallback, silence_s: silence });
  }
}
