import pytest

from tests.adapters.slurm.fakes import World
from tests.runner.conftest import yard  # noqa: F401


@pytest.fixture
def world() -> World:
    return World(default={"pause": "freeze"})
