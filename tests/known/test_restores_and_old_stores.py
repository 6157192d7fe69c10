"""What a restore cannot learn, and what a daemon of 0.2.0 cannot be told."""

import pytest

from tests.control.jobs.test_roll_call import Site
from tests.formats.test_held_back import STRAYS, hold_at, plan_of, without_restores
from wattlease_lab.backends.simulated.run import Run


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("only the lost log had the progress of a checkpoint that the roll call finds")
def test_a_found_checkpoint_states_its_own_progress():
    site = Site()
    if not site.saves(site.old):
        raise RuntimeError("it took no checkpoint")
    saved = site.job(site.old)["checkpoint"]
    site.restore()
    assert site.job(site.old)["checkpoint"]["progress_s"] == saved["progress_s"]


@known("a store of 0.2.0 knows no message that frees an abandoned attempt")
def test_a_store_of_0_2_0_keeps_no_stray_shard(monkeypatch):
    hold_at(monkeypatch, 2)
    assert Run(without_restores(plan_of(STRAYS[0]))).play().violations == []
