from tests.jobs.conftest import yard  # noqa: F401
