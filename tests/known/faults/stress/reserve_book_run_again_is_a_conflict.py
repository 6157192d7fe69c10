"""`wattlease reserve book --id`, run again with the same words, exits 5 though the reserve stands.

Steps: the command is run twice, with an id, a full time for `--until`, and no `--from`.

Expected: the same answer. The help says that `--id` "makes the command safe to run again", as it
does for `event submit` and `limit book`.

Got: exit 5, "exists with a different body". A script that retries after exit 6 takes it for unsold.

Cause: `TypedReserve.request` (cli/reserve_terms.py) puts the time of each run in `start`.

With `control` it has `--from` too.
"""

import subprocess
import time

import rig


def main():
    with rig.site(rig.scenario(20, [{"count": 20}], ramp=1)) as site:
        time.sleep(11)
        site.sandbox.cluster.profile("grid").write(config := site.folder / "client.toml")
        command = [
            "wattlease",
            "reserve",
            "book",
            "--id",
            "a",
            "--power",
            "5kW",
            "--within",
            "3s",
            "--hold",
            "5s",
        ]
        command += ["--config", str(config), "--until", rig.iso(int(time.time()) + 3600)]
        command += ["--from", rig.iso(int(time.time()))] * rig.CONTROL
        first, second = (subprocess.run(command, capture_output=True, text=True) for _ in range(2))
        rig.need(first.returncode == 0, first.stderr)
        print(f"the second run exits {second.returncode}", second.stderr.strip())
        return second.returncode != 0


rig.run(main)
