"""Keeps cores busy: `spinner.py COUNT [FILE]`. Once the file exists, it takes one core more."""

import os
import sys
import time

for _ in range(int(sys.argv[1])):
    if os.fork() == 0:
        while True:
            pass
print("spinning", flush=True)
while not (sys.argv[2:] and os.path.exists(sys.argv[2])):
    time.sleep(0.1)
while True:
    pass
