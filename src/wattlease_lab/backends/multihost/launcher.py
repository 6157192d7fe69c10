"""The helper that forks one machine's processes. Unlike a local cluster's, it keeps the disks."""

import resource
import signal
import sys
from contextlib import closing, suppress

from wattlease_lab.backends.local.launcher import Launcher
from wattlease_lab.backends.multihost.blueprint import MachineBlueprint
from wattlease_lab.driver.pipe import Parent


def main() -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    parent = Parent()
    blueprint: MachineBlueprint = parent.receive(MachineBlueprint)
    with closing(Launcher(parent, blueprint)) as launcher:
        # Asking builds the site's index, which thousands of children would each build again.
        parent.reply([len(blueprint.site.index_of)])
        launcher.serve()


if __name__ == "__main__":
    with suppress(EOFError, BrokenPipeError):
        main()
