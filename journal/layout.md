# Packages, names, and a leader with no shared object

**Problem.** In 0.1.0 (`53c26d2`) the functions were small, but nothing showed how they fitted together.

- `control/` was 40 flat modules, and the import contract saw it as one layer. `runtime/` held sockets, keys, the site file, disks
  and job processes in 60 files.
- The leader's parts shared one object, `Office`, with 14 fields. The source said `office.` 296 times, so a part's signature told
  nothing of what it read or wrote.
- The test rig was inside the product, and its fault gate ran through links, datagrams and checkpoint transfers.
- The names were private (`Desk`, `Picture`, `Roster`, `Remit`), and 56 class names were defined twice or more.

The work on [one schedule](one-schedule.md) and on the adapters came first, and made it worse: by `387cdc8` there were 380 uses of `Office`
and 72 such names.

## What was done

| commit | change | why |
| --- | --- | --- |
| `d2dca53` | `control` gets sub-packages, and `runtime` and `api` are split by job. The rig becomes `wattlease_lab` | A folder alone is a convention, so import contracts order the packages. They are exhaustive: a new package fails `make lint` until it is given a layer |
| `76b9aed` | The field's names (`RequestHandler`, `FleetSnapshot`, `PreVote`), and the 72 repeated names go to 0 | A newcomer can guess a name and search for it. Tags and field names in stored data, messages and the API are unchanged |
| `2d38a3b` | The fault gate leaves the daemons | See [one-driver](one-driver.md) |
| `80b9eaf` | `Office` goes. Each part takes what it uses as constructor arguments | A dependency is now in a signature, and a package cannot reach one in a higher layer |

The first two move and rename, and change no behaviour.

**The price of the last** is `Leader.__init__`, which grew from 65 lines to 149. It is one long list, but it is the one place that shows which
part depends on which.

**The product imports none of the rig.** The rig adds `demo`, `up`, `drill`, `simulate` and `spread` through an entry point, so they still come
with the one install. An existing install has to be made again to register it. The exception is `wattlease.drill`: 0.1.0's manual tells users to
import from it, so it stays as 27 lines of re-exports, and the contract names it as the rig's only importer.

| a path in earlier entries | is now |
| --- | --- |
| `sim/`, `plant/`, `drill/` | in `wattlease_lab`: `backends/`, `plant/`, `checks/`, `driver/`, `faults/`, `scenario/` |
| `runtime/` | `daemons/`, `transport/`, `security/`, `config/`, `system/`, `persistence/`, `shards/`, `runner/` |
| `tests/sim`, `tests/plant`, `tests/drill`, `tests/spread` | under `tests/lab` |
| `tests/control/NAME` | there, or in one of its sub-folders |

## Size

Lines of Python, blank ones and comments included. Before the split, the rig is counted as `sim`, `plant` and `drill`. That leaves its seven command
modules and two store tools in the product's column.

| commit | product | of which `control` | rig | tests |
| --- | --- | --- | --- | --- |
| `53c26d2`, 0.1.0 | 24,970 | 5,596 | 9,505 | 14,780 |
| `387cdc8`, just before the move | 32,261 | 8,940 | 10,999 | 20,797 |
| `76b9aed`, after the move and the names | 31,682 | 9,109 | 12,026 | 20,915 |
| `a6df506`, 0.2.0 | 35,351 | 10,553 | 12,742 | 23,691 |

The move and the names added 448 lines to the source. The rest of the growth is other work: the schedule, request lanes, verdicts and the adapters
before it, and encryption, formats, the live inventory and enrolment after it.

By `a6df506` nine class names were repeated again, so a test now keeps them unique.
