import os
import subprocess
import sys

import pytest

OPEN = """
import os, pathlib, sys
from wattlease.model.copies import Fence
from wattlease.shards.disk import ShardDisk
from wattlease.system.logs import Log
disk = ShardDisk(pathlib.Path(sys.argv[1]), "cluster", Log("store"))
"""


@pytest.mark.full
@pytest.mark.skipif(os.geteuid() != 0, reason="needs to make a mount")
def test_a_store_starts_on_a_read_only_disk_with_its_fences_and_saves_nothing(tmp_path):
    killed = OPEN + "disk.save_fences([Fence(1, 2, 3)], [], 9); os._exit(0)"
    subprocess.run([sys.executable, "-c", killed, tmp_path], check=True)
    again = OPEN + "assert (disk.fences(), disk.history()) == ([Fence(1, 2, 3)], 9)\n"
    again += "assert not disk.save_fences([Fence(1, 4, 5)], [], 9)\n"
    again += "disk.try_writing(); assert not disk.has_room()"
    read_only = 'mount --bind -o ro "$2" "$2" && exec "$0" -c "$1" "$2"'
    command = ["unshare", "--mount", "sh", "-c", read_only, sys.executable, again, tmp_path]
    assert subprocess.run(command).returncode == 0
