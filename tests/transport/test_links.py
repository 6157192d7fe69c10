import asyncio
import socket
from contextlib import asynccontextmanager, closing
from math import ceil

from tests.daemons.rig import Switch, keyrings, on_loop, small_site, until
from tests.ports import free_addresses
from wattlease.model.leases import Digest, Grant
from wattlease.model.timing import Timing
from wattlease.security.keys import ClusterKey, Keyring
from wattlease.system import addresses
from wattlease.system.logs import Log
from wattlease.transport.links import BEAT_S, MAX_UNPROVEN, SILENT_BEATS, Links, Peer
from wattlease_lab.faults.network import behind

SITE = small_site()
RINGS = keyrings(SITE)
DIGEST = Digest(b"site", 1, 1, 0.0, 0.0, 0, b"", [])


def end(keys, accepts, gate=None):
    got, kind = [], behind(gate).links if gate else Links
    links = kind(keys, accepts, lambda *both: got.append(both), Log(keys.name))
    links.got = got
    return links


@asynccontextmanager
async def linked(gate=None, relay_keys=RINGS["r0"], controller_keys=RINGS["c0"]):
    (address,) = free_addresses(1)
    relay = end(relay_keys, {"controller": Grant}, gate)
    with closing(relay), closing(end(controller_keys, {"relay": Digest})) as controller:
        await relay.listen(address)
        controller.dial({Peer("relay", "r0"): address})
        await until(lambda: controller.connected("r0") and relay.connected("c0"))
        yield controller, relay, address


@on_loop
async def test_messages_go_both_ways_in_order():
    async with linked() as (controller, relay, _):
        grants = [Grant(term, table=bytes(term * 10_000)) for term in range(20)]
        for grant in grants:
            controller.send("r0", grant)
        relay.send("c0", DIGEST)
        await until(lambda: len(relay.got) == 20 and controller.got)
        assert relay.got == [("c0", grant) for grant in grants]
        assert controller.got == [("r0", DIGEST)]


@on_loop
async def test_a_message_that_its_senders_role_may_not_send_is_dropped():
    async with linked() as (controller, relay, _):
        relay.send("c0", Grant(99))
        relay.send("c0", DIGEST)
        await until(lambda: controller.got)
        assert controller.got == [("r0", DIGEST)]
        assert controller.drops["wrong_message"] == 1


@on_loop
async def test_a_role_that_is_not_expected_cannot_connect():
    (address,) = free_addresses(1)
    controller, store = end(RINGS["c0"], {"relay": Digest}), end(RINGS["s0"], {"controller": Grant})
    with closing(controller), closing(store):
        await controller.listen(address)
        store.dial({Peer("controller", "c0"): address})
        await until(lambda: controller.drops["wrong_role"])
        assert not controller.connected("s0")


@on_loop
async def test_dialling_a_peer_for_which_there_is_no_key_is_counted_and_stops_nothing():
    async with linked() as (controller, _, address):
        controller.dial({Peer("relay", "r0"): address, Peer("agent", "n0"): address})
        await until(lambda: controller.drops["unknown_sender"] > 1)
        assert controller.connected("r0")


@on_loop
async def test_an_idle_link_stays_up():
    async with linked() as (controller, _, _):
        for _ in range(10 * (SILENT_BEATS + 3)):
            await asyncio.sleep(BEAT_S / 10)
            assert controller.connected("r0")


@on_loop
async def test_a_relay_keeps_the_link_of_a_controller_that_is_in_a_long_step():
    async with linked() as (_, relay, _):
        for _ in range(ceil(Timing().stall_s / BEAT_S) + 1):
            relay._timer.cancel()
            relay._beat()
        assert relay.connected("c0")


