import threading
from contextlib import closing
from types import SimpleNamespace

from tests.agent.fakes import KIND, Bench, Machine
from tests.known.marks import known
from wattlease.devices import power
from wattlease.model import leases


@known("a meter that has yet to answer counts as one that has failed")
def test_a_server_does_not_read_stuck_while_its_bmc_gives_its_first_reading(monkeypatch):
    monkeypatch.setattr(power, "OPEN_WAIT_S", 0)
    answered, machine = threading.Event(), Machine()
    bmc = SimpleNamespace(hung_calls=0, sample_s=1, draw_w=lambda: answered.wait() and 400)
    with closing(power.ServerPower(bmc, KIND, ())) as slow:
        machine.read_w = slow.read_w
        try:
            flags = Bench(machine).report.flags
        finally:
            answered.set()
    assert not flags & (leases.STUCK | leases.BLIND)
