"""A DNP3 master and a DSX Flex sender, the two commands, and a real local cluster."""

import math
import subprocess
import sys
import time
from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from tests.adapters.dnp3.master import LIMIT, ONLINE, POWER, TLS, master
from tests.adapters.dnp3.station import table
from tests.adapters.dsx.bus import STATUSES, Sender, target
from tests.adapters.limit_fakes import until
from tests.ports import free_port
from wattlease.config import sitefile
from wattlease.model.standing import StandingLimitRequest
from wattlease_lab.backends.local.sandbox import Sandbox, small_scenario

pytestmark = pytest.mark.full
MAIN = [sys.executable, "-c", "from wattlease.cli.main import main; main()"]


def test_each_moves_the_power_and_reads_it_back_through_a_death_and_a_failover(tmp_path):
    sender, port, site_file = Sender(tmp_path), free_port(), tmp_path / "site.toml"
    sections = {"dsx": sender.settings, "dnp3": table(port, standing_limits=["scada"], **TLS)}

    @contextmanager
    def adapters():
        profile = box.cluster.folders.credentials.profile_file("grid")
        processes = [
            subprocess.Popen([*MAIN, *words, site_file, "--config", profile])
            for words in (["dnp3"], ["dsx", "--state", tmp_path / "state"])
        ]
        try:
            yield processes
        finally:
            for process in processes:
                process.kill()
                process.wait()

    def both_read(holds):
        """The plant's true draw, and what each protocol says of it, in kilowatts."""
        until(lambda: holds(sum(box.draws_w().values()) / 1e3))
        until(lambda: holds((read := grid.analogs[POWER])[0]) and read[1] == ONLINE)
        until(lambda: holds(sender.feed()["calculated_load"]["value"] * 1e3))

    def adapters_seen():
        return {(x.adapter, x.adapter_silent) for x in box.client.status().standing_limits}

    def set_point(limit_kw):
        """As a master does, it tries again for as long as the cluster cannot answer."""
        status = until(lambda: {grid.set(limit_kw)} - {"DOWNSTREAM_FAIL"})
        assert status == {"SUCCESS"}
        assert box.client.standing_limit("scada").latest.limit_mw == limit_kw / 1e3

    with (
        Sandbox(small_scenario(), tmp_path / "logs") as box,
        sender.broker(),
        sender.connected() as publish,
        master(port, tmp_path) as grid,
    ):
        site_file.write_text(sitefile.dumps(replace(box.cluster.site, sections=sections)))
        free_kw = sum(box.draws_w().values()) / 1e3
        first, second, third, fourth = (math.floor(free_kw * x) for x in (0.92, 0.86, 0.8, 0.74))
        for id in ("site", "scada"):
            terms = StandingLimitRequest(id, fourth / 1e3, deadline_s=10)
            assert box.client.book_standing_limit(terms).result == "accepted"

        with adapters():
            publish(sender.command(target(first, unit="kilowatt")), retain=True)
            until(lambda: sender.active_mw() == first / 1e3 and POWER in grid.analogs)
            both_read(lambda power_kw: power_kw <= first)
            set_point(second)
            both_read(lambda power_kw: power_kw <= second)

        publish(sender.command(target(third, unit="kilowatt")))
        until(lambda: not grid.is_open)
        grid.analogs.clear()
        with adapters() as processes:
            until(lambda: grid.analogs.get(LIMIT) == (second, ONLINE))
            until(lambda: sender.active_mw() == third / 1e3)
            both_read(lambda power_kw: power_kw <= third)

            box.begin_fault("kill", box.client.status().leader)
            publish(sender.command(target(None)))
            set_point(fourth)
            both_read(lambda power_kw: power_kw <= fourth)
            until(lambda: box.client.standing_limit("site").latest.limit_mw is None)
            assert box.client.standing_limit("site").taken == 3

            until(lambda: grid.lift() == "SUCCESS")
            both_read(lambda power_kw: power_kw > second)
            until(lambda: adapters_seen() == {("DNP3", False), ("DSX", False)})
            for process in processes:
                process.terminate()
                assert process.wait(60) == 0
        until(lambda: adapters_seen() == {("DNP3", True), ("DSX", True)})


def test_an_acknowledged_dsx_target_starts_on_time_with_the_adapter_and_its_folder_gone(tmp_path):
    sender, site_file = Sender(tmp_path), tmp_path / "site.toml"

    @contextmanager
    def adapter(folder):
        words = ["dsx", site_file, "--state", tmp_path / folder, "--config", profile]
        with subprocess.Popen([*MAIN, *words]) as process:
            try:
                yield
            finally:
                process.kill()

    def latest():
        return box.client.standing_limit("site").latest

    with (
        Sandbox(small_scenario(), tmp_path / "logs") as box,
        sender.broker(),
        sender.connected() as publish,
    ):
        site = replace(box.cluster.site, sections={"dsx": sender.settings})
        site_file.write_text(sitefile.dumps(site))
        profile = box.cluster.folders.credentials.profile_file("grid")
        limit_w = math.floor(0.8 * sum(box.draws_w().values()))
        terms = StandingLimitRequest("site", limit_w / 1e6, deadline_s=10)
        assert box.client.book_standing_limit(terms).result == "accepted"

        with adapter("first"):
            until(lambda: sender.heard[STATUSES])
            start_s = round(time.time()) + 30
            publish(sender.command(target(limit_w, start_s, start_s + 5, unit="watt")), retain=True)
            until(lambda: sender.feed()["targets"])
        box.begin_fault("kill", box.client.status().leader)
        until(lambda: latest().by_plan)
        assert latest().due.timestamp() == pytest.approx(start_s, abs=0.01)
        until(lambda: sum(box.draws_w().values()) <= limit_w)

        with adapter("second"):
            until(lambda: latest().limit_mw is None)
        assert latest().taken_at.timestamp() > start_s + 4
        until(lambda: box.client.standing_limit("site").verdict in ("kept", "unknown"))
