// Where the rest of a baseline goes: one deadline at a time, the largest part first.
import { byId, cell, element, fill, numberCell, row } from "./dom.js";
import { duration, power } from "./units.js";

function table({ firm_mw, limits, limited_by }) {
  const line = (label, mw) => row(cell(...label), numberCell(power(mw)));
  const rows = limits.map(({ what, remedy, mw }) => line([what, element("div", "quiet", `To free: ${remedy}.`)], mw));
  const baseline_mw = limits.reduce((sum, { mw }) => sum + mw, firm_mw);
  const sums = [line([element("b", "", "The firm drop")], firm_mw), line([element("b", "", "The baseline")], baseline_mw)];
  return [element("table", "limits", element("tbody", "", ...rows, ...sums)), element("p", "quiet", limited_by)];
}

// `id` names the table's place, and with "-within" the choice of a deadline.
export function showLimits(id, firm) {
  const choice = byId(`${id}-within`);
  const deadlines = firm.map(({ deadline_s }) => deadline_s);
  fill(choice, deadlines, () => deadlines.map((each) => new Option(`within ${duration(each)}`, each)));
  choice.onchange = () => {
    const chosen = firm[choice.selectedIndex] ?? null;
    fill(byId(id), chosen, () => (chosen ? table(chosen) : []));
  };
  choice.onchange();
}
