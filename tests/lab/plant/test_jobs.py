"""The simulated applications: launches, checkpoints and the lines that they leave."""

from dataclasses import dataclass
from pathlib import Path

import pytest
from pytest import approx

from tests.lab.plant.rig import Rig, spec, start
from wattlease.model.jobs import Shard, ShardKey
from wattlease_lab.plant.files import FILE_NAME, shard_content
from wattlease_lab.plant.shipper import PlantShipper

SHARD = Shard(1, b"d", ("a", "b"))
KEY = ShardKey(1, 2, 0)


@dataclass
class FakeTransfer:
    """Also the shipper that hands it out."""

    finished: bool = False
    shard: Shard | None = None
    boots: tuple = ()

    def cancel(self):
        self.finished = True

    def upload(self, *_):
        return self

    download = upload


def test_scan_shows_each_command_before_the_plant_steps():
    server = Rig().servers[0]
    server.launch(start(3, spec()))
    assert (server.scan().token, server.scan().paused) == (3, False)
    server.pause()
    assert server.scan().paused
    with pytest.raises(RuntimeError, match="has a rank"):
        server.launch(start(4, spec()))
    server.stop("moved")
    assert server.scan() is None
    server.launch(start(4, spec()))
    assert (server.scan().token, server.scan().paused) == (4, False)


def test_an_instance_that_lives_between_two_steps_is_recorded():
    rig = Rig()
    for token in (3, 4):
        rig.now += 0.01
        rig.servers[0].launch(start(token, spec()))
        rig.now += 0.01
        rig.servers[0].stop("fenced")
    rig.run(0)
    assert rig.lines("type", "instance", "t_s") == [
        ("instance_start", 3, approx(0.01)),
        ("instance_stop", 3, approx(0.02)),
        ("instance_start", 4, approx(0.03)),
        ("instance_stop", 4, approx(0.04)),
    ]


@pytest.mark.parametrize("token", [1, 2])
def test_a_second_instance_is_visible(token):
    rig = Rig(spec())
    rig.servers[1].launch(start(token, spec(), job=1))
    rig.run(1)
    assert rig.lines("type", "instance") == [("instance_start", 1), ("instance_start", token)]


def test_a_gang_works_only_while_whole_and_stops_with_its_last_rank():
    rig = Rig()
    rig.servers[0].launch(start(3, spec(2), rank=0))
    assert rig.run(1).work_rate == 0
    rig.servers[1].launch(start(3, spec(2), rank=1))
    assert rig.run(2).work_rate == 4
    rig.plant.crash(1, rig.now)
    assert rig.run(1).work_rate == 0
    rig.servers[0].stop("fenced")
    rig.run(0)
    assert rig.lines("t_s", "progress_s", "why") == [(0, 0, None), (4, approx(2), "crashed")]


def test_finite_work_ends_with_exit_code_zero():
    rig = Rig(spec(env={"WATTLEASE_WORK_S": "11.5"}))
    sample = rig.run(2)
    assert (rig.servers[0].scan().exit_code, sample.site_w, sample.work_full) == (0, 200, 0)
    rig.servers[0].stop("done")
    rig.run(0)
    assert rig.lines("progress_s", "why") == [(10, None), (11.5, "done")]
    assert rig.plant.unfinished() == {}


def test_every_rank_saves_the_progress_of_the_first_request(tmp_path):
    rig = Rig(spec(2, checkpoint_gb=40), folder=tmp_path)
    for server in rig.servers.values():
        server.save(5, hold=False)
        assert server.snapshot(5) is None
        rig.run(1)
    snapshots = [server.snapshot(5) for server in rig.servers.values()]
    assert [snapshot.progress_s for snapshot in snapshots] == [10, 10]
    assert Path(snapshots[1].folder, FILE_NAME).read_bytes() == shard_content(1, 1, 10, 20_000)
    for server in rig.servers.values():
        server.acknowledge(5)
        rig.run(0.05)
    assert rig.lines("type", "progress_s", "stores")[1:] == [("checkpoint_ack", 10, ["a", "b"])]
    assert rig.plant.unfinished() == {1: (5, 2)}


def test_a_hold_stops_progress_until_release():
    rig = Rig(spec())
    server = rig.servers[0]
    server.save(5, hold=True)
    assert rig.draw_w(2) == 900
    assert (server.scan().held, server.scan().progress_s) == (5, 10)
    server.release()
    assert server.scan().held == 0
    rig.run(1)
    assert server.scan().progress_s == approx(11)


def test_an_acknowledgement_is_kept_when_the_server_is_reused_within_a_step():
    rig = Rig(spec())
    server = rig.servers[0]
    server.save(5, hold=True)
    rig.run(1)
    server.acknowledge(5)
    server.stop("moved")
    server.launch(start(2, spec()))
    rig.run(0.05)
    assert rig.lines("type")[1:] == [("checkpoint_ack",), ("instance_stop",), ("instance_start",)]


def test_a_paused_rank_writes_no_checkpoint():
    rig = Rig(spec())
    server = rig.servers[0]
    server.pause()
    server.save(5, hold=False)
    rig.run(1)
    assert server.snapshot(5) is None
    server.resume()
    rig.run(0.05)
    assert server.snapshot(5).progress_s == 10


@pytest.mark.parametrize(
    ("content", "progress_s", "exit_code"),
    [(shard_content(7, 0, 33, 99), 34, None), (shard_content(8, 0, 33, 99), 0, 1), (b"", 0, 1)],
    ids=["its own", "another job's", "none"],
)
def test_a_launch_takes_its_progress_from_the_restored_file(content, progress_s, exit_code):
    rig = Rig()
    order = start(2, spec(), number=1, shard=SHARD, progress_s=500)
    rig.files[0].write(rig.servers[0].restore_folder(order), content)
    rig.servers[0].launch(order)
    rig.run(1)
    rank = rig.servers[0].scan()
    assert (rank.progress_s, rank.exit_code) == (approx(progress_s), exit_code)


def test_a_transfer_costs_power_and_work_and_cannot_end_while_paused():
    rig, real = Rig(spec()), FakeTransfer()
    writing = PlantShipper(real, rig.servers[0], lambda _: False).upload(KEY, 1, "save", ("a",))
    PlantShipper(FakeTransfer(), rig.servers[1], lambda _: False).download(KEY, 1, SHARD, "restore")
    sample = rig.run(1)
    assert (sample.halls_w, sample.work_rate) == ([950, 150], 0)
    rig.servers[0].pause()
    real.finished, real.shard = True, SHARD
    assert (rig.draw_w(1), writing.finished) == (100, False)
    rig.servers[0].resume()
    assert writing.finished
    rig.plant.agent_died(1)
    assert rig.run(1).halls_w == [900, 100]


def test_a_fenced_upload_is_recorded_once():
    rig = Rig(spec())
    shipper = PlantShipper(FakeTransfer(finished=True), rig.servers[0], lambda _: True)
    transfer = shipper.upload(KEY, 1, "save", ("a",))
    assert transfer.finished
    transfer.cancel()
    rig.run(1)
    assert rig.lines("type", "job")[1:] == [("checkpoint_rejected", "job-1")]


def test_a_job_of_a_workload_that_was_added_later_runs():
    rig = Rig()
    rig.servers[0].launch(start(3, spec(workload="added")))
    rig.run(5)
    assert rig.servers[0].scan().exit_code is None and rig.plant.physics.running[0]
