"""Commands that only ask a daemon to do their work, which no pause or cancel would then reach."""

from wattlease.model.jobs import JobSpec

WHY_REFUSED = (
    "a job may not start work through a daemon such as Docker's, where it could be neither paused "
    "nor stopped. Run a container with Apptainer or enroot, or as a Kubernetes pod"
)
CLIENTS = ("docker", "docker-compose", "nerdctl", "ctr", "podman-remote", "systemd-run")
ADDRESS_VARIABLES = ("DOCKER_HOST", "CONTAINER_HOST")


def hands_work_to_daemon(spec: JobSpec) -> bool:
    """As far as its description shows. The server catches a script that does the same."""
    program = spec.command[0].rpartition("/")[2] if spec.command else ""
    addresses = (spec.env.get(name, "") for name in ADDRESS_VARIABLES)
    return program in CLIENTS or any(x.startswith(("tcp:", "ssh:", "http")) for x in addresses)
