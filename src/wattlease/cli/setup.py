"""What the commands that set a cluster up have in common."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from wattlease.cli.terminal import Exit, fail, warn

if TYPE_CHECKING:
    from wattlease.model.site import Site

SiteArgument = Annotated[Path, typer.Argument(metavar="SITE", help="The site file.")]
SiteOption = Annotated[Path, typer.Option("--site", help="The site file.")]


@contextmanager
def explaining_errors() -> Iterator[None]:
    import sqlite3

    from wattlease.persistence.logdisk import LogDiskError

    try:
        yield
    except ValueError as error:
        fail(str(error))
    except (OSError, LogDiskError) as error:
        fail(str(error), Exit.FAILED)
    except sqlite3.OperationalError as error:
        fail(f"cannot use the database in the state folder: {error}", Exit.FAILED)


def load_cluster(path: Path) -> "Site":
    """A site's file or a fleet's. A fleet is a cluster with no servers."""
    from wattlease.config import fleet_file

    with explaining_errors():
        return fleet_file.load(path) or load_site(path)


def review_site(path: Path, site: "Site") -> None:
    """For the commands that put a site file into force, or say whether they would."""
    from wattlease.config.sitefile.review import review

    with explaining_errors():
        for warning in review(path, site):
            warn(f"warning: {warning}")


def load_site(path: Path) -> "Site":
    """Read the site file, and have each of its sections checked by the code that uses it."""
    from wattlease.adapters.dnp3 import settings as dnp3_settings
    from wattlease.adapters.dsx import settings as dsx_settings
    from wattlease.adapters.kubernetes.settings import kubernetes_settings
    from wattlease.adapters.openadr import settings as openadr_settings
    from wattlease.adapters.slurm.rules import slurm_settings
    from wattlease.config import sitefile
    from wattlease.devices import factory
    from wattlease.runner.settings import job_settings
    from wattlease.shards.scrub import StoreSettings

    checks: dict[str, sitefile.SectionCheck] = {
        "devices": factory.check,
        "dnp3": dnp3_settings.read,
        "dsx": dsx_settings.read,
        "jobs": lambda site: job_settings(site.sections),
        "kubernetes": kubernetes_settings,
        "openadr": openadr_settings.read,
        "slurm": slurm_settings,
        "store": lambda site: sitefile.section(site, "store", StoreSettings),
    }
    with explaining_errors():
        return sitefile.load(path, checks, lambda text: warn(f"warning: {text}"))
