"""A job that would only ask a daemon for a container is refused as it is submitted."""

from tests.control.live import LiveSite
from wattlease.model import api
from wattlease.model.engines import WHY_REFUSED
from wattlease.model.jobs import JobSpec


def test_a_daemons_client_is_refused_with_the_reason_and_a_daemonless_container_is_not():
    live = LiveSite(6)
    for spec in (
        JobSpec("work", ("/usr/bin/docker", "run", "trainer")),
        JobSpec("work", ("./train.sh",), env={"DOCKER_HOST": "tcp://127.0.0.1:2375"}),
    ):
        refusal = live.ask(api.SubmitJob("boxed", spec))
        assert (refusal.code, refusal.message) == ("invalid", WHY_REFUSED)
    spec = JobSpec("work", ("apptainer", "run", "docker://trainer"))
    assert live.ask(api.SubmitJob("boxed", spec)).id == "boxed"
