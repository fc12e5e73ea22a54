"""Runs the command lines of the files in `deploy` on loopback."""

import re
import shlex
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import redis
import yaml

from cluster import EXECUTABLE, ROOT_DIRECTORY, TIMEOUT_SECONDS, create_environment

DEPLOY_DIRECTORY = ROOT_DIRECTORY / "deploy"
MANIFEST_PATHS = sorted(DEPLOY_DIRECTORY.glob("kubernetes/**/*.yaml"))
PASSWORD = "test-password"
ZONES = ["a", "b", "c"] * 2

# The arguments of each subcommand.
CommandLines = dict[str, list[str]]


def load_manifests() -> list[dict[str, Any]]:
    return [item for path in MANIFEST_PATHS for item in yaml.safe_load_all(path.read_text())]


def read_kubernetes_commands() -> CommandLines:
    specs = [item.get("spec", {}) for item in load_manifests()]
    containers = [spec["template"]["spec"]["containers"][0] for spec in specs if "template" in spec]
    return {container["args"][0]: container["args"] for container in containers}


def read_systemd_commands() -> CommandLines:
    commands = {"init": ["init", "--token-file", "/etc/farleaf/token"]}
    for path in DEPLOY_DIRECTORY.glob("systemd/*.service"):
        match = re.search(r"^ExecStart=\S+ (.*)", path.read_text().replace("\\\n", ""), re.M)
        assert match, path
        arguments = shlex.split(match[1])
        commands[arguments[0]] = arguments
    return commands


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"no success within {TIMEOUT_SECONDS} s"
        time.sleep(0.1)


@dataclass(frozen=True)
class Server:
    process: subprocess.Popen[str]
    address: str
    metrics_address: str


@dataclass(frozen=True)
class Deployment:
    memory_servers: list[Server]
    compute_server: Server

    def connect_client(self) -> redis.Redis:
        return redis.Redis.from_url(f"redis://:{PASSWORD}@{self.compute_server.address}")


def adapt_command(command: list[str], directory: Path, zone: str, members: str) -> list[str]:
    """Replace the addresses, paths, sizes and variables of a command line with local ones."""
    replacements = {
        r"0\.0\.0\.0:\d+": "127.0.0.1:0",
        r"%S|\$\{CREDENTIALS_DIRECTORY\}|/etc/farleaf|/var/lib/farleaf": str(directory),
        r"\d+GiB|\$\{CAPACITY\}": "64MiB",
        r"\$[({]ZONE[)}]": zone,
        r"\$\{FARLEAF_MEMORY\}": members,
    }
    for pattern, replacement in replacements.items():
        command = [re.sub(pattern, replacement, argument) for argument in command]
    return [str(EXECUTABLE), *command]


@contextmanager
def start_deployment(commands: CommandLines, directory: Path) -> Iterator[Deployment]:
    (directory / "token").write_text("a token that only this test uses\n")
    (directory / "password").write_text(f"{PASSWORD}\n")
    with ExitStack() as stack:

        def start_process(name: str, zone: str = "", members: str = "") -> subprocess.Popen[str]:
            process = subprocess.Popen(
                adapt_command(commands[name], directory, zone, members),
                env=create_environment(FARLEAF_MEMORY=members),
                stdout=subprocess.PIPE,
                text=True,
            )
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        def read_addresses(process: subprocess.Popen[str]) -> Server:
            assert process.stdout is not None
            address, metrics_address = (process.stdout.readline().split()[-1] for _ in range(2))
            return Server(process, address, metrics_address)

        memory_servers = [read_addresses(start_process("memory", zone)) for zone in ZONES]
        members = ",".join(server.address for server in memory_servers)
        assert start_process("init", members=members).wait(TIMEOUT_SECONDS) == 0
        yield Deployment(memory_servers, read_addresses(start_process("serve", members=members)))
