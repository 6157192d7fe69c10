# Letting a server go, with no cluster

Caps, freezes and patterns outlive every daemon, by design. An operator whose controllers are gone for good had no way back but to find each limit by hand.

## Which limits were there before

Lifting the cap to `peak_w` is not a restore: it leaves RAPL's turbo limit changed and a BMC's limit switched on. So the hardware's own settings are recorded before the first cap.
The danger is to record a cap of our own as "before", which would make a release leave the server at its lowest. That can happen in three ways:

| way | answer |
| --- | --- |
| the agent and the guard start together | the record is made by `link`, so the first wins, and each records before it caps |
| reading the limits fails, and the cap partly works | there is one try. After that they are unknown |
| an earlier release has already capped the server | only a state folder in which no daemon has run, or one that a release has marked, counts as untouched |

Unknown limits become `peak_w`, which any lease could have granted. The cap never waits for a record that cannot be made.

## How long a whole site needs

| option | why not |
| --- | --- |
| a fixed spread | wrong for a small site or a large one |
| from the site file | an enrolled server's lists only itself |
| a turn for each server | needs its place in the site, and a common start |
| a random wait, within a time that leases carry | chosen |

Dividing the site's rise by its ramp limit would put half of all seconds over the limit. The leader solves for a mean with four deviations to spare, which matters most on a small site.
A random wait is at least as even when the commands do not start together.

## Commitments

Each lease says whether the site has one, and the agent keeps that on disk. Doubt counts as yes: a leader that has not caught up, or one of an earlier release.
"Yes" is written by removing a file, so a full disk cannot leave an old "no" behind. It does not expire, since the server cannot know that an event was not extended.
