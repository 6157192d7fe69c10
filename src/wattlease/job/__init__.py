"""What a program calls to be paused between steps, checkpointed and moved.

    job = Job()
    if job.restore_folder:
        load(job.restore_folder)
    while step < steps:
        job.safe_point(save)
        ...

It needs only the standard library. Outside wattlease every call does nothing.
"""

from wattlease.job.program import Job

__all__ = ["Job"]
