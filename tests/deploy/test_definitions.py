"""The Dockerfile, the manifests and the units are valid, and their command lines run a pool."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from deployment import (
    DEPLOY_DIRECTORY,
    MANIFEST_PATHS,
    CommandLines,
    load_manifests,
    read_kubernetes_commands,
    read_systemd_commands,
    start_deployment,
)

from cluster import EXECUTABLE

TOOL_DIRECTORY = Path(sys.executable).parent


def test_the_dockerfile_passes_its_linter() -> None:
    subprocess.run([TOOL_DIRECTORY / "hadolint", DEPLOY_DIRECTORY / "Dockerfile"], check=True)


def test_the_manifests_match_the_schemas_of_kubernetes() -> None:
    options = ["--strict", "--kubernetes-version=1.35"]
    subprocess.run([TOOL_DIRECTORY / "kubernetes-validate", *options, *MANIFEST_PATHS], check=True)


def test_the_address_list_names_every_pod_of_the_stateful_set() -> None:
    manifests = {item["kind"]: item for item in load_manifests()}
    name, spec = manifests["StatefulSet"]["metadata"]["name"], manifests["StatefulSet"]["spec"]
    expected = [f"{name}-{index}.{spec['serviceName']}:7400" for index in range(spec["replicas"])]
    assert manifests["ConfigMap"]["data"]["FARLEAF_MEMORY"].split(",") == expected


@pytest.mark.parametrize("name", ["farleaf-memory.service", "farleaf-serve.service"])
def test_systemd_accepts_the_unit(name: str, tmp_path: Path) -> None:
    unit = Path(shutil.copy(DEPLOY_DIRECTORY / "systemd" / name, tmp_path))
    unit.write_text(unit.read_text().replace("/usr/local/bin/farleaf", str(EXECUTABLE)))
    process = subprocess.run(["systemd-analyze", "verify", unit], capture_output=True, text=True)
    # An unknown key is only a warning.
    assert process.returncode == 0, process.stderr
    assert name not in process.stderr


@pytest.mark.parametrize(
    "commands", [read_kubernetes_commands(), read_systemd_commands()], ids=["kubernetes", "systemd"]
)
def test_the_command_lines_run_a_pool(commands: CommandLines, tmp_path: Path) -> None:
    with start_deployment(commands, tmp_path) as deployment:
        client = deployment.connect_client()
        client.set("key", "value")
        assert client.get("key") == b"value"
