"""Text at a process's edges, whatever its locale."""

import io
import os
import sys


def use_utf8() -> None:
    """Call this first in a command, which it may start again.

    Arguments, the environment and file names are decoded as the interpreter starts. In an ASCII
    locale Python turns to UTF-8 by itself, unless the environment forbids that.
    """
    if sys.getfilesystemencoding() == "ascii":
        # The option is for this process even if it is isolated; the variable, for its children.
        command = [sys.executable, "-X", "utf8", *sys.orig_argv[1:]]
        os.execve(sys.executable, command, os.environ | {"PYTHONUTF8": "1"})
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")
