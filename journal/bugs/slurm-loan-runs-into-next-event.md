# Slurm jobs kept lent minutes, and ran into the next booking

**Found by.** An independent model tester of the connectors, on real Slurm 22.05.

**How it showed.** After an event of 10 s, jobs of 5 minutes had limits of 10, and a second booking drew 36 kW against 20.

**Cause.** A loan has up to 10 minutes to spare, which a job near its end keeps for its `--signal` warning. The schedule allowed for the
event's length and one minute.

**Fix.** Both now read `LOAN_SLACK_S`. On a Slurm site the schedule allows that much for each earlier event, and `LOAN_LEAD_S`. A loan is the sum of its events, where it used to span the gaps between them. Reports leave out loans for events to come,
which the schedule adds itself.

**Test.** `test_a_start_is_charged_with_all_that_an_earlier_event_may_lend_it`,
`test_bookings_are_lent_their_lengths_and_not_the_days_between`.

**Cost.** Each hold begins 11 minutes sooner for each event before it.

**Tried.** My first version failed the tester's script in two ways. Reports left out the whole early loan, so in the second between an event's
end and the settling, the leader granted the room of jobs that then kept five minutes. A report now gives the limit as it would be if the loan were taken back.
And once started jobs and their grants together filled every free server, a further start added nothing, and so was granted. A start is now
compared with the schedule in which each counts once: `test_grants_that_are_counted_twice_make_no_room_for_another`.
