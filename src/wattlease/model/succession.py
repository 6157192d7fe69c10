"""Whether a save may take the place of a job's last checkpoint."""

SAME_S = 1e-3
"""A program that works its progress out again after a restart may round it otherwise."""


def why_behind(progress_s: float, resumed: int, last: int, last_progress_s: float) -> str:
    """Nothing, unless a rank's save holds less work than checkpoint number `last`.

    A program that `resumed` from that very checkpoint is ahead of it, however it counts its work.
    """
    if resumed == last or progress_s >= last_progress_s - SAME_S:
        return ""
    return (
        f"the program is at {progress_s:g} s of work, and so behind its last checkpoint, "
        f"at {last_progress_s:g} s"
    )
