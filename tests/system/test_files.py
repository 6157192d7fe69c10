import os
from pathlib import Path

from wattlease.system.files import write_private


def test_a_file_and_every_new_name_that_leads_to_it_are_synced(tmp_path, monkeypatch):
    """A sync leaves nothing that a test could look at, so the call itself is watched."""
    target, synced = tmp_path / "keys" / "nodes" / "secret", []

    def note(descriptor):
        synced.append((Path(os.readlink(f"/proc/self/fd/{descriptor}")), target.exists()))

    monkeypatch.setattr(os, "fsync", note)
    write_private(target, b"x")
    assert synced == [
        (tmp_path / "keys", False),
        (tmp_path, False),
        (target.with_name(".secret.new"), False),
        (target.parent, True),
    ]
