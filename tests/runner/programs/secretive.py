"""A gang program with secrets in its command, environment, output and checkpoint.

secretive.py SECRET. The last two are its argument in capitals and backwards, so that no other
message holds them.
"""

import os
import sys
import time

from wattlease.job import Job

job = Job()
state = sys.argv[1][::-1] * 5_000
if job.restore_folder and (job.restore_folder / "state").read_text() == state:
    print("restored", sys.argv[1].upper(), os.environ["SECRET"], flush=True)
while True:
    job.safe_point(lambda folder: (folder / "state").write_text(state))
    time.sleep(0.05)
