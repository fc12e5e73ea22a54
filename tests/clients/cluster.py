"""A local cluster under `farleaf up`, and programs that run against it."""

import os
import re
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any

import psutil
import redis

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = ROOT_DIRECTORY / os.environ.get("CARGO_TARGET_DIR", "target") / "debug"
EXECUTABLE = BUILD_DIRECTORY / "farleaf"
TIMEOUT_SECONDS = 120


def create_environment(**variables: str) -> dict[str, str]:
    """Return the environment without the caller's own Farleaf settings, plus `variables`."""
    inherited = {name: text for name, text in os.environ.items() if not name.startswith("FARLEAF_")}
    return inherited | variables


@dataclass(frozen=True)
class Cluster:
    memory_servers: str
    port: int
    password: str | None
    process_id: int

    def connect_client(self, **options: Any) -> redis.Redis:
        return redis.Redis("127.0.0.1", self.port, **{"password": self.password, **options})

    def run_program(self, *arguments: str | Path, stdin: str = "") -> str:
        """Run a program that must succeed, and return its standard output and standard error."""
        environment = create_environment(
            FARLEAF_MEMORY=self.memory_servers,
            FARLEAF_PORT=str(self.port),
            FARLEAF_PASSWORD=self.password or "",
        )
        process = subprocess.run(
            arguments,
            input=stdin,
            env=environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=TIMEOUT_SECONDS,
        )
        assert process.returncode == 0, process.stdout
        return process.stdout

    def create_redis_command(self, name: str) -> list[str]:
        credentials = ["-a", self.password] if self.password else []
        flags = ["--no-auth-warning"] if name == "redis-cli" else []
        return [name, "-h", "127.0.0.1", "-p", str(self.port), *credentials, *flags]

    def run_redis_tool(self, name: str, *arguments: str, stdin: str = "") -> str:
        return self.run_program(*self.create_redis_command(name), *arguments, stdin=stdin)

    @contextmanager
    def pause_memory_servers(self, count: int | None = None) -> Iterator[None]:
        """Pause the first `count` memory servers, or all."""
        children = psutil.Process(self.process_id).children()
        servers = [child for child in children if child.cmdline()[1] == "memory"][:count]
        assert servers
        for server in servers:
            server.suspend()
        try:
            yield
        finally:
            for server in servers:
                server.resume()


def find_resp_server() -> psutil.Process:
    """Return the process of the only running `start_resp_server`."""
    [server] = [child for child in psutil.Process().children() if "serve" in child.cmdline()]
    return server


@contextmanager
def pause_processes(*processes: psutil.Process) -> Iterator[None]:
    for process in processes:
        process.suspend()
    try:
        while any(process.status() != psutil.STATUS_STOPPED for process in processes):
            time.sleep(0.01)
        yield
    finally:
        for process in processes:
            process.resume()


@contextmanager
def start_cluster(password: str | None, executable: Path = EXECUTABLE) -> Iterator[Cluster]:
    with subprocess.Popen(
        [str(executable), "up", "--base-port", "0", "--capacity", "64MiB"],
        env=create_environment(FARLEAF_PASSWORD=password or ""),
        stdout=subprocess.PIPE,
        text=True,
    ) as process:
        try:
            assert process.stdout is not None
            output = ""
            for line in process.stdout:
                output += line
                if "is ready" in line:
                    break
            match = re.search(r"FARLEAF_MEMORY=(\S+).*redis-cli -p (\d+)", output, re.DOTALL)
            assert match, f"farleaf up printed no addresses: {output!r}"
            yield Cluster(match[1], int(match[2]), password, process.pid)
        finally:
            process.terminate()


@contextmanager
def start_resp_server(
    cluster: Cluster, *options: str, log: IO[str] | None = None, port: int = 0, **variables: str
) -> Iterator[int]:
    """Run another `farleaf serve` on the pool of `cluster`, and yield its port."""
    environment = create_environment(
        FARLEAF_MEMORY=cluster.memory_servers, FARLEAF_PASSWORD=cluster.password or "", **variables
    )
    command = [str(EXECUTABLE), "serve", f"--listen=127.0.0.1:{port}", "--threads=1", *options]
    with subprocess.Popen(
        command, env=environment, stdout=subprocess.PIPE, stderr=log, text=True
    ) as process:
        try:
            assert process.stdout is not None
            yield int(process.stdout.readline().rsplit(":", 1)[1])
        finally:
            process.terminate()
