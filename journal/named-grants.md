# A grant can name its servers

A scheduler's adapter could ask the leader only about a new job of some size, which the leader placed where it would cost most.
Two bugs showed that this is the wrong question where the servers are known. [A harmless raise](bugs/reserve-undid-a-harmless-raise.md) was refused,
and [a start that put a gang at full speed](bugs/full-speed-spread-past-its-grant.md) was granted.

The options were weighed by reading the code. Only the last was built.

| option | what is wrong with it |
| --- | --- |
| Let every raise of a sliceable job stand | A booking may need the job to be gone, and slices leave it about a quarter of its draw. |
| Ask for the raise as a sliceable job that does not share | On a full site the leader finds no free server for it, adds nothing, and grants everything. |
| Ask for the spread by its number of servers | The leader may pick servers that are at full speed already. It is what the adapter falls back on while format 5 is in use. |
| Name the servers, and say whether anything starts | It needs format 6. |

A request that format 5 cannot hold is answered `unavailable`. So the adapter reads the format from status and does not try it, and raises are judged after status has been read.
A raise starts nothing, so it takes no room under the ramp, and is not refused for want of any.
