from tests.api.conftest import _served, cluster, http  # noqa: F401
