"""Keeps a job from handing its work to a daemon, such as Docker's.

What such a daemon starts is its own child and not the job's. No pause or cancel would reach it, and
a moved job would run twice. So in the job's own view of the files, each such daemon's socket is
covered by one of the keeper's, which turns every request down and says why.
"""

import os
import socket
import threading
import time
from contextlib import suppress
from pathlib import Path

from wattlease.job.mailbox import say
from wattlease.model.engines import WHY_REFUSED
from wattlease.runner import procfs
from wattlease.runner.folders import RankFolder
from wattlease.runner.shared_memory import CLONE_NEWNS, MS_BIND, mount, own_mounts

DAEMONS = ("dockerd", "containerd", "podman", "crio", "buildkitd", "lxd", "incusd", "libvirtd")
USUAL_SOCKETS = (
    "/run/docker.sock",
    "/run/podman/podman.sock",
    "/run/libvirt/libvirt-sock",
    "/var/lib/incus/unix.socket",
    "/var/snap/lxd/common/lxd/unix.socket",
    "/run/user/{uid}/docker.sock",
    "/run/user/{uid}/podman/podman.sock",
    "/run/user/{uid}/systemd/private",
    "/run/user/{uid}/bus",
)
"""systemd holds these open, and starts the daemon only when the first request comes."""
BLAMED_S = 10.0
"""A job that fails this soon after it was turned down has probably failed for that reason."""
PATIENCE_S = 1.0
REQUEST_BYTES = 1 << 16

_REFUSAL = (
    f"HTTP/1.1 403 Forbidden\r\nContent-Type: text/plain\r\nContent-Length: {len(WHY_REFUSED)}\r\n"
    f"Connection: close\r\n\r\n{WHY_REFUSED}"
).encode()


def engine_sockets(uid: int) -> set[str]:
    daemons = (process for process in procfs.everything() if process.name in DAEMONS)
    paths = {path for daemon in daemons for path in procfs.socket_paths(daemon.pid)}
    paths.update(path.format(uid=uid) for path in USUAL_SOCKETS)
    return {path for path in paths if os.path.exists(path) and Path(path).is_socket()}


class EngineScreen:
    """The keeper makes it before it forks. The job then calls `cover`, and the keeper `answer`."""

    def __init__(self, folder: RankFolder, uid: int) -> None:
        self._folder = folder
        self._path = folder.private_memory / "engines"
        self._covered = engine_sockets(uid) if os.geteuid() == 0 else set()
        self._refused_at = -BLAMED_S
        self._listener = socket.socket(socket.AF_UNIX)
        if self._covered:
            self._listen()

    @property
    def has_just_refused(self) -> bool:
        return time.monotonic() < self._refused_at + BLAMED_S

    def cover(self) -> None:
        has_mounts = bool(self._covered) and own_mounts(CLONE_NEWNS)
        for path in self._covered:
            if not (has_mounts and mount(str(self._path), path, MS_BIND)):
                say(f"{path} cannot be hidden from this job. Do not use it: {WHY_REFUSED}")

    def answer(self) -> None:
        if self._covered:
            threading.Thread(target=self._keep_refusing, daemon=True).start()

    def _listen(self) -> None:
        self._path.unlink(missing_ok=True)
        # A socket's path holds only 107 bytes, so its folder is named by an open file.
        parent = os.open(self._path.parent, os.O_PATH)
        self._listener.bind(f"/proc/self/fd/{parent}/{self._path.name}")
        os.close(parent)
        self._path.chmod(0o666)
        self._listener.listen()

    def _keep_refusing(self) -> None:
        while True:
            with suppress(OSError), self._listener.accept()[0] as client:
                if not self.has_just_refused:
                    self._folder.note(WHY_REFUSED)
                self._refused_at = time.monotonic()
                client.settimeout(PATIENCE_S)
                client.recv(REQUEST_BYTES)
                client.sendall(_REFUSAL)
