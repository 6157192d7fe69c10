// The one answer that the page leads with: is the promise being kept?
import { counted, duration, moment, power, seconds } from "./units.js";

const quoted = (event) => `“\u2068${event.id}\u2069”`;
const inForce = (event) => event.state === "shedding" || event.state === "holding";

function standing(status, event, slack) {
  const hall = status.halls.find(({ name }) => name === event.request.hall);
  const powerMw = (hall ?? status).power_mw;
  const [nowS, target] = [seconds(status.at), event.target_mw];
  const gap = `${power(Math.abs(powerMw - target))} ${powerMw > target ? "over" : "under"}`;
  const draws = `${hall ? `Hall ${hall.name}` : "The site"} draws ${power(powerMw)}`;
  const level = `${draws}, ${gap} the target of ${power(target)}.`;
  const until = (iso) => duration(Math.ceil(seconds(iso) - nowS));
  const open = seconds(event.due) <= nowS;
  const timing = open
    ? `${quoted(event)} holds for another ${until(event.end)}.`
    : `${quoted(event)} is due in ${until(event.due)}.`;
  const within = powerMw <= target * (1 + slack);
  const slackNote = within && powerMw > target ? ` That is within the ${100 * slack}% allowed.` : "";
  const say = (rank, tone, headline) => ({ rank, tone, headline, detail: `${level}${slackNote} ${timing}` });
  if (open && !within) return say(0, "bad", "Over the limit");
  if (event.verdict === "missed") return say(1, "bad", "Promise missed earlier in this window");
  if (status.at_risk) return say(2, "warn", within ? "On target, but at risk" : "Shedding, and at risk");
  if (!open) return say(4, "busy", within ? "On target, ahead of the deadline" : "Shedding");
  if (event.verdict === "unknown") return say(3, "warn", "On target, but part of the window was not watched");
  return say(5, "good", "Promise being kept");
}

export function verdict(status, slack) {
  const standings = status.events.filter(inForce).map((event) => standing(status, event, slack));
  if (standings.length) {
    const [worst, ...others] = standings.sort((a, b) => a.rank - b.rank);
    const more = others.length ? ` Also in force: ${counted(others.length, "other event")}.` : "";
    return { ...worst, detail: worst.detail + more };
  }
  const [next] = status.events
    .filter((event) => event.state === "booked")
    .sort((a, b) => seconds(a.due) - seconds(b.due));
  const booked = next ? ` Next: ${quoted(next)}, ${power(next.target_mw)} by ${moment(next.due)}.` : "";
  const rising = status.steady ? "" : ", and is ramping up";
  const detail = `The site draws ${power(status.power_mw)}${rising}.${booked}`;
  if (status.at_risk) return { tone: "warn", headline: "A booked event is at risk", detail };
  return { tone: "idle", headline: "No event in force", detail };
}

export function staleVerdict(feed, controller, lastHeadline) {
  const cause =
    feed.error && feed.error.code !== "unreachable"
      ? `${controller} answers: ${feed.error.message}.`
      : `${controller}, which serves this page, does not answer.`;
  const last = lastHeadline ? ` The last word was “${lastHeadline}”.` : "";
  return {
    tone: "stale",
    headline: `No fresh data for ${duration(Math.floor(feed.ageS))}`,
    detail: `${cause}${last} With no leader, servers fall to their safe caps by themselves.`,
  };
}

export function alerts(status) {
  const down = (peers) => peers.filter((peer) => !peer.up).length;
  const silent = status.controllers.filter(({ role }) => role === "silent").length;
  const missed = status.events.filter((event) => event.verdict === "missed").length;
  return [
    ["bad", missed, "recent event", "missed"],
    ["bad", status.lost_copies, "checkpoint", "lost"],
    ["bad", status.stranded_jobs, "job", "stranded"],
    ["warn", silent, "controller", "silent"],
    ["warn", down(status.relays), "relay", "down"],
    ["warn", down(status.stores), "store", "down"],
    ["warn", status.servers.silent, "server", "silent"],
    ["warn", status.servers.stuck, "server", "stuck"],
    ["warn", status.single_copies, "checkpoint", "on one copy"],
  ]
    .filter(([, n]) => n > 0)
    .map(([tone, n, noun, state]) => [tone, `${counted(n, noun)} ${state}`]);
}
