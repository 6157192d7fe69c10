"""What a dead disk or a power cut leaves stops no daemon and no slicer."""

import errno
import os
from types import SimpleNamespace

from tests.runner.harness import advances, scan
from wattlease.runner.folders import RankFolder
from wattlease.runner.slicer import Slicer
from wattlease.runner.slicing import Slicing


def test_a_slicer_keeps_its_share_when_every_look_at_the_disk_fails(tmp_path, monkeypatch):
    def dead(*_, **__):
        raise OSError(errno.EIO, "Input/output error")

    slicer = Slicer.__new__(Slicer)
    slicer._slicing = Slicing(folder := RankFolder(tmp_path))
    slicer._slicing._ring = lambda *_, **__: True  # As on XFS that has shut down.
    slicer._folder, slicer._record = folder, SimpleNamespace(external=None, pause="slice")
    slicer._share, slicer._quotas, slicer._slices = 0.25, None, SimpleNamespace(gang=False)
    slicer._group = SimpleNamespace(alive=lambda: True)
    with monkeypatch.context() as patched:
        patched.setattr(os, "stat", dead)
        slicer._read_orders()
        found = slicer._over(), slicer._is_sliced(), slicer._share
    assert found == (False, True, 0.25)


def test_orders_that_a_power_cut_emptied_are_no_orders(yard):
    [runner] = yard.launch_gang(yard.stepper(pause="freeze"))
    assert advances(runner)
    RankFolder(yard.work(runner._server).parent).orders.write_bytes(b"")
    assert scan(runner).held == 0 and advances(runner)


def test_a_record_that_is_full_of_nuls_is_no_record(yard):
    yard.runner()
    (yard.folder / "a" / "active" / "5").write_bytes(bytes(200))
    assert yard.runner().scan() is None
