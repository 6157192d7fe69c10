"""A backup that was taken on a controller whose clock is ahead cannot be restored until that time
has come.

One wrong calendar is within the assumptions. The error blames the restoring machine, whose clock is
right, and no option gets past it. Setting that clock ahead to match leads to
`restore_after_a_fast_clock_deletes_checkpoints.py`. `control` has a right clock.
"""

import subprocess

from rig import (
    CONTROL,
    NEW,
    Site,
    verdict,
)

with Site(1, guards=False) as s:
    subprocess.run(
        [
            *["faketime", "-f", "+1d"] * (not CONTROL),
            *s.program(NEW),
            "backup",
            "backup",
            "--state",
            s.disk("control1"),
        ],
        cwd=s.dir,
        check=True,
    )
    s.kill(*s.C)
    s.wipe(*s.C)
    code, said = s.cli(
        "restore",
        "backup",
        "--accept-loss",
        "--site",
        "site.toml",
        "--keys",
        "secrets/nodes/control1",
        "--state",
        s.disk("control1"),
    )
    verdict(code != 0, f"`restore` exits {code}: {said.splitlines()[-1]}")
