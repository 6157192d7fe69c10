"""A store whose disk has turned read-only serves its copies only until it restarts. Then it exits,
and they cannot be read.

`control` leaves the disk writable.
"""

import ctypes
import subprocess
import time

from rig import (
    CONTROL,
    Plant,
    note,
    verdict,
)

assert ctypes.CDLL(None).unshare(0x20000) == 0
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
s = Plant(1, stores=2)
(disk := s.disk("store1")).mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m,mode=700", "disk", disk], check=True)
with s:
    try:
        s.submit("j", mode="api")
        s.going("j")
        s.checkpoint("j")
        s.kill("store1")
        if not CONTROL:
            subprocess.run(["mount", "-o", "remount,ro", disk], check=True)
        s.start("store1")
        time.sleep(12)
        note(s.log("store1").splitlines()[-1])
        verdict(not s.status()["stores"][0]["up"], "a store with intact copies does not come back")
    finally:
        subprocess.run(["umount", "-l", disk])
