"""What release 0.1.0 stored, and each one since, opens whole. `make.py` made the files."""

import json
import os
import shutil
import subprocess
from contextlib import closing
from datetime import UTC, datetime
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from tests.daemons.rig import keyrings, on_loop, small_site, until
from tests.formats.plain import differences, plain
from wattlease import raft
from wattlease.cli.backup import describe
from wattlease.cli.setup import load_site
from wattlease.control.copies.papers import InventoryPaper, JobPaper
from wattlease.daemons.arming_file import ArmingFile
from wattlease.daemons.assignments import AssignmentFile
from wattlease.daemons.controller import ControllerDaemon as Controller
from wattlease.fleet.entries import FleetRecord
from wattlease.fleet.ledger import FleetLedger
from wattlease.fleet.state import FleetState
from wattlease.ledger.amending import refusal_of
from wattlease.ledger.loads import LoggedLoads
from wattlease.ledger.state import decode, encode
from wattlease.model import api, packing
from wattlease.model.copies import Fence
from wattlease.model.failures import KEPT_FOR
from wattlease.model.formats import FIRST_ROLLING_FORMAT
from wattlease.model.jobs import ShardKey
from wattlease.model.papers import INVENTORY, LastHeard
from wattlease.model.release import THIS
from wattlease.persistence import backups, genesis
from wattlease.persistence.logdisk import LogDisk
from wattlease.runner import procfs
from wattlease.runner.runner import ProcessRunner
from wattlease.security.keys import ClusterKey, load_node_keys
from wattlease.security.profile import Profile
from wattlease.security.tokens import Identity, Tokens, hashed
from wattlease.shards import pack
from wattlease.shards.disk import ShardDisk
from wattlease.system.logs import Log
from wattlease_lab.driver.shard_survey import holds_intact

RELEASES = ("0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0")
ROUNDS = ("early", "late")


@pytest.fixture(params=RELEASES)
def old(request, tmp_path):
    """A copy, since opening may change it, and git keeps no file private."""
    copy = shutil.copytree(Path(__file__).parent / request.param, tmp_path / "old")
    for path in (copy / "test-only-keys").rglob("*.*"):
        path.chmod(0o600)
    return copy


def ledger_of(old):
    return json.loads((old / "expected" / "ledger.json").read_bytes())


def lost_from(old, state, but=()):
    kept = {key: value for key, value in ledger_of(old).items() if key not in ("format", *but)}
    return list(differences(kept, plain(state)))


def test_the_site_file(old):
    expected = json.loads((old / "expected" / "site.json").read_bytes())
    assert list(differences(expected, plain(load_site(old / "site.toml")))) == []


def test_the_log_and_the_next_snapshot_of_it(old):
    genesis.claim(old / "controller", "test-only")
    with closing(LogDisk(old / "controller")) as disk:
        state = backups.replay(disk.load())
    assert lost_from(old, state) == lost_from(old, decode(THIS.encode(state))) == []
    assert (state.format, decode(encode(state))) == (FIRST_ROLLING_FORMAT, state)


def test_the_backup_restores(old):
    backup, now = backups.load(old / "backup"), datetime.now(UTC)
    stored = backups.refound(backup, raft.Member("c0", "127.0.0.1:1"), now)
    assert backup.cluster_id == "test-only"
    assert f"format        {ledger_of(old)['format']}\n" in describe(backup)
    whole, restored = backups.replay(backup.stored), decode(stored.snapshot.data)
    assert lost_from(old, whole) == []
    # Written out, so that a restore which forgets anything more is caught.
    whole.asleep = dict.fromkeys(whole.asleep, "waking")
    whole.memory.catch_ups = whole.memory.catch_ups and []
    whole.service |= {name: "drained" for name, x in whole.service.items() if x == "dead"}
    for job in (job for job in whole.jobs.values() if job.placed):
        job.sessions, job.lent_s = (), job.lent_s + (now - backup.taken_at).total_seconds()
    for job in (job for job in whole.jobs.values() if job.kept_until):
        job.kept_until = now + KEPT_FOR
    whole.access.doubted = sorted(whole.access.tokens)
    for enrolment in whole.access.enrolments.values():
        enrolment.revoked = True
    if not whole.standing_limits:  # Every event of the backup ended long ago.
        whole.loads = LoggedLoads(overhead=whole.loads.overhead)
    jumped = {
        name: getattr(restored, name) for name in ("format", "history", "last_job", "last_token")
    }
    assert restored == replace(whole, **jumped, roll_call=restored.roll_call, audit=restored.audit)
    assert restored.audit[:-1] == whole.audit


@on_loop
async def test_a_controller_leads_from_the_log_and_gives_the_same_answers(old):
    free = small_site(relays=2)
    site = load_site(old / "site.toml")
    site = replace(site, controllers=free.controllers[:1], relays=free.relays, stores=free.stores)
    with (
        closing(LogDisk(old / "controller")) as disk,
        closing(Controller(site, keyrings(site)["c0"], disk, Tokens())) as controller,
    ):

        async def ask(request):
            return msgspec.json.decode(await controller.request(request, "grid"))

        await until(lambda: controller.health().ready)
        for name, event in ledger_of(old)["events"].items():
            fields = (event.get("first_request") or event["request"]).items()
            request = msgspec.convert({k: v for k, v in fields if v is not None}, api.EventRequest)
            again = await ask(api.SubmitEvent(request))
            assert again["result"] == ("refused" if name.endswith("refused") else "accepted")
        for verdict in ("kept", "missed", "unknown"):
            views = [await ask(api.GetEvent(f"{name}-{verdict}")) for name in ROUNDS]
            assert [view["verdict"] for view in views] == [verdict] * 2
        jobs = (await ask(api.ListJobs()))["items"]
        assert [job["id"] for job in jobs] == [job["id"] for job in ledger_of(old)["jobs"].values()]


