"""What a daemon of 0.2.0 cannot be told."""

import pytest

from tests.formats.test_held_back import STRAYS, hold_at, plan_of, without_restores
from wattlease_lab.backends.simulated.run import Run


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a store of 0.2.0 knows no message that frees an abandoned attempt")
def test_a_store_of_0_2_0_keeps_no_stray_shard(monkeypatch):
    hold_at(monkeypatch, 2)
    assert Run(without_restores(plan_of(STRAYS[0]))).play().violations == []
