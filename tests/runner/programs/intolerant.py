"""Exits if `epoll_wait` is interrupted, as it is by any stop: `intolerant.py STOP_FILE`."""

import ctypes
import os
import sys

libc = ctypes.CDLL(None, use_errno=True)
poller, events = libc.epoll_create1(0), ctypes.create_string_buffer(64)
if os.fork() == 0:
    while True:  # This is what uses the quota up.
        pass
print("waiting", flush=True)
while not os.path.exists(sys.argv[1]):
    if libc.epoll_wait(poller, events, 1, 500) < 0:
        sys.exit("epoll_wait: " + os.strerror(ctypes.get_errno()))
