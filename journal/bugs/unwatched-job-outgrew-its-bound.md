# A job that was never watched drew more than its bound, for as long as its cap stood

**Found by** a sweep: "a server's high was wrong" in one run in eight with a minute's ramp (700059, 381477106), and in the fleet's seed 9.

**Cause.** An agent learns what its job wants only under no cap at all. A slow ramp or a limit can leave a cap above the job's draw and under the peak,
and a stuck cap looks like one that stands. A job that drew 17% more than it declared then counted as declared for minutes, though every reading said otherwise.
Under a loose cap the scope's sum had the excess as a meter's error. Under a stuck cap nothing had it, since no error is learned there.

**Fix.** For a server whose agent has not watched its job, the leader keeps the last reading that passed the job's top by more than a meter can err (`servers/shown_draws.py`).
The job's swing is moved up to it. The reading must come from a job that has been at work for longer than a reading's age, so that it shows no checkpoint or slice.

**Not chosen.** The agent could note its peak under any cap. But it takes no samples while it retries a failed cap, and older agents would not do it.

**Cost.** Such a job now takes its true room under a limit. For some ten readings the excess is also still in its server's learned error. A new leader learns it afresh, in 2 s and up to a swing.

**Tests.** `test_a_job_that_its_agent_has_never_watched_counts_at_what_its_meter_shows`, and the stored plan 381477106.

**Left.** A job that sits at a cap within the meter's error of its declared draw shows nothing. In seed 700000 with a minute's ramp, such a job rose 7.7% over its bound when it was raised. The check allows 7.6%, and had counted it as watched.
