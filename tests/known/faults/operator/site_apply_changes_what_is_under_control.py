"""`site apply` moves servers in and out of shadow mode, though the manual says that it never does.

The site is laid out as the trial in docs/deploy.md, with `rack_size`, and only its first rack
(node1 to node3) is under control. The idle node2 is drained and removed from the file. That shifts
node4, which is in shadow and busy, into the first rack. With the controllers stopped, it is then
capped. `control` removes the idle node6 instead.
"""

import time

from rig import (
    CONTROL,
    Site,
    eventually,
    note,
    verdict,
)

with Site(
    6,
    servers=['names = "node[1-6]", hall = "north", rack_size = 3'],
    top="shadow = true",
    guards=False,
) as s:
    gone = "node6" if CONTROL else "node2"
    s.must("node", "drain", gone)
    s.fill(5, pause="never")
    s.must("control", "on", "--hall", "north", "--rack", "node1")
    shadow = [n for n in ("node4", "node5", "node6") if n != gone]
    note("before:", s.status()["control"], {n: s.cap(n) for n in shadow})
    s.stop(gone)
    s.N.remove(gone)
    s.servers = [f'names = "{",".join(s.N)}", hall = "north", rack_size = 3']
    code, said = s.apply()
    note(code, said)
    assert code in (0, 3)
    time.sleep(4)
    note("after:", eventually(s.status)["control"])
    s.stop(*s.C)
    time.sleep(8)
    caps = {n: s.cap(n) for n in shadow}
    note("caps of the servers that were never put under control, with no leader:", caps)
    verdict(
        any(caps.values()), "a server in shadow was taken under control by `site apply`, and capped"
    )
