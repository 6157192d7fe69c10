# A first checkpoint took the room that promised parking needed

**Found by** a model tester, with no fault. An event that needed four jobs parked was accepted, another job then filled the stores, and the site drew 6.0 kW against 3.5.

**Cause.** Admission counted on the free room, and nothing kept it free.

**Fix.** A first checkpoint, or a move that would make one, may take only room that no promise counts on. Later ones replace an earlier copy.
To set room aside at admission was the other choice. It would not cover jobs that start afterwards.

**Cost.** On nearly full stores, such a job has no checkpoint until the event is over. Status warns of stores that are so full.

**Left.** A checkpoint that outgrows its last, or its declared size, is not held back.

**Test.** `tests/control/copies/test_room.py::test_a_first_checkpoint_does_not_take_the_room_that_promised_parking_needs`.
