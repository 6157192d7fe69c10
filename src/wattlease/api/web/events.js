// The list of events, with cancelling and reports.
import { download, post } from "./api.js";
import { byId, cell, chip, element, emptyRow, fill, linkButton, named, row } from "./dom.js";
import { setOutcome, setText } from "./dom.js";
import { duration, moment, power, seconds } from "./units.js";

const LIVE = ["booked", "shedding", "holding"];
const VERDICT_TONES = { kept: "good", missed: "bad", unknown: "warn" };
const CSV_TABLES = ["figures", "samples", "jobs"];

const pathOf = (event) => `/v1/events/${encodeURIComponent(event.id)}`;
const note = (...children) => element("div", "quiet", ...children);

export function refusal({ feasible_mw, reason }) {
  return `${power(feasible_mw, Math.floor)} is on offer. Limited by: ${reason}`;
}

async function save(event, part) {
  try {
    await download(`${pathOf(event)}/report/${part}`);
    setOutcome("events-outcome", "idle");
  } catch (error) {
    setOutcome("events-outcome", "bad", `No report: ${error.message}`);
  }
}

function cancel(event, onChange) {
  const dialog = byId("confirm");
  setText("confirm-id", event.id);
  dialog.returnValue = "keep";
  dialog.onclose = async () => {
    if (dialog.returnValue !== "cancel") return;
    try {
      await post(`${pathOf(event)}/cancel`);
      setOutcome("events-outcome", "idle");
    } catch (error) {
      const outcome = error.undecided ? "It may have been cancelled; it is safe to try again" : "Not cancelled";
      setOutcome("events-outcome", "bad", `${outcome}: ${error.message}`);
    }
    onChange();
  };
  dialog.showModal();
}

function verdictCell(event) {
  if (event.result === "refused") return cell(chip("idle", "refused"), note(refusal(event)));
  if (!(event.verdict in VERDICT_TONES)) {
    return cell(chip(LIVE.includes(event.state) ? "busy" : "idle", event.state));
  }
  return cell(chip(VERDICT_TONES[event.verdict], event.verdict), note(event.state));
}

function actionsCell(event, onCancel) {
  if (event.result === "refused") return cell();
  const tables = CSV_TABLES.map((name) => linkButton(name, () => save(event, `${name}.csv`)));
  return element(
    "td",
    "number",
    onCancel && LIVE.includes(event.state) ? linkButton("Cancel", () => cancel(event, onCancel)) : null,
    linkButton("Report", () => save(event, "report.html")),
    note("CSV: ", ...tables),
  );
}

function eventRow(event, onCancel) {
  const { drop_mw, limit_mw, deadline_s, hall } = event.request;
  const amount = drop_mw == null ? `limit ${power(limit_mw)}` : `drop ${power(drop_mw)}`;
  const opened = event.result === "accepted" && seconds(event.end) > seconds(event.due);
  return row(
    cell(named(event.id), note("by ", named(event.submitted_by))),
    cell(amount, note(`within ${duration(deadline_s)}`, hall == null ? null : `, hall ${hall}`)),
    opened ? cell(moment(event.due), note(`to ${moment(event.end)}`)) : cell("–"),
    verdictCell(event),
    actionsCell(event, onCancel),
  );
}

// `onCancel` is null for a token that may not cancel.
export function showEvents(events, onCancel) {
  const live = (event) => Number(LIVE.includes(event.state));
  const sorted = [...events].sort((a, b) => live(b) - live(a));
  fill(byId("events"), sorted, () =>
    sorted.length ? sorted.map((event) => eventRow(event, onCancel)) : [emptyRow("No events yet.")],
  );
}
