"""Step 5 of "A lost quorum" is refused if a server has changed hall since the backup, so the roll
call cannot end.

The same holds for a host or a type. `site apply` judges the newest file against the restored
inventory, and takes the true state of a busy server for a change to it. The file also has an added
server, for which the roll call waits. `control` only adds the server.
"""

import time

from rig import (
    CONTROL,
    Plant,
    eventually,
    note,
    verdict,
)

with Plant(2) as s:
    s.backup()
    s.servers = [
        'names = "node1", hall = "north"',
        f'names = "node[2-3]", hall = "{"north" if CONTROL else "south"}"',
    ]
    eventually(lambda: s.apply()[0] == 0)
    s.must("keys", "issue", "site.toml", "node3")
    s.N.append("node3")
    s.start("node3")
    s.settle()
    for n in range(3):
        s.submit(f"job{n}")
        s.going(f"job{n}", 1)
    s.refound()
    time.sleep(5)
    code, said = s.apply()
    note(said)
    verdict(
        not s.roll_called(20, must=False),
        f"`site apply` exits {code}, and the roll call stands at {s.status()['roll_call']}",
    )
