"""How responsive the web page stays, in Chromium, through an event and a leader's death.

python bench/page.py scenarios/halvard.toml [--screenshot docs/page.png]
"""

import argparse
import shutil
import statistics
import tempfile
from pathlib import Path

from playwright.sync_api import Page, sync_playwright

from wattlease_lab.backends.local.sandbox import Sandbox
from wattlease_lab.scenario.schema import load

FLAGS = [
    "--disable-gpu",
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]
BEFORE_S = 30
DURING_S = 60
DROP_SHARE = 0.16
CUT_SHARE = 0.025

# A timer that is due every 10 ms shows the longest time for which the page could not react.
PROBE = """() => {
  window.probe = { stallMs: 0, staleMs: 0 };
  let last = performance.now();
  setInterval(() => {
    const now = performance.now();
    probe.stallMs = Math.max(probe.stallMs, now - last);
    if (document.querySelector(".stale")) probe.staleMs += now - last;
    last = now;
  }, 10);
  performance.setResourceTimingBufferSize(1e5);
  performance.clearResourceTimings();
}"""
FETCHES = """() => performance.getEntriesByType("resource")
  .map((fetch) => [new URL(fetch.name).pathname, fetch.duration, fetch.encodedBodySize])"""


def drive(page: Page, box: Sandbox) -> None:
    status, site = box.client.status(), box.cluster.site
    own = next(node for node in site.controllers if node.name != status.leader)
    page.goto(f"https://{own.api}/#token={box.cluster.folders.credentials.token('operator')}")
    page.wait_for_selector("#halls canvas")
    print(f"first shown after {page.evaluate('performance.now()'):.0f} ms")
    page.evaluate(PROBE)
    page.wait_for_timeout(1000 * BEFORE_S)
    page.fill("[name=mw]", f"{DROP_SHARE * status.baseline_mw:.1g}")
    page.fill("[name=name]", "evening-peak")
    page.click("#preview")
    page.click("#send")
    page.wait_for_selector("text=Accepted, with")
    box.begin_fault("kill", status.leader)
    cut = site.servers[len(site.servers) // 3 :][: int(CUT_SHARE * len(site.servers))]
    box.begin_fault("cut", *(server.name for server in cut))
    page.wait_for_timeout(1000 * DURING_S)


def print_figures(page: Page) -> None:
    probe, fetches = page.evaluate("probe"), page.evaluate(FETCHES)
    print(f"headline: {page.inner_text('#headline')}")
    print(f"longest stall {probe['stallMs']:.0f} ms; stale for {probe['staleMs']:.0f} ms")
    print(f"{sum(size for *_, size in fetches) / (BEFORE_S + DURING_S) / 1e3:.0f} kB a second")
    for path in sorted({path for path, *_ in fetches}):
        taken_ms = [ms for name, ms, _ in fetches if name == path]
        print(f"{path:14} median {statistics.median(taken_ms):4.0f} ms, worst {max(taken_ms):.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--screenshot", type=Path)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as logs,
        Sandbox(load(options.scenario), Path(logs)) as box,
        sync_playwright() as playwright,
    ):
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=FLAGS)
        page = browser.new_page(ignore_https_errors=True, viewport={"width": 1280, "height": 880})
        drive(page, box)
        print_figures(page)
        if options.screenshot:
            page.evaluate("scrollTo(0, 0)")
            page.screenshot(path=options.screenshot)


if __name__ == "__main__":
    main()