@pytest.mark.parametrize("old", RELEASES[4:], indirect=True)
def test_a_fleets_log_and_the_next_snapshot_of_it(old):
    snapshot, *entries = msgspec.msgpack.decode((old / "fleet").read_bytes())
    ledger = FleetLedger(THIS.decode(snapshot, FleetState))
    for data in entries:
        ledger.apply(THIS.decode(data, FleetRecord))
    expected = json.loads((old / "expected" / "fleet.json").read_bytes())
    assert list(expected["splits"]) == list(ROUNDS)
    expected["format"] = FIRST_ROLLING_FORMAT
    for state in (ledger.state, THIS.decode(THIS.encode(ledger.state), FleetState)):
        assert list(differences(expected, plain(state))) == []


def test_the_stores_folder(old, tmp_path):
    with closing(ShardDisk(old / "store", "test-only", Log("s0"))) as disk:
        assert disk.fences() == [Fence(1, 1, 7), Fence(3, 3, 7)]
        copies = list(disk.copies())
        assert [key for key, _ in copies] == [ShardKey(1, 7, 0), ShardKey(3, 7, 0)]
        assert all(holds_intact(old / "store", key) for key, _ in copies)
        with open(disk.open_copy(*copies[0]), "rb") as file, pack.open_folder(tmp_path) as folder:
            pack.Unpacker(file.read).unpack(folder)
    assert (tmp_path / "state").read_bytes() == b"step 100"


def test_an_agent_adopts_the_rank_in_its_folder(old):
    """A process of this test stands in for the rank's keeper, which outlives an upgrade."""
    agent, rank_folder = old / "agent", old / "agent" / "ranks" / "5-3"
    for links in old.glob("expected/links.json"):
        for link, target in json.loads(links.read_bytes()).items():
            (agent / link).symlink_to(agent / target)
    environment = os.environ | {"WATTLEASE_FOLDER": str(rank_folder)}
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, env=environment) as keeper:
        live = {"boot": procfs.boot_id(), "keeper": [keeper.pid, procfs.look(keeper.pid).started]}
        for path in (agent / "active/5", *agent.rglob("record.json")):
            record = json.loads(path.read_text().replace("FOLDER", str(agent)))
            path.write_text(json.dumps(record | live))
        runner = ProcessRunner(agent, "n00")
        rank = runner.scan()
    assert (rank.token, rank.job, rank.pausable, rank.exit_code) == (5, 3, True, None)
    assert runner.log(3) == "step 1\n"
    start, stored = runner.launched_by(), (rank_folder / "private/launch.json").read_text()
    assert (start.job_id, start.number, start.spec.pause) == ("sleeper", 7, "freeze")
    if "test only" in stored:  # The last fields of a `Start` have kept their places.
        assert (start.secret, start.owner.team, start.done) == ("test only", "early", False)


def test_old_keys_pair_with_newly_issued_ones(old):
    folder, site = old / "test-only-keys", load_site(old / "site.toml")
    cluster = ClusterKey.load(folder / "cluster.key")
    for node, peer in [
        (("controller", "c0"), ("relay", "r1")),
        (("relay", "r0"), ("agent", "n01")),
        (("store", "s1"), ("store", "s0")),
        (("agent", "n00"), ("store", "s2")),
    ]:
        held = load_node_keys(folder / node[1], node[0])
        assert held.pair(*peer, 1) == cluster.issue(site, *peer).pair(*node, 1) is not None


def test_tokens_and_profiles(old):
    secret = Profile.read(old / "test-only-keys" / "utility.toml").secret()
    tokens = Tokens.load(old / "test-only-keys" / "tokens.json")
    assert tokens.changes("c0").first == {hashed(secret): Identity("utility", "grid")}


@pytest.mark.parametrize("old", RELEASES[3:], indirect=True)
def test_a_stores_papers_and_testimony(old):
    with closing(ShardDisk(old / "store", "test-only", Log("s0"))) as disk:
        paper = msgspec.msgpack.decode(disk.papers()[1], type=JobPaper)
        assert disk.testimony() == {1: LastHeard(2, False, 1, 7, False, 100.0)}
    assert list(differences(ledger_of(old)["jobs"]["1"]["spec"], plain(paper.spec))) == []


@pytest.mark.parametrize("old", RELEASES[3:], indirect=True)
def test_an_amendment_that_was_refused_before_the_upgrade_keeps_its_answer(old):
    events = backups.replay(backups.load(old / "backup").stored).events
    for name in (f"{each}-disputed" for each in ROUNDS):
        repeat = api.AmendEvent(name, 2, drop_mw=1, attempt="last")
        assert refusal_of(repeat, events[name]) == (12_000.0, "the lowest caps")


@pytest.mark.parametrize("old", RELEASES[5:], indirect=True)
def test_a_relays_kept_arming(old):
    expected = json.loads((old / "expected" / "arming.json").read_bytes())
    del expected["arming"]["stamp"]  # Reading turns it from the calendar to this machine's clock.
    assert list(differences(expected, plain(ArmingFile(old / "relay").read()))) == []


@pytest.mark.parametrize("old", RELEASES[5:], indirect=True)
def test_the_inventory_as_a_store_and_an_agent_keep_it(old):
    site = load_site(old / "site.toml")
    with closing(ShardDisk(old / "store", "test-only", Log("s0"))) as disk:
        paper = msgspec.msgpack.decode(disk.papers()[INVENTORY], type=InventoryPaper)
    assert packing.unpack(paper.packed, site).digest == site.digest
    kept = AssignmentFile(old / "agent").read()
    assert (kept.kind, kept.ratings) == (site.server_types[0], site.ratings)
