"""Where the API server is and how to log in to it: from a kubeconfig, or from inside a pod."""

import json
import os
import ssl
import subprocess
from base64 import b64decode
from pathlib import Path
from typing import Any, NamedTuple

import yaml

from wattlease.model.ports import SchedulerError

POD_ACCOUNT = Path("/var/run/secrets/kubernetes.io/serviceaccount")
PLUGIN_S = 20.0


class Login(NamedTuple):
    server: str
    context: ssl.SSLContext
    token: str


def log_in(kubeconfig: Path | None) -> Login:
    """With no file, as the pod's own service account. Tokens and certificates rotate, so repeat."""
    try:
        if kubeconfig is None:
            return _from_inside_a_pod()
        return _from_file(kubeconfig)
    except (OSError, ValueError, yaml.YAMLError, subprocess.SubprocessError) as error:
        raise SchedulerError(f"cannot log in with {kubeconfig or POD_ACCOUNT}: {error}") from None
    except (LookupError, TypeError, AttributeError) as error:
        raise SchedulerError(f"{kubeconfig} is not a whole kubeconfig: {error!r}") from None


def _from_inside_a_pod() -> Login:
    if not (host := os.environ.get("KUBERNETES_SERVICE_HOST")):
        raise SchedulerError("this is not a pod, so give --kubeconfig or set KUBECONFIG")
    host = f"[{host}]" if ":" in host else host
    server = f"https://{host}:{os.environ.get('KUBERNETES_SERVICE_PORT', 443)}"
    context = ssl.create_default_context(cafile=POD_ACCOUNT / "ca.crt")
    return Login(server, context, (POD_ACCOUNT / "token").read_text("ascii").strip())


def _from_file(path: Path) -> Login:
    config = yaml.safe_load(path.read_bytes())

    def named(kind: str, name: str) -> Any:
        return {each["name"]: each[kind] for each in config[f"{kind}s"]}[name]

    def content(table: dict[str, str], key: str) -> bytes:
        if file := table.get(key):
            return (path.parent / file).read_bytes()
        return b64decode(table.get(f"{key}-data", ""))

    chosen = named("context", config["current-context"])
    cluster, user = named("cluster", chosen["cluster"]), named("user", chosen["user"])
    if not cluster["server"].startswith("https://"):
        raise ValueError("its server must begin with https://")
    authority = content(cluster, "certificate-authority").decode() or None
    context = ssl.create_default_context(cadata=authority)
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT  # Many clusters' own authorities fail it.
    token = user.get("token") or content(user, "tokenFile").decode().strip()
    keys = content(user, "client-certificate"), content(user, "client-key")
    if user.get("exec"):
        issued = _run_plugin(user["exec"])
        token = issued.get("token", "")
        keys = (
            issued.get("clientCertificateData", "").encode(),
            issued.get("clientKeyData", "").encode(),
        )
    if all(keys):
        _load_keys(context, b"\n".join(keys))
    return Login(cluster["server"], context, token)


def _run_plugin(plugin: dict[str, Any]) -> Any:
    """Managed clusters hand out short-lived credentials through such a program."""
    asked = {"apiVersion": plugin["apiVersion"], "kind": "ExecCredential", "spec": {}}
    variables = {each["name"]: each["value"] for each in plugin.get("env") or ()}
    variables["KUBERNETES_EXEC_INFO"] = json.dumps(asked)
    command = [plugin["command"], *(plugin.get("args") or ())]
    environment, quiet = os.environ | variables, subprocess.DEVNULL
    output = subprocess.check_output(command, env=environment, stdin=quiet, timeout=PLUGIN_S)
    return json.loads(output)["status"]


def _load_keys(context: ssl.SSLContext, pem: bytes) -> None:
    """`ssl` reads keys only from a file, so they are put in one that is never on a disk."""
    with open(os.memfd_create("keys"), "wb", buffering=0) as file:
        file.write(pem)
        context.load_cert_chain(f"/proc/self/fd/{file.fileno()}")
