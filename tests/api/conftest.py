import ssl
from contextlib import closing

import httpx
import pytest

from tests.api.fakes import FakeCluster


@pytest.fixture
def cluster(tmp_path_factory):
    """One for each test, since a request that a client gave up can still arrive later."""
    with closing(FakeCluster(tmp_path_factory.mktemp("cluster"))) as served:
        yield served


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
