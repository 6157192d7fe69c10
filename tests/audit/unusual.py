"""Valid scenarios that are unlike the shipped ones, simulated and then checked from outside.

    python -m tests.audit.unusual --out DIR [--seed N] [--scale N] [NAME ...]

Each is `scenarios/small.toml` with other events, faults and settings. `DIR/NAME.toml` can also be
given to `wattlease drill`.
"""

import argparse
import json
import subprocess
import sys
import tomllib
from pathlib import Path

from tests.audit import drill_folder

SMALL = Path(__file__).parents[2] / "scenarios" / "small.toml"
WATTLEASE = [sys.executable, "-c", "from wattlease.cli.main import main; main()"]
ALL = {"drop_mw": 0.29, "take_offer": True}


def event(name="e", at_s=12, deadline_s=10, hold_s=12, **keys):
    amount = {} if "limit_mw" in keys else {"drop_mw": 0.04}
    return {"id": name, "at_s": at_s, "deadline_s": deadline_s, "hold_s": hold_s} | amount | keys


def fault(kind, target, when, **keys):
    moment = "on_accept" if isinstance(when, str) else "at_s"
    return {"kind": kind, "target": target, moment: when} | keys


def job(workload, count, **keys):
    return {"workload": workload, "count": count, "checkpoint_every_s": 20} | keys


