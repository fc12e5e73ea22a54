"""Prometheus evaluates the alert rules and the queries of the dashboard on a running pool."""

import json
import re
import subprocess
import urllib.parse
import urllib.request
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil
import pytest
import redis
import yaml
from deployment import (
    DEPLOY_DIRECTORY,
    Deployment,
    read_systemd_commands,
    start_deployment,
    wait_until,
)

RULES_PATH = DEPLOY_DIRECTORY / "prometheus" / "alerts.yml"
RULES = yaml.safe_load(RULES_PATH.read_text())["groups"][0]["rules"]


@dataclass(frozen=True)
class Monitor:
    deployment: Deployment
    process: psutil.Process

    def query_series(self, expression: str) -> list[dict[str, Any]]:
        """Return the result of `expression`, or nothing while Prometheus starts."""
        ports = [it.laddr.port for it in self.process.net_connections() if it.status == "LISTEN"]
        query = urllib.parse.urlencode({"query": expression})
        for port in ports:
            url = f"http://127.0.0.1:{port}/api/v1/query?{query}"
            with suppress(OSError), urllib.request.urlopen(url) as response:
                return list(json.load(response)["data"]["result"])
        return []

    def wait_for_result(self, expression: str) -> None:
        wait_until(lambda: self.query_series(expression))

    def wait_for_alert(self, name: str) -> None:
        self.wait_for_result(f'ALERTS{{alertname="{name}"}}')


@pytest.fixture
def monitor(tmp_path: Path) -> Iterator[Monitor]:
    with start_deployment(read_systemd_commands(), tmp_path) as deployment:
        servers = [*deployment.memory_servers, deployment.compute_server]
        targets = [server.metrics_address for server in servers]
        configuration = {
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": [str(RULES_PATH)],
            "scrape_configs": [{"job_name": "farleaf", "static_configs": [{"targets": targets}]}],
        }
        (tmp_path / "prometheus.yml").write_text(yaml.safe_dump(configuration))
        options = ["--config.file=prometheus.yml", "--storage.tsdb.path=series"]
        options += ["--web.listen-address=127.0.0.1:0", "--log.level=error"]
        with subprocess.Popen(["prometheus", *options], cwd=tmp_path) as process:
            try:
                deployment.connect_client().set("key", "value")
                yield Monitor(deployment, psutil.Process(process.pid))
            finally:
                process.kill()


def test_every_query_of_the_dashboard_and_every_metric_of_the_rules_has_data(
    monitor: Monitor,
) -> None:
    panels = json.loads((DEPLOY_DIRECTORY / "grafana" / "dashboard.json").read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel.get("targets", [])]
    names = {name for rule in RULES for name in re.findall(r"farleaf_\w+", rule["expr"])}
    assert queries
    assert names
    for expression in [*queries, *names]:
        monitor.wait_for_result(expression.replace("$__rate_interval", "1m"))


def test_failures_raise_their_alerts(monitor: Monitor) -> None:
    first_server, *other_servers = monitor.deployment.memory_servers
    # The host of the test may really be slow.
    monitor.wait_for_result('farleaf_pool_up == 1 unless on () ALERTS{alertname!~".*Slow"}')
    first_server.process.kill()
    monitor.wait_for_alert("FarleafMemoryServerNotUp")

    for server in other_servers:
        server.process.kill()
    with pytest.raises(redis.RedisError):
        monitor.deployment.connect_client().get("key")
    for name in ["FarleafPoolUnreachable", "FarleafComputeServerNotReady", "FarleafOperationsFail"]:
        monitor.wait_for_alert(name)

    monitor.deployment.compute_server.process.kill()
    monitor.wait_for_alert("FarleafNoComputeServer")
