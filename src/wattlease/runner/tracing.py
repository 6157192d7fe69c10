"""Learning how another process's child ends. A wrapper script often hides that.

A tracer hears of an exit before the parent does. Nothing else is asked of the traced process, and
every signal is handed on to it.
"""

import ctypes
import os
import signal

_CONTINUE, _SEIZE, _LISTEN = 7, 0x4206, 0x4208
_GROUP_STOP = 128
_LIBC = ctypes.CDLL(None, use_errno=True)


def trace(pid: int) -> None:
    """Where that is not allowed, its end stays its parent's to know."""
    _request(_SEIZE, pid, 0)


def let_go_on(pid: int, status: int) -> None:
    """A traced process halts at each signal. One that a pause has stopped stays stopped."""
    number = os.WSTOPSIG(status)
    if status >> 16 != _GROUP_STOP:
        _request(_CONTINUE, pid, number)
    else:
        _request(_CONTINUE if number == signal.SIGTRAP else _LISTEN, pid, 0)


def _request(request: int, pid: int, data: int) -> None:
    _LIBC.ptrace(*map(ctypes.c_long, (request, pid, 0, data)))