CUT = fault("cut", "agent", "e", share=0.05, pick="hottest", for_s=25)
BUDGET = [CUT, fault("kill", "leader", "e", for_s=8), fault("kill", "relay", "e", for_s=8)]
CHURN = [
    job("finetune", 16),
    job("dense-solver", 20),
    job("molecular", 6, work_s=30),
    job("training", 3, nodes=4, arrive_s=14),
    job("fluid", 4, nodes=8, arrive_s=20, work_s=15, pausable=False),
]
CASES = {
    "notice": {"events": [event(notice_s=20, deadline_s=2, **ALL)], "faults": BUDGET},
    "notice-then-now": {"events": [event(notice_s=25, deadline_s=1), event("f", 33, 2, 5)]},
    "cancel": {"events": [event(cancel_s=25), event("f", 27), event("g", 58, 2, 3)]},
    "cancel-early": {"events": [event(cancel_s=12.3), event("f", 14, notice_s=20, cancel_s=20)]},
    "site-and-hall": {
        "events": [event(hold_s=25), event("f", 20, 2, hall=1, **ALL), event("g", 50, 2, hall=0)],
        "faults": BUDGET,
    },
    "hall-and-site": {"events": [event(hall=0, **ALL), event("f", 26, 2, **ALL)]},
    "hall-cut": {"events": [event(hall=0, **ALL)], "faults": [CUT | {"pick": "hall"}]},
    "same-moment": {"events": [event(hall=0, drop_mw=0.01), event("f", **ALL), event("g", 12, 1)]},
    "limit": {"events": [event(limit_mw=0.2), event("f", 15, 1, 30, limit_mw=0.5)]},
    "limit-offer": {"events": [event(limit_mw=0.001, take_offer=True)], "faults": BUDGET},
    "tiny": {"events": [event(drop_mw=0.001, deadline_s=1)]},
    "short-hold": {"events": [event(deadline_s=2, hold_s=0.5), event("f", 30, 0.5, 1, **ALL)]},
    "first-seconds": {"events": [event(at_s=0, deadline_s=2), event("f", 3, 1, **ALL)]},
    "back-to-back": {"events": [event(hold_s=5), event("f", 28, 2, 4), event("g", 39, 1, 4)]},
    "loss": {
        "events": [event(deadline_s=2, **ALL)],
        "faults": [fault("loss", "network", 5, share=0.1, for_s=40)],
    },
    "heavy-loss": {"events": [event()], "faults": [fault("loss", "network", 5, share=0.3)]},
    "wipe": {"events": [event(**ALL)], "faults": [fault("wipe", "leader", "e", for_s=2), CUT]},
    "rollback": {
        "events": [event(), event("f", 30, 2)],
        "faults": [
            fault("rollback", "leader", "e", for_s=2),
            fault("kill", "leader", 20, for_s=3),
            fault("rollback", "store", 35, for_s=2),
        ],
    },
    "store-wipes": {"faults": [fault("wipe", "store", at_s, for_s=2) for at_s in (10, 45)]},
    "agent-wipe": {
        "events": [event(**ALL)],
        "faults": [fault("wipe", "agent", 24, share=0.05, for_s=2)],
    },
    "crash": {
        "events": [event(hold_s=40, **ALL)],
        "faults": [fault("crash", "agent", 15, share=0.05, pick="racks", for_s=10)],
    },
    "churn": {"jobs": CHURN, "events": [event(hold_s=20), event("f", 52, 2, 5)], "faults": BUDGET},
    "churn-offer": {"jobs": CHURN, "events": [event(at_s=16, **ALL)], "faults": BUDGET},
    "hotter": {"true": 1.12, "events": [event(deadline_s=2, **ALL)], "faults": BUDGET},
    "cooler": {"true": 0.75, "events": [event(deadline_s=2, **ALL)], "faults": BUDGET},
    "one-hall": {"site": {"halls": 1}, "events": [event(hall=0, **ALL)], "faults": BUDGET},
    "no-jobs": {"jobs": [], "events": [event(**ALL), event("f", 40, limit_mw=0.1)]},
    "unpausable": {
        "jobs": [job("training", 9, nodes=4, pausable=False), job("fluid", 60, pausable=False)],
        "events": [event(**ALL)],
        "faults": BUDGET,
    },
    "slow": {
        "physics": {"cap_settle_s": 6, "pause_settle_s": 1.5, "meter_lag_s": 2},
        "events": [event(**ALL)],
        "faults": BUDGET,
    },
    "quick": {
        "physics": {"cap_settle_s": 0.05, "pause_settle_s": 0.01, "meter_lag_s": 0},
        "events": [event(deadline_s=1, **ALL)],
        "faults": BUDGET,
    },
    "bad-caps": {
        "physics": {"cap_fail_rate": 0.3, "cap_stuck_share": 0.05, "meter_noise": 0.05},
        "events": [event(**ALL)],
        "faults": BUDGET,
    },
    "leader-just-dead": {
        "events": [event(deadline_s=1, **ALL)],
        "faults": [fault("kill", "leader", 11.9, for_s=10)],
    },
    "leader-just-frozen": {
        "events": [event(deadline_s=1)],
        "faults": [fault("pause", "leader", 12.01, for_s=3)],
    },
    "leader-cut": {
        "events": [event(deadline_s=2, **ALL)],
        "faults": [fault("cut", "leader", 11.95, for_s=10)],
    },
    "all-dead-briefly": {
        "events": [event()],
        "faults": [fault("kill", "controller", 11, share=1, for_s=3)],
    },
    "all-dead": {
        "events": [event(at_s=18, deadline_s=15, take_offer=True)],
        "faults": [fault("kill", "controller", 11, share=1, for_s=14)],
    },
    "all-dead-too-long": {
        "events": [event(deadline_s=2, hold_s=3, take_offer=True)],
        "faults": [fault("kill", "controller", 11, share=1, for_s=14)],
    },
    "one-controller": {"site": {"controllers": 1, "stores": 2}, "events": [event(**ALL)]},
    "four-controllers": {"site": {"controllers": 4}, "events": [event(**ALL)], "faults": BUDGET},
    "many-halls": {
        "site": {"halls": 12, "rack_size": 1},
        "jobs": [job("finetune", 36), job("fluid", 60)],
        "events": [event(hall=11, **ALL), event("f", 13, 2)],
        "faults": [CUT | {"on_accept": "f"}],
    },
    "one-gang": {
        "site": {"halls": 1},
        "jobs": [job("training", 1, nodes=36), job("fluid", 1, nodes=60)],
        "events": [event(deadline_s=2)],
        "faults": BUDGET,
    },
    "one-gang-arrives": {
        "site": {"halls": 1},
        "jobs": [job("training", 1, nodes=36, arrive_s=5), job("fluid", 60)],
        "events": [event(at_s=8, drop_mw=0.01)],
    },
    "all-finish": {
        "jobs": [job("finetune", 36, work_s=45), job("fluid", 60, arrive_s=30)],
        "events": [event(hold_s=30)],
    },
    "all-save": {
        "jobs": [job("molecular", 36, checkpoint_every_s=3), job("analytics", 60)],
        "site": {"storage_gb_per_s": 2000},
        "events": [event(drop_mw=0.01, hold_s=30)],
    },
    "instant": {
        "physics": dict.fromkeys(
            ("cap_settle_s", "pause_settle_s", "meter_lag_s", "meter_noise"), 0
        ),
        "events": [event(deadline_s=1, **ALL)],
        "faults": BUDGET,
    },
    "biased": {"physics": {"meter_bias": 0.05}, "events": [event(**ALL)], "faults": BUDGET},
    "parking": {
        "duration_s": 240,
        "events": [event(deadline_s=60, hold_s=20, **ALL)],
        "faults": [CUT, *(fault("kill", "leader", at_s, for_s=3) for at_s in (20, 40, 66, 95))],
    },
    "parking-cut-late": {
        "duration_s": 120,
        "events": [event(deadline_s=60, hold_s=20, **ALL)],
        "faults": [
            fault("cut", "agent", 14, share=0.05, pick="hottest"),
            fault("kill", "store", 14),
            fault("pause", "leader", 15),
        ],
    },
    "booked-cut-late": {
        "events": [event(notice_s=30, deadline_s=1, **ALL)],
        "faults": [
            fault("cut", "agent", 28, share=0.05, pick="hottest"),
            fault("pause", "leader", 28.5),
            fault("pause", "relay", 28.5),
        ],
    },
    "cut-returns": {
        "events": [event(deadline_s=2, hold_s=40)],
        "faults": [fault("cut", "agent", at_s, share=0.05, for_s=6) for at_s in (11, 20, 30, 40)],
    },
    "frozen-agents": {
        "events": [event(**ALL)],
        "faults": [fault("pause", "agent", 11.9, share=0.05, pick="hottest", for_s=20)],
    },
    "hall-crash": {
        "duration_s": 110,
        "events": [event(hold_s=70)],
        "faults": [fault("crash", "agent", 25, share=0.33, pick="hall", for_s=2)],
    },
    "crash-before": {
        "duration_s": 110,
        "events": [event(at_s=20, hold_s=70, **ALL)],
        "faults": [fault("crash", "agent", 2, share=0.2, for_s=25)],
    },
    "hall-back": {
        "events": [event(at_s=25, hold_s=30, take_offer=True)],
        "faults": [fault("cut", "agent", 2, share=0.33, pick="hall", for_s=38)],
    },
    "past-the-end": {"events": [event(at_s=60, hold_s=1800), event("f", 70, notice_s=600)]},
    "relays-dead": {
        # The baseline is a guess, so only the limit can be accepted.
        "events": [event(at_s=22), event("limit", 22.5, limit_mw=0.21)],
        "faults": [fault("kill", "relay", 11, share=1, for_s=9)],
    },
}


