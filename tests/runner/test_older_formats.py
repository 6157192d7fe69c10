"""A keeper that is started while an older format is in use."""

import os
from pathlib import Path

from msgspec.structs import replace

from tests.runner.harness import eventually, snapshot
from tests.runner.test_exit_mode import scripted

LINKING = "echo up; until [ -f stop ]; do sleep 0.02; done; echo 7 > step-7; ln -s step-7 state"


def test_in_format_2_a_gang_keeps_what_a_link_leads_to_though_one_rank_started_later(yard):
    spec = scripted(LINKING, servers=2)
    gang = [yard.runner("a"), yard.runner("b")]
    for rank, in_use in enumerate((2, 4)):
        gang[rank].launch(replace(yard.start(spec, rank), format=in_use))
    for runner in gang:
        eventually(lambda runner=runner: "up" in runner.log(1))
        runner.save(1, hold=True)
    for runner in gang:
        state = Path(snapshot(runner, 1).folder, "state")
        assert (os.path.islink(state), state.read_text()) == (False, "7\n")
