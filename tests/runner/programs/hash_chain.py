"""Keeps a core busy until a file appears: `hash_chain.py SEED STOP_FILE`."""

import hashlib
import os
import sys


def link(digest):
    return hashlib.pbkdf2_hmac("sha256", digest, b"", 20_000)


if __name__ == "__main__":
    digest, links = sys.argv[1].encode(), 0
    print("begun", flush=True)
    while not os.path.exists(sys.argv[2]):
        digest, links = link(digest), links + 1
    print(links, digest.hex())
