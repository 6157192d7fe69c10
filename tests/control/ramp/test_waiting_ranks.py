"""The last rank's resume claims the rise of every rank that has waited for it."""

from copy import copy
from dataclasses import replace

import numpy as np
import pytest

from tests.control.live import LiveSite
from tests.lab.backends.simulated.sites import GPU, WORK
from wattlease.control.frozen import thawed
from wattlease.control.plan.planner import Plan
from wattlease.control.plan.raises import wanted_raises
from wattlease.model.leases import RUN
from wattlease_lab.scenario.schema import JobGroup


@pytest.mark.parametrize("uncapped", [0, 1, 2])
def test_ranks_that_wait_are_claimed_for_under_their_own_caps(uncapped):
    view = LiveSite(6, jobs=(JobGroup("work", 2, nodes=3, pause="freeze"),)).snapshot()
    gang = np.flatnonzero(view.units.row == view.units.row[0])
    run, cap_w, nobody = view.run.copy(), view.cap_w.copy(), np.zeros(6, bool)
    run[gang[-1]], cap_w[gang[uncapped:]] = False, GPU.min_cap_w
    view = _as_reported(view, run, cap_w)
    raises = wanted_raises(view, Plan.unlimited(view), nobody, nobody, nobody, 5e4)
    assert raises.servers.tolist() == [gang[-1]]
    rise_w = (np.minimum(cap_w[gang], WORK.busy_w) - GPU.idle_w).sum()
    assert rise_w <= raises.quick_w[0] <= 1.05 * rise_w


def _as_reported(view, run, cap_w):
    flags = np.where(run, view.flags, view.flags ^ RUN)
    envelope = copy(view.envelope)
    vars(envelope)["top_cap_w"] = cap_w
    vars(envelope)["changes"] = changes = thawed(view.envelope.changes)
    changes._cap_w[:] = cap_w
    later = view.now + view.ratings.cap_check_s + 1
    return replace(view, now=later, run=run, cap_w=cap_w, flags=flags, envelope=envelope)
