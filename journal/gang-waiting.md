# Waiting ranks leave the program's collectives

A frozen DDP rank kills its peers: with a 5 s gloo timeout, the other rank exits with "Timed out"
(`test_ddp_dies_if_a_rank_is_frozen_instead`). So such gangs pause between steps. The question was how
they wait, given that each agent hears of a pause, a resume or a checkpoint at its own time, or never.

| option | what goes wrong |
| --- | --- |
| each rank sleeps until its own agent resumes it | resumes come out of the ramp budget one by one, so the first rank enters a collective and times out |
| all ranks poll with the program's all-reduce | it survives uneven resumes, but not a partition, which is just when a server pauses by itself. A rank that is slow to write its checkpoint times the others out too |
| poll over TCP of our own, with no timeout | chosen |

The first two were ruled out by this reasoning, and not built. The program's all-reduce is still used
for the one question at each step, because our own star through rank 0 is slow when large: 25 ms a round for 512
processes on 4 busy cores, against 0.04 ms for two.

One rank's order binds the whole gang: every rank writes checkpoint N at the same step, asked or not.
A rank whose agent hears late finds its files waiting. A late order to *hold* is ignored once the gang
has moved on, or an abandoned move would stop the job at a step that has no checkpoint.

The exit mode uses the same meeting. Without it, a rank that was never told would see its program exit
with its peers', and take that for the end of the job.

## LAMMPS, bit for bit

A restart file can change the order in which atoms are summed, and a melt is chaotic. So the example
reloads its restart file at every leg, stopped or not. It reduces `is_file(stop)` over all ranks, since
each evaluates it at its own moment. Both were precautions: the plain forms were not tried.
