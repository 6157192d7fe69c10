// A fleet's sites, side by side.
import { byId, cell, chip, element, emptyRow, fill, named, numberCell, row, setText } from "./dom.js";
import { count, percent, power } from "./units.js";

function stateOf({ state, in_reach, fault }) {
  if (fault) return chip("bad", "takes no shares");
  if (!in_reach) return chip("bad", "silent");
  return state === "member" ? chip("good", "in reach") : chip("warn", state);
}

// Every bar has the same scale: the peak of the largest site.
function powerBar({ power_mw }, fullMw) {
  const bar = element("div", "bar");
  bar.style.width = percent(fullMw > 0 ? Math.min((power_mw ?? 0) / fullMw, 1) : 0);
  return element("div", "track", bar);
}

function siteRow(site, fullMw) {
  const unheard = !site.in_reach && site.unreleased.length ? `may still shed for ${site.unreleased.join(", ")}` : null;
  const note = site.fault ?? unheard;
  const made = row(
    element("th", "", named(site.site)),
    cell(stateOf(site), note && element("div", "quiet", note)),
    numberCell(count(site.servers)),
    numberCell(power(site.baseline_mw)),
    numberCell(power(site.limit_mw)),
    numberCell(power(site.power_mw)),
    cell(powerBar(site, fullMw)),
    numberCell(power(site.firm_mw, Math.floor)),
    numberCell(site.work_share == null ? "–" : percent(site.work_share)),
  );
  made.classList.toggle("quiet", !site.in_reach);
  return made;
}

export function showSites(sites) {
  const fullMw = Math.max(...sites.map(({ peak_mw }) => peak_mw ?? 0));
  setText("sites-count", `${sites.filter(({ in_reach }) => in_reach).length} of ${sites.length} in reach`);
  fill(byId("sites"), sites, () =>
    sites.length ? sites.map((site) => siteRow(site, fullMw)) : [emptyRow("No site has joined: see wattlease fleet join.")],
  );
}
