# BMCs that differ, and a doctor that only read

The first Redfish driver took the first resource that showed a limit, sent its ETag, and believed the status code. `doctor` only read. Against a fake BMC whose tag covers its fans' speeds, as OpenBMC's does, every cap got 412 while `doctor` passed the server.

## If-Match

A cap is an absolute value, so there is no lost update to guard against.

| option | why not |
| --- | --- |
| read again and retry | the tag moves faster than a request takes |
| always `*` | older OpenBMC compares it with the tag like any other value, and answers 412 |
| never send one | Redfish lets a service answer 428 |
| the tag, then each other way; remember what worked | chosen: a process pays for the search once |

## Controls

The schema suggests `ControlMode = "Automatic"` and units of `W`. Lenovo's XCC2 and XCC3 manuals answer 400 to any mode but `Manual`, and write the unit as `Watt`. XCC3's control lists no sensor. Cray's own test data has no unit at all, gives the range as `SettingRangeMin` and `SettingRangeMax`, and puts the accelerators' controls beside the node's. So a control is chosen by its type and physical context alone, and readings are looked for apart from limits.

In the schema `Manual` means that nothing is regulated. It is therefore tried only after a 400 or 409, never after a busy BMC's 503.

## What doctor writes

| option | why not |
| --- | --- |
| nothing | a missing licence, a read-only account and a BIOS lock all read as healthy |
| the present value | passes a BMC that answers 200 and ignores the change |
| always the lowest cap | run on a whole site at once, it would make the site's power dip and jump back |
| 5% under the present limit | chosen; the lowest cap only where no range says whether it is allowed |

If an agent lowers the cap between doctor's read and its restore, the restore undoes that until the agent's next check of the meter. So the manual says to run it outside events.

## RAPL's dies

Intel's dies have a counter each, and on older kernels each of AMD's repeats its socket's. The zones' names are the same in both cases. Equal power would be a poor test, since two dies under one job draw the same. The counters are compared instead: read one, the other, and the first again, and a single counter gives three values in order, wraps included.
