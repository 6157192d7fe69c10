"""An expected failure is an assertion that fails. A set-up that fails is a failed test."""

from contextlib import contextmanager

import pytest


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def require(holds, problem):
    if not holds:
        raise RuntimeError(problem)


@contextmanager
def setting_up():
    """For helpers that assert."""
    try:
        yield
    except AssertionError as error:
        raise RuntimeError("the set-up failed") from error
