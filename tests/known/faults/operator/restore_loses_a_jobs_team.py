"""A job that a restore adopts loses its team, and so its weight in events. Repeating its submission
is then a conflict.

`control` takes the backup after the submission.
"""

from rig import (
    CONTROL,
    Plant,
    note,
    verdict,
)

with Plant(2) as s:
    s.must("team", "set", "ml", "--weight", "50")
    body = {"id": "j", "team": "ml", "spec": {"workload": "w", "command": s.counter()}}
    if not CONTROL:
        s.backup()
    s.post("/jobs", **body)
    s.going("j")
    if CONTROL:
        s.backup()
    s.refound()
    s.roll_called()
    job = s.job("j")
    note("the same submission again:", s.call("POST", "/jobs", body)[0])
    verdict(
        job["team"] != "ml",
        f"the job of team 'ml' is in team {job['team']!r}, submitted by {job['submitted_by']!r}",
    )
