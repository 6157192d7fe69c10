# A job was stopped for a move whose new servers had gone

**Found by.** The simulator.

**How it showed.** A job left for a hall that had filled up since, and never ran again.

**Cause.** Room was checked as the move began, and a save can take minutes.

**Fix.** It is checked twice a second until the job stops. If the job could neither come back nor go elsewhere, the move is called off.

**Test.** `test_a_drain_is_called_off_when_the_only_spare_server_is_lost_during_the_save` in `tests/control/jobs/test_troubled_saves.py`.

**Cost.** A save that may be of no use. Servers that are lost after the stop still leave the job waiting, first in the queue, as a crash
does.