@on_loop
async def test_a_link_comes_up_though_each_turn_of_its_handshake_takes_most_of_a_second():
    (address,) = free_addresses(1)
    controller, store = end(RINGS["c0"], {"store": Digest}), end(RINGS["s0"], {"controller": Grant})
    accept = controller._accept

    def accept_slowly():
        connection = accept()
        read = connection._read

        def read_late(data):
            for _ in range(SILENT_BEATS - 1):
                store._beat()
                store._timer.cancel()
            read(data)

        connection._read = read_late
        return connection

    controller._accept = accept_slowly
    store._timer.cancel()
    with closing(controller), closing(store):
        await controller.listen(address)
        store.dial({Peer("controller", "c0"): address})
        await until(lambda: store.connected("c0"))


@on_loop
async def test_a_cut_is_noticed_at_both_ends_and_mends():
    gate = Switch()
    async with linked(gate) as (controller, relay, _):
        gate.cut = True
        controller.send("r0", Grant(1))
        await until(lambda: not controller.connected("r0") and not relay.connected("c0"))
        gate.cut = False
        await until(lambda: controller.connected("r0") and relay.connected("c0"))
        controller.send("r0", Grant(2))
        await until(lambda: relay.got)
        assert relay.got == [("c0", Grant(2))]


@on_loop
async def test_a_delayed_message_is_overtaken():
    gate, late = Switch(), Digest(b"late", 1, 1, 0.0, 0.0, 0, b"", [])
    async with linked(gate) as (controller, relay, _):
        gate.delay_s = 0.05
        relay.send("c0", late)
        gate.delay_s = 0.0
        relay.send("c0", DIGEST)
        await until(lambda: len(controller.got) == 2)
        assert [message for _, message in controller.got] == [DIGEST, late]


@on_loop
async def test_a_restarted_peer_is_found_again():
    async with linked() as (controller, relay, address):
        relay.close()
        await until(lambda: not controller.connected("r0"))
        controller.send("r0", Grant(1))
        assert controller.drops["not_connected"] == 1
        with closing(end(RINGS["r0"], {"controller": Grant})) as reborn:
            await reborn.listen(address)
            await until(lambda: reborn.connected("c0"))


@on_loop
async def test_the_backlog_for_a_peer_that_does_not_read_is_bounded():
    async with linked() as (controller, _, _):
        # The loop is not given a turn, so the relay reads nothing.
        for _ in range(64):
            controller.send("r0", Grant(1, table=bytes(1 << 20)))
        assert controller.drops["unsent"] > 32


@on_loop
async def test_silent_and_noisy_strangers_are_closed_and_harm_nobody():
    async with linked() as (controller, relay, address):
        strangers = []
        for at in range(MAX_UNPROVEN + 20):
            strangers.append(socket.create_connection(addresses.split(address)))
            if at < 10:
                strangers[-1].sendall(b"\xff" * 100)
        await until(lambda: relay.drops["garbled"] + relay.drops["crowded"] >= 20)
        controller.send("r0", Grant(1))
        await until(lambda: relay.got)
        await asyncio.sleep(BEAT_S * (SILENT_BEATS + 2))
        with strangers.pop() as last:
            assert await asyncio.to_thread(last.recv, 1) == b""
        for stranger in strangers:
            stranger.close()


@on_loop
async def test_a_link_stays_up_through_a_rotation_and_the_old_keys_stop_working(tmp_path):
    cluster = ClusterKey.new("trial")

    def write_keys():
        for name in ("r0", "c0"):
            keyrings(SITE, cluster)[name].save(tmp_path / name)

    write_keys()
    rings = Keyring.load(tmp_path / "r0"), Keyring.load(tmp_path / "c0")
    stale = end(Keyring.load(tmp_path / "c0"), {"relay": Digest})
    async with linked(None, *rings) as (controller, relay, address):
        for _ in range(3):
            cluster = cluster.rotated()
            write_keys()
            for ring in rings:
                ring.reload()
            for _ in range(30):
                await asyncio.sleep(BEAT_S / 10)
                assert controller.connected("r0")
        with closing(stale):
            stale.dial({Peer("relay", "r0"): address})
            await until(lambda: relay.drops["unknown_sender"])
            assert not stale.connected("r0")
