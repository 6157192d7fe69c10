// What each team has lost, and the form in which an operator sets its terms.
import { post } from "./api.js";
import { byId, cell, linkButton, named, row, setOutcome } from "./dom.js";
import { listFeed, searchQuery } from "./lists.js";
import { counted } from "./units.js";

const PAGE = 20;
const serverHours = (serverS) => (serverS / 3600).toLocaleString("en", { maximumFractionDigits: 2 });

function edit({ name, terms }) {
  const fields = byId("team").elements;
  fields["team-name"].value = name;
  fields["team-weight"].value = terms.weight;
  fields["team-most"].value = terms.max_job_weight;
  fields["team-opt-out"].value = String(terms.may_opt_out);
  fields["team-members"].value = terms.members.join(", ");
  byId("team").dataset.editing = name;
  byId("team-terms").open = true;
  fields["team-weight"].focus();
}

function teamRow(team, mayEdit) {
  const { name, terms, jobs, servers, lost_server_s, recent_lost_server_s } = team;
  return row(
    cell(named(name)),
    cell(`${counted(jobs, "job")} on ${counted(servers, "server")}`),
    cell(`${serverHours(recent_lost_server_s)} server-hours lately, ${serverHours(lost_server_s)} in all`),
    cell(`weight ${terms.weight}; users' jobs may weigh up to ${terms.max_job_weight}, and may ${terms.may_opt_out ? "" : "not "}opt out`),
    cell(mayEdit ? linkButton("Edit", () => edit(team)) : null),
  );
}

// An empty field leaves its term as it is. Only members that were shown can be emptied.
async function send(form, feed) {
  const value = (name) => form.elements[`team-${name}`].value.trim();
  const given = (name, read) => (value(name) ? read(value(name)) : null);
  const members = value("members").split(/[\s,]+/).filter(Boolean);
  try {
    const team = await post(`/v1/teams/${encodeURIComponent(value("name"))}`, {
      weight: given("weight", Number),
      max_job_weight: given("most", Number),
      may_opt_out: given("opt-out", JSON.parse),
      members: members.length || form.dataset.editing === value("name") ? members : null,
    });
    setOutcome("team-outcome", "good", `The terms of ${team.name} are set.`);
    form.reset();
    delete form.dataset.editing;
  } catch (error) {
    setOutcome("team-outcome", "bad", error.message);
  }
  feed.refresh();
}

export function teamsFeed(role) {
  const feed = listFeed("teams", PAGE, {
    query: ({ search }) => `/v1/teams?${searchQuery(search)}`,
    row: (team) => teamRow(team, role === "operator"),
    words: () => ({ order: "first those that have lately lost most", none: "No team matches." }),
  });
  byId("teams-panel").hidden = false;
  byId("team-terms").hidden = role !== "operator";
  byId("team").onsubmit = (event) => {
    event.preventDefault();
    send(event.target, feed);
  };
  return feed;
}
