# One lost store sank a parking event

**Found by.** an independent model tester of checkpoints

**How it showed.** With three stores on two machines, an event that counted on parking was accepted. The lone store died, no job could be
parked, and power was four times the target.

**Cause.** Copies had come to need two machines, but the room was still worked out with the roomiest store lost. A full store also counted
as the lost one, though a full store is no fault.

**Fix.** The room is the least over the loss of each live store. A checkpoint that is declared empty needs some room too.

**Test.** `test_room_on_one_machine_is_no_room_for_two_copies` in `tests/control/copies/test_faults.py`, which had asserted the wrong room,
and the full store in `test_manager.py`.

**Cost.** A site whose stores are on two machines, one of them with a single store, is offered no parking, and its status warns of too
little room.
