"""Warms up each simulated site once, and gives every test that asks for it an exact copy.

A site is full of closures, weak references and views of shared memory, so only a fork copies it
exactly. When a test makes a site, the process forks. The child runs the rest of the test and hands
back its reports. The parent abandons the test, and so keeps the site untouched for the next one.
journal/quick-checks.md has the measurements.
"""

import os
import pickle
import signal
import sys
import tempfile
import time
from contextlib import contextmanager
from functools import wraps

import pytest

KEPT = 32
"""Sites, of a few megabytes each."""


class WarmSites:
    def __init__(self):
        self._kept = {}
        """By the arguments that made it: a site's attributes, and the CPU time that they took."""
        self._handover = None
        """The file for a child's reports, while a test runs that may fork."""
        self._in_child = False
        self.saved_s = 0.0
        """The CPU time that the copies have saved."""

    def once(self, init):
        """Decorates the `__init__` that warms a site up."""

        @wraps(init)
        def from_a_copy(site, /, *given, **named):
            key = init, repr((given, sorted(named.items())))
            # The text of a class or a function does not say what it does.
            if self._handover is None or self._in_child or "<" in key[1]:
                init(site, *given, **named)
                return
            if key in self._kept:
                attributes, cost_s = self._kept.pop(key)
                self.saved_s += cost_s
            else:
                began_s = time.process_time()
                init(site, *given, **named)
                attributes, cost_s = vars(site).copy(), time.process_time() - began_s
            self._kept = dict([*self._kept.items(), (key, (attributes, cost_s))][-KEPT:])
            self._fork()
            vars(site).update(attributes)

        return from_a_copy

    def run(self, test):
        """The reports that `test()` returns, from the child if it forked."""
        with self._allowing_a_fork() as handover:
            reports = test()
            if self._in_child:
                pickle.dump(reports, handover)
                handover.flush()
                return None
            handover.seek(0)
            handed_over = handover.read()
        return pickle.loads(handed_over) if handed_over else reports

    @contextmanager
    def _allowing_a_fork(self):
        with tempfile.TemporaryFile() as self._handover:
            try:
                yield self._handover
            finally:
                if self._in_child:
                    os._exit(0)
                self._handover = None

    def _fork(self):
        """Returns only in the child."""
        sys.stdout.flush()
        sys.stderr.flush()
        child = os.fork()
        if not child:
            self._in_child = True
            return
        try:
            _, status = os.waitpid(child, 0)
        except BaseException:  # The test's time is up, or the user has interrupted it.
            os.kill(child, signal.SIGKILL)
            os.waitpid(child, 0)
            raise
        code = os.waitstatus_to_exitcode(status)
        # This ends the test here. It is reported only if the child has handed over nothing.
        pytest.fail(f"the test's process ended with status {code}", pytrace=False)


WARM_SITES = WarmSites()
