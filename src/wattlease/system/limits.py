"""What the kernel allows this process."""

import resource


def raise_file_limit() -> None:
    """A shell's soft limit is often 1,024 open files, and each connection takes one."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
