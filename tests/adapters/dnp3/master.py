"""A master on opendnp3, a C++ stack that shares no code with the outstation."""

import queue
from contextlib import contextmanager

from tests.adapters.limit_fakes import PATIENCE_S

ONLINE, COMM_LOST = 0x01, 0x04
POWER, LIMIT, FIRM, FLOOR, REACH = range(5)
TLS = {
    "ca_file": "ca.pem",
    "cert_file": "north.pem",
    "key_file": "north.key",
    "master_names": ["acme"],
}


@contextmanager
def master(port, tls_folder=None):
    """It polls for events five times a second, and connects again by itself."""
    import opendnp3 as dnp  # Only the full tests have it.

    class Master(dnp.ISOEHandler):
        analogs, binaries, is_open = {}, {}, False

        def BeginFragment(self, info):
            pass

        EndFragment = BeginFragment

        def Process(self, info, values):
            for each in values:
                points = self.analogs if isinstance(each, dnp.IndexedAnalog) else self.binaries
                points[each.index] = each.value.value, each.value.flags.value

        def operate(self, command, select=False):
            """The name of the point's status, or of whatever kept the request from its answer."""
            answers = queue.SimpleQueue()

            def done(result):
                answered = result.summary == dnp.TaskCompletion.SUCCESS
                answers.put((result.to_list()[0].status if answered else result.summary).name)

            (stack.SelectAndOperate if select else stack.DirectOperate)(command, 0, done)
            return answers.get(timeout=PATIENCE_S)

        def set(self, counts, kind="Int32", select=False):
            return self.operate(getattr(dnp, f"AnalogOutput{kind}")(counts), select)

        def lift(self):
            return self.operate(dnp.ControlRelayOutputBlock(dnp.OperationType.LATCH_ON))

    class Application(dnp.IMasterApplication):
        def OnOpen(self):
            Master.is_open = True

        def OnClose(self):
            Master.is_open = False

    manager, soon = dnp.DNP3Manager(1), dnp.TimeDuration.Milliseconds(200)
    hosts = [dnp.IPEndpoint("127.0.0.1", port)]
    how = "master", dnp.LogLevels.none(), dnp.ChannelRetry(soon, soon), hosts, "127.0.0.1"
    if tls_folder:
        files = (str(tls_folder / name) for name in ("ca.pem", "acme.pem", "acme.key"))
        channel = manager.AddTLSClient(*how, dnp.TLSConfig(*files), None)
    else:
        channel = manager.AddTCPClient(*how, None)
    config, handler, application = dnp.MasterStackConfig(), Master(), Application()
    config.link.LocalAddr, config.link.RemoteAddr = 1, 10
    patience = dnp.TimeDuration.Seconds(PATIENCE_S)
    config.master.responseTimeout = config.master.taskStartTimeout = patience
    stack = channel.AddMaster("master", handler, application, config)
    scan = stack.AddClassScan(dnp.ClassField.AllEventClasses(), soon, handler)
    stack.Enable()
    try:
        yield handler
    finally:
        manager.Shutdown()
        del scan
