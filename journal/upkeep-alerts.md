# Alerts for what fails quietly

## A dead site among several

A dead controller's series vanish, and `absent()` is false while any other site reports.

| option | trouble |
| --- | --- |
| have the operator label each target with its site | the default would still be silent |
| sites seen in the last week, less those seen now | reads 120,000 samples for each controller every time, and falls silent after a week, or complains for a week of a site that was retired |
| a recording rule that remembers each target's site while it is still scraped (chosen) | knows nothing of a site that was dead before Prometheus started, so a second rule watches `up` |

No test had ever evaluated the rules. They now run under `promtool`. Writing those tests showed that a second
contract with the same deadline would have made the offer's rule an error, so a contract can now name its site.

## Certificates

Controllers cannot renew their own: the authority's key is kept offline on purpose. So the end is shown in status and
as a metric, and each controller's certificate ends 16 days before the one listed before it. Clients pass over
a controller that they cannot trust, so ignoring every warning first costs one controller, which raises
an alert of its own, and not the whole API.

## A site file that is not in force

Warning whenever the file differs from the log would fire after every `site apply`, until each controller was restarted.
A controller warns only if the inventory in force is older than its own start: then somebody gave it this file, and
may believe that it counts. A file that is edited with no restart is still not noticed.

## What a read token sees

Hiding the arguments that repeat a value of `env` missed a secret inside a URL. Hiding every argument that
contains one would miss it once encoded, and any secret that was never in `env`. So no argument is shown.
