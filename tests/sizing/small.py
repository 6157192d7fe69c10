"""A site file of 40 servers, with a week of jobs whose figures can be worked out by hand."""

from datetime import datetime, timedelta

from typer.testing import CliRunner

from wattlease.cli.main import app

SITE = """
name = "yard"
servers = [
    { names = "n[1-20]", type = "gpu", hall = "east", rack_size = 10 },
    { names = "n[21-40]", type = "gpu", hall = "west", rack_size = 10 },
]
controllers = [{ name = "c1", address = "127.0.0.1:7400", api = "127.0.0.1:7443" }]
relays = [{ name = "r1", address = "127.0.0.1:7401" }, { name = "r2", address = "127.0.0.1:7402" }]
stores = [{ name = "s1", address = "127.0.0.1:7403" }, { name = "s2", address = "127.0.0.1:7404" }]
server_types = [{ name = "gpu", idle_w = 1000, min_cap_w = 4000, peak_w = 7000 }]
workloads = [
    { name = "heavy", server_type = "gpu", busy_w = 6000, slowdown = 0.5 },
    { name = "light", server_type = "gpu", busy_w = 3000, slowdown = 0.5 },
]
"""
CONTRACT = """
time_zone = "America/New_York"
server_hour_cost = 2
[events]
deadline_s = "30s"
hold_s = "1h"
per_month = 3
drop_w = "30kW"
days = "mon-fri"
hours = "09:00-17:00"
"""
MONDAY = datetime(2026, 10, 26)
"""The clocks go back on that week's Sunday."""
WEEK = "--from", "2026-10-26", "--to", "2026-11-02", "--every", "1h", "--workers", "1"


def office_hours(day_team="day"):
    """Ten servers always work, and twenty more from 08:50 to 17:10."""
    rows = ["start,end,servers,team", *["2026-10-01 00:00,,1,always"] * 10]
    for day in (MONDAY + timedelta(days=count) for count in range(7)):
        rows += [f"{day:%F} 08:50,{day:%F} 17:10,1,{day_team}"] * 20
    return "\n".join(rows) + "\n"


def run_plan(folder, *options, jobs=None, site=SITE, contract=CONTRACT):
    files = {"site.toml": site, "jobs.csv": jobs or office_hours(), "contract.toml": contract}
    for name, text in files.items():
        (folder / name).write_text(text)
    paths = (str(folder / name) for name in files)
    return CliRunner().invoke(app, ["plan", *paths, "--out", str(folder / "plan"), *options])
