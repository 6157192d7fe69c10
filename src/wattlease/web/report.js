// Draws the plot of an event's report.
import { PowerChart } from "./chart.js";

const plot = JSON.parse(document.getElementById("plot").textContent);
new PowerChart(document.getElementById("chart"), { slack: plot.slack, utc: true, showsEstimate: !plot.standing }).show({
  ...plot,
  events: plot.event.result === "accepted" ? [plot.event] : [],
  baseline: plot.event.baseline_mw,
});
