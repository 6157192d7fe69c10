import ssl

import httpx
import pytest

from tests.api.fakes import FakeCluster


@pytest.fixture(scope="module")
def _served(tmp_path_factory):
    cluster = FakeCluster(tmp_path_factory.mktemp("cluster"))
    yield cluster
    cluster.close()


@pytest.fixture
def cluster(_served):
    _served.reset()
    return _served


@pytest.fixture
def http(cluster):
    """Another library than our client's, with the operator's token."""
    with httpx.Client(
        base_url=f"https://{cluster.addresses[0]}",
        verify=ssl.create_default_context(cafile=cluster.ca_file),
        headers={"Authorization": f"Bearer {cluster.secrets['operator']}"},
        trust_env=False,
        timeout=60,
    ) as client:
        yield client
