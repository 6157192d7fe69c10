"""A slicer goes on making edges while a look at the state folder hangs."""

import os
import threading
from types import SimpleNamespace

import msgspec
import pytest

from tests.runner.harness import eventually
from wattlease.model.slices import Pattern
from wattlease.runner import slicer
from wattlease.runner.folders import FORMAT, InstanceRecord, RankFolder
from wattlease.runner.pause_marker import PauseMarker
from wattlease.runner.slicing import Slices, Slicing


class HungSlicer:
    def __init__(self, path, monkeypatch, paused):
        self.folder = folder = RankFolder(path)
        folder.private.mkdir()
        (folder.paused if paused else folder.unpaused).touch()
        record = InstanceRecord(FORMAT, "", 1, 1, 0, "slice", spare=str(path / "spare"))
        (path / "record").write_bytes(msgspec.json.encode(record))
        self.marker, self.holds = PauseMarker(folder, record), []
        self.back, self.hung, self.bell = threading.Event(), threading.Event(), os.pipe()
        self.back.set()
        brake = SimpleNamespace(hold=lambda stopped, paused: self.holds.append(stopped) or True)
        monkeypatch.setattr(slicer, "BELL", self.bell[0])
        monkeypatch.setattr(slicer, "brake_for", lambda *_: brake)
        monkeypatch.setattr(slicer, "_name", lambda _: None)
        monkeypatch.setattr(slicer, "exists", self._exists)
        slicing = Slicing(folder)
        slicing.owns, slicing.attend = lambda _: True, lambda: True
        files = str(path / "calendar"), True, str(path / "record")
        one = slicer.Slicer(slicing, Slices(Pattern(0.2, 0.1, 0.0), False, "a", *files))
        self.thread = threading.Thread(target=one.run, daemon=True)
        self.thread.start()
        eventually(lambda: len(self.holds) > 1)
        self.back.clear()
        assert self.hung.wait(60)
        self.holds.clear()

    def _exists(self, path):
        if not self.back.is_set():
            self.hung.set()
            self.back.wait()
        return os.path.exists(path)

    def makes_edges(self):
        self.holds.clear()
        return eventually(lambda: set(self.holds) == {True, False})

    def end(self):
        self.folder.stopping.touch()
        self.back.set()
        self.thread.join()
        for each in self.bell:
            os.close(each)


@pytest.mark.parametrize("paused", [True, False])
def test_slices_go_on_or_begin_while_the_folder_hangs(tmp_path, monkeypatch, paused):
    hung = HungSlicer(tmp_path, monkeypatch, paused)
    try:
        if not paused:
            assert eventually(lambda: hung.holds) and not any(hung.holds)
            hung.marker.move_in_memory(paused=True)
        assert hung.makes_edges()
    finally:
        hung.end()
    assert hung.holds[-1] is False
