"""The outstation on loopback, in front of a fake cluster."""

from contextlib import contextmanager
from types import SimpleNamespace

from tests.adapters.limit_fakes import LimitCluster, Lines, running, site_with, until
from tests.ports import free_port
from wattlease.adapters.common.limit_link import LimitLink
from wattlease.adapters.dnp3.listener import MasterListener
from wattlease.adapters.dnp3.settings import read


def table(port, **more):
    return {"listen": f"127.0.0.1:{port}", "standing_limits": ["site"], "address": 10} | more


@contextmanager
def station(folder, masters=("127.0.0.1",), **more):
    """Its readings age only when the test moves `now`."""
    its = SimpleNamespace(port=free_port(), cluster=LimitCluster(), lines=Lines(), now=0)
    site = site_with(dnp3=table(its.port, masters=masters, **more))
    settings, log = read(site), its.lines.log
    link = LimitLink(site, settings.standing_limits, its.cluster, log, lambda: its.now)
    with running(MasterListener(settings, folder, link, log).run):
        until(lambda: link.reading("site"))
        yield its
