import pytest

from tests.jobs.conftest import yard  # noqa: F401
from tests.slurm.fakes import World


@pytest.fixture
def world() -> World:
    return World(default={"pause": "freeze"})
