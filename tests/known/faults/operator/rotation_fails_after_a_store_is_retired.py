"""After a store is retired as docs/stores.md says, the rotation that docs/deploy.md asks for fails
on every server.

A server's parcel is sealed with all its pair keys as the site file now gives them, and opened with
all that the server holds. The error says that the servers are away, and offers `--without`, which
would cut them all off. `control` leaves the store in.
"""

import time

from rig import (
    CONTROL,
    Plant,
    eventually,
    note,
    verdict,
)

with Plant(2, stores=4) as s:
    if not CONTROL:
        s.stop(s.S.pop())
        eventually(
            lambda: (x := s.status()) and not x["stores"][-1]["up"] and not x["single_copies"]
        )
        s.write_site()
    for name in s.C:
        s.stop(name)
        s.start(name)
        eventually(lambda: s.ready(name))
        time.sleep(1)
    s.settle()
    code, said = s.cli("keys", "rotate", "site.toml", "--wait", "15s")
    note(said)
    verdict(code != 0, "the rotation fails, though every node is up")
