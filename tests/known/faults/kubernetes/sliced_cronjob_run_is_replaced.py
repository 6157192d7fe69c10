"""A CronJob with `concurrencyPolicy: Replace` has a deadline that nobody lends time against: its
next run.

Each run needs 40 s of its minute. In slices it is not done when the next is due, and Kubernetes
deletes it. The control has no event.
"""

import time

import rig
from rig import say


def story():
    with rig.site(kubelets=True) as it:
        for node in it.nodes[:2]:
            rig.create(rig.pod(f"base-{node}", rig.pod_spec("sleep 9999", nodeName=node)))
        mounts, volumes = rig.event_story.mounting(it.folder)
        script = f"cd {it.folder}; touch $(hostname).began; {rig.event_story.work(40)}; touch $(hostname).done"
        template = {"spec": rig.job("cron", rig.pod_spec(script, mounts, **volumes))["spec"]}
        spec = {"schedule": "* * * * *", "concurrencyPolicy": "Replace", "jobTemplate": template}
        rig.create(
            {
                "apiVersion": "batch/v1",
                "kind": "CronJob",
                "metadata": {"name": "cron"},
                "spec": spec,
            }
        )
        rig.fill_beside_kubelets(it)

        def young():
            return [x for x in it.folder.glob("*.began") if time.time() - x.stat().st_mtime < 15]

        [run] = rig.need(65, young, "no run began")
        if not rig.CONTROL and it.event(0.018, 65).result != "accepted":
            return False
        time.sleep(max(run.stat().st_mtime + 68 - time.time(), 0))
        done, there = run.with_suffix(".done").exists(), bool(it.pods(run.stem))
        it.adapter_said("only_capped", "cannot_lend")
        say(f"{run.stem}: finished={done}, its pod still exists={there}")
        return not (done or there)


rig.main(story, kubelets=True)
