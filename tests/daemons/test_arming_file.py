import time

import pytest

from wattlease.daemons.arming_file import FILE_NAME, ArmingFile
from wattlease.model.triggers import Arm, Arming, KeptArming
from wattlease.system import clock

ARMS = [Arm(7, 1, 49.7, None, [(5.0, 9.0)], 4000.0, None, 30_000.0, 10.0, bytes(8))]


@pytest.fixture
def folder(tmp_path):
    arming = Arming(0, 1, 1, b"site", 7, clock.now() - 3, ARMS, [], bytes(4))
    ArmingFile(tmp_path).write(KeptArming(arming, ["n0"]))
    while not (tmp_path / FILE_NAME).exists():
        time.sleep(0.01)
    return tmp_path, arming.stamp


def test_an_arming_keeps_its_age_though_the_machine_has_restarted(folder, monkeypatch):
    (path, stamp), before = folder, clock.now
    monkeypatch.setattr(clock, "now", lambda: before() - 1000)
    arming = ArmingFile(path).read().arming
    assert (arming.stamp, arming.arms) == (pytest.approx(stamp - 1000, abs=5), ARMS)


def test_one_that_is_missing_or_torn_is_no_arming(folder):
    file = folder[0] / FILE_NAME
    file.write_bytes(file.read_bytes()[:-3])
    assert ArmingFile(folder[0]).read() is ArmingFile(folder[0] / "none").read() is None
