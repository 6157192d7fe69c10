"""Notes each time that it was stopped: when, and until when, by the calendar."""

import os
import sys
import time

stalls = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
last = time.time()
while True:
    time.sleep(0.002)
    now = time.time()
    if now - last > 0.03:
        os.write(stalls, f"{last} {now}\n".encode())
    last = now