def scenario_of(name, seed=1, scale=1):
    """`scale` multiplies the servers, the jobs and every amount of power."""
    small, case = tomllib.loads(SMALL.read_text()), json.loads(json.dumps(CASES[name]))
    small["site"] |= case.pop("site", {})
    if share := case.pop("true", None):
        for workload in small["workloads"]:
            workload |= {"true_busy_w": workload["busy_w"] * share, "true_slowdown": 0.8}
    scenario = small | {"name": name, "seed": seed, "events": [], "faults": []} | case
    scenario["site"]["ramp_mw_per_s"] *= scale
    for table in (*scenario["server_types"], *scenario["jobs"], *scenario["events"]):
        table |= {
            key: table[key] * scale for key in table.keys() & {"count", "drop_mw", "limit_mw"}
        }
    return scenario


def as_toml(scenario):
    def pairs(table):
        return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())

    text = pairs({key: scenario[key] for key in ("name", "seed", "duration_s")})
    for key, value in scenario.items():
        if isinstance(value, dict):
            text += f"[{key}]\n{pairs(value)}"
        elif isinstance(value, list):
            text += "".join(f"[[{key}]]\n{pairs(table)}" for table in value)
    return text


def simulate(scenario, out):
    """The simulator's own process, and this checker's findings on its record."""
    file, folder = out / f"{scenario['name']}.toml", out / scenario["name"]
    out.mkdir(parents=True, exist_ok=True)
    file.write_text(as_toml(scenario))
    command = [*WATTLEASE, "simulate", "--scenario", file, "--out", folder, "--format", "json"]
    process = subprocess.run(command, capture_output=True, text=True)
    if not process.stdout:
        return [], [("process", process.stderr[-500:])]
    return json.loads(process.stdout)["violations"], drill_folder.check(folder, file)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(CASES))
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=int, default=1)
    arguments, failed = parser.parse_args(), 0
    for name in arguments.names:
        own, findings = simulate(scenario_of(name, arguments.seed, arguments.scale), arguments.out)
        failed += (bad := bool(own or drill_folder.broken(findings)))
        print(name, "FAILED" if bad else "passed", flush=True)
        for rule, message in findings[:5]:
            print(f"  {rule}: {message}")
        for finding in own[:3]:
            print(f"  the simulator's own {finding['rule']}: {finding['message']}")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
