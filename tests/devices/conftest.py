from contextlib import closing

import pytest

from tests.devices.fakes import FakeBmc


@pytest.fixture
def bmc(request):
    with closing(FakeBmc(getattr(request, "param", "Power"))) as fake:
        yield fake
