# Three defaults that surprised a first user

## `gpus` left out

A server with four GPUs and a type with only `rapl = "cap"` reported 800 W and drew 3,400.

- To make `gpus` a required key would not catch a CPU server that is later given cards.
- To ask NVML misses the likeliest case, since whoever forgot the key has not installed its library either. It also misses AMD.
- To cap whatever is found would use a `min_cap_w` and `peak_w` that were measured without the cards.

So such a type looks on the PCI bus, and asks NVML only if the bus shows none. Any GPU fails its caps and readings, as a wrong count does. `uncapped_gpus` is for a display card.
It is a key of its own because a generated site file says `gpus = 0` as easily as it leaves the key out.

## `shadow` left out

The first guard caps its server at once, before any controller exists.

| option | why not |
| --- | --- |
| `shadow = true` by default | A server with no state goes by its site file until its first lease. On every site that is under control today, a diskless or reinstalled server would boot with no cap, while promises count on one |
| a guard that has never had a lease does not cap | the same: it cannot tell a first start from a lost disk |
| `init` refuses a file that does not say | It breaks every script that makes a cluster by the last release's manual, the testers' own among them |
| **the example file says `shadow = true`, and `init`, `check` and `site apply` warn** | chosen. A guard whose file says nothing still caps at once |

## A safe cap near idle

From Blackwell on, the lowest limit is about the idle draw, so the default safe cap would all but stop a job at each lapse. Under a fifth of the range, the file must state it.
The rule is not among the site's rules, which every daemon applies as it starts: a guard that refused its old file after an upgrade would leave its server with no cap at all.
Only the three commands that put a file into force ask it.
