"""A slicer makes its edges while every look at the state folder would hang."""

import io
import os
import threading
from types import SimpleNamespace

import msgspec
import pytest

from tests.runner.harness import eventually
from wattlease.runner import procfs, slicer
from wattlease.runner.folders import FORMAT, InstanceRecord, RankFolder
from wattlease.runner.rank_memory import RankMemory
from wattlease.runner.slicing import Slices, Slicing


class HungSlicer:
    def __init__(self, path, monkeypatch, throttled):
        on_disk = RankFolder((disk := path / "disk") / "1-1")
        on_disk.prepare()
        memory = RankMemory(path / "launched")
        record = memory.take_in(InstanceRecord(FORMAT, procfs.boot_id(), 1, 1, 0, "slice"), on_disk)
        self.folder = RankFolder(on_disk.folder, memory.path / "1-1")
        Slicing(self.folder).prepare(Slices("job", False, 0.25, "a", True, 0.005))
        memory.write_share(0.25 if throttled else 1.0)
        self.memory = memory
        self.folder.record.write_bytes(msgspec.json.encode(record))
        self.holds, self.back, self.bell = [], threading.Event(), os.pipe()
        brake = SimpleNamespace(hold=lambda stopped, sliced: self.holds.append(stopped) or True)
        brake.is_hindered = lambda needs_slices: False
        job = SimpleNamespace(alive=lambda: not self.back.is_set())
        monkeypatch.setattr(slicer, "BELL", self.bell[0])
        monkeypatch.setattr(slicer, "brake_for", lambda *_: brake)
        monkeypatch.setattr(slicer, "group_of", lambda *_: job)
        monkeypatch.setattr(slicer, "_name", lambda _: None)
        for module, name in ((os, "stat"), (os, "open"), (os, "rename"), (io, "open")):
            monkeypatch.setattr(module, name, self._hanging(getattr(module, name), str(disk)))
        slicing = Slicing(self.folder)
        slicing.owns, slicing.attend = lambda _: True, lambda: True
        self.thread = threading.Thread(
            target=lambda: slicer.Slicer(slicing, slicing.read()).run(), daemon=True
        )
        self.thread.start()

    def _hanging(self, call, disk):
        def hang(path, *arguments, **options):
            if str(path).startswith(disk):
                self.back.wait()
            return call(path, *arguments, **options)

        return hang

    def makes_edges(self):
        self.holds.clear()
        return eventually(lambda: set(self.holds) == {True, False})

    def end(self):
        self.back.set()
        self.thread.join()
        for each in self.bell:
            os.close(each)


@pytest.mark.parametrize("throttled", [True, False])
def test_slices_go_on_or_begin_while_the_folder_hangs(tmp_path, monkeypatch, throttled):
    hung = HungSlicer(tmp_path, monkeypatch, throttled)
    try:
        if not throttled:
            assert eventually(lambda: hung.holds) and not any(hung.holds)
            hung.memory.write_share(0.25)
        assert hung.makes_edges()
    finally:
        hung.end()
    assert hung.holds[-1] is False
