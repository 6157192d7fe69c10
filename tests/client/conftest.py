from tests.api.conftest import cluster, http  # noqa: F401
