"""Runs a cluster behind nginx and HAProxy, and under Prometheus, with the files of deploy/. Run by bin/test-deploy."""

import asyncio
import collections
import contextlib
import itertools
import json
import os
import random
import signal
import socket
import subprocess
import tempfile
import time
import unittest
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import aiohttp

from skyline_client import SkylineClient
from skyline_client.messages import Query, Update

DEPLOY = Path(__file__).resolve().parent.parent
SKYLINE = str(DEPLOY.parent / "bin/skyline")
QUERY: Query = {"pickup": {"lat": 41.88, "lon": -87.63}, "threshold": 0.3}
TIMEOUT_SECONDS = 180
SHORT_TIMEOUT = "location = /v1/changes { proxy_read_timeout 100ms; proxy_pass http://skyline; }"
# Neither local clusters nor the kernel assign these, so none is taken before its server starts.
CANDIDATE_PORTS = iter(range(random.randrange(8400, 8900), 9000))

# Under nohup, the nodes would inherit an ignored SIGHUP, for which a JVM installs no handler.
signal.signal(signal.SIGHUP, signal.SIG_DFL)


def find_free_port() -> int:
    for port in CANDIDATE_PORTS:
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            return port
    raise RuntimeError("no port below 9000 is free")


def fetch_text(url: str | urllib.request.Request) -> str:
    """Returns empty text for any failure."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=10) as response:
            return str(response.read().decode())
    except OSError:
        return ""


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} did not happen within {TIMEOUT_SECONDS} s")
        time.sleep(0.05)


def run_skyline(*arguments: object) -> str:
    return subprocess.run([SKYLINE, *map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True).stdout


def create_update(truck_id: str, price: float) -> Update:
    fields = {"price_per_mile": price, "rating": 4, "hours_left": 8, "fixes": [QUERY["pickup"]] * 4}
    return Update(truck_id=truck_id, **fields)  # type: ignore[typeddict-item]


class OperationsTest(unittest.TestCase):
    directory: Path
    node_urls: list[str]
    nodes: dict[int, subprocess.Popen[bytes]]
    processes: contextlib.ExitStack

    @classmethod
    def setUpClass(cls) -> None:
        cls.directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="skyline-deploy.")))
        # nginx's workers drop their privileges, and write request bodies here.
        cls.directory.chmod(0o755)
        cls.processes = cls.enterClassContext(contextlib.ExitStack())
        cls.node_urls = [f"http://127.0.0.1:{find_free_port()}" for _ in range(3)]
        seeds = {str(index): f"127.0.0.1:{find_free_port()}" for index in range(3)}
        for index, url in enumerate(cls.node_urls):
            addresses = {"public_address": url.removeprefix("http://"), "peer_address": seeds[str(index)]}
            sizes = {"partition_count": 4, "heap_mb": 768, "nodes_per_machine": 3}
            settings = {"node_id": index, "data_dir": f"node-{index}", "seeds": seeds, **addresses, **sizes}
            (cls.directory / f"node-{index}.json").write_text(json.dumps(settings))
        cls.nodes = {index: cls.start_node(index) for index in range(3)}
        run_skyline("init", "--config", cls.directory / "node-0.json", "--timeout", TIMEOUT_SECONDS)
        for index in cls.nodes:
            cls.wait_until_ready(index)

    @classmethod
    def start_node(cls, index: int) -> subprocess.Popen[bytes]:
        command = [SKYLINE, "node", "--config", str(cls.directory / f"node-{index}.json")]
        return cls.processes.enter_context(cls.run_process(f"node-{index}", command))

    @classmethod
    def wait_until_ready(cls, index: int) -> None:
        wait_until(f"the start of node {index}", lambda: fetch_text(cls.node_urls[index] + "/readyz"))

    @classmethod
    @contextlib.contextmanager
    def run_process(cls, name: str, command: list[str]) -> Iterator[subprocess.Popen[bytes]]:
        with (cls.directory / f"{name}.log").open("ab") as log:
            with subprocess.Popen(command, stdout=log, stderr=log, cwd=cls.directory) as process:
                try:
                    yield process
                finally:
                    process.send_signal(signal.SIGKILL if name.startswith("node") else signal.SIGTERM)

    def start_proxy(self, name: str, edit_config: Callable[[str], str] = str) -> tuple[str, str]:
        """Returns the proxy's URLs for HTTP and for gRPC."""
        http_address, grpc_address = (f"127.0.0.1:{find_free_port()}" for _ in range(2))
        text = edit_config(next((DEPLOY / "proxies").glob(f"{name}.*")).read_text())
        text = text.replace("127.0.0.1:8080", http_address).replace("127.0.0.1:8081", grpc_address)
        for index, url in enumerate(self.node_urls):
            text = text.replace(f"127.0.0.1:{7400 + index}", url.removeprefix("http://"))
        config = self.directory / f"{name}.conf"
        if name == "nginx":
            kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
            paths = "".join(f"{kind}_temp_path {self.directory}/{kind};\n" for kind in kinds)
            config.write_text(f"daemon off; pid nginx.pid; events {{}} http {{ access_log off; {paths} {text} }}")
            command = ["nginx", "-e", "stderr", "-p", str(self.directory), "-c", str(config)]
        else:
            config.write_text(text)
            command = ["haproxy", "-db", "-f", str(config)]
            grpc_address = http_address
        self.enterContext(self.run_process(name, command))
        wait_until(f"the start of {name}", lambda: fetch_text(f"http://{http_address}/healthz"))
        return f"http://{http_address}", f"http://{grpc_address}"

    def restart_each_node(self) -> None:
        for index, node in list(self.nodes.items()):
            node.terminate()
            self.assertEqual(node.wait(30), 0)
            self.nodes[index] = self.start_node(index)
            self.wait_until_ready(index)

    async def send_requests_during(self, url: str, action: Callable[[], None]) -> collections.Counter[str]:
        """Returns the outcomes of plain requests, none of which is retried."""
        outcomes: collections.Counter[str] = collections.Counter()
        finished = asyncio.create_task(asyncio.to_thread(action))

        async def send_requests(session: aiohttp.ClientSession, truck_id: str) -> None:
            calls = itertools.cycle(
                [
                    ("POST", "/v1/updates", {"updates": [create_update(truck_id, 3)]}),
                    ("GET", f"/v1/trucks/{truck_id}", None),
                    ("POST", "/v1/skyline", QUERY),
                ]
            )
            while not finished.done():
                method, path, body = next(calls)
                async with session.request(method, url + path, json=body) as response:
                    text = await response.text()
                outcomes["ok" if response.ok and '"error"' not in text else f"{path} {response.status} {text}"] += 1
                await asyncio.sleep(0.02)

        async with aiohttp.ClientSession() as session, SkylineClient(url) as client:
            query = client.subscribe(QUERY)
            await asyncio.gather(finished, *(send_requests(session, f"T{index}") for index in range(8)))
            await client.apply_updates([create_update(url, 1)])
            await query.wait_for_answer(lambda _: url in query.members)
        return outcomes

    def check_proxy(self, name: str) -> None:
        http_url, grpc_url = self.start_proxy(name)
        self.assertIn("<title>", fetch_text(http_url + "/?lat=41.88&lon=-87.63"))
        run_skyline("import", DEPLOY.parent / "examples/fleet.csv", "--url", grpc_url)
        self.assertIn("T3", run_skyline("export", "--url", grpc_url))

        outcomes = asyncio.run(self.send_requests_during(http_url, self.restart_each_node))

        print(f"{name}: {dict(outcomes)}")
        self.assertEqual(list(outcomes), ["ok"])

    def test_rolling_restart_behind_haproxy_fails_no_request(self) -> None:
        self.check_proxy("haproxy")

    def test_rolling_restart_behind_nginx_fails_no_request(self) -> None:
        self.check_proxy("nginx")

    def test_haproxy_serves_status_without_a_majority(self) -> None:
        http_url, _ = self.start_proxy("haproxy")
        for index in (1, 2):
            self.nodes[index].kill()
            self.nodes[index].wait()
        try:
            log = self.directory / "haproxy.log"
            wait_until("the failed checks", lambda: "backend 'skyline_http' has no server" in log.read_text())

            wait_until("a status", lambda: '"problems"' in fetch_text(http_url + "/v1/status"))
            self.assertEqual(fetch_text(self.node_urls[0] + "/readyz?scope=node"), "ok\n")
        finally:
            self.nodes.update({index: self.start_node(index) for index in (1, 2)})
            for index in self.nodes:
                self.wait_until_ready(index)

    def test_requests_that_time_out_disable_no_gateway_in_nginx(self) -> None:
        http_url, _ = self.start_proxy("nginx", lambda text: text.replace("server {", "server {\n" + SHORT_TIMEOUT, 1))
        poll = urllib.request.Request(http_url + "/v1/changes", json.dumps({"wait_ms": 60_000}).encode())

        for _ in self.node_urls:
            self.assertEqual(fetch_text(poll), "")

        self.assertEqual(fetch_text(http_url + "/healthz"), "ok\n")

    def test_nginx_passes_a_request_of_over_one_megabyte(self) -> None:
        http_url, _ = self.start_proxy("nginx")
        body = json.dumps(QUERY) + " " * (2 << 20)
        request = urllib.request.Request(http_url + "/v1/skyline", body.encode())

        wait_until("an answer", lambda: '"cut"' in fetch_text(request))

    def test_sighup_does_not_stop_a_node(self) -> None:
        self.nodes[0].send_signal(signal.SIGHUP)

        wait_until("the log entry", lambda: "SIGHUP is ignored" in (self.directory / "node-0.log").read_text())
        self.assertEqual(fetch_text(self.node_urls[0] + "/healthz"), "ok\n")

    def test_metrics_pass_promtool_feed_the_dashboard_and_report_a_dead_node(self) -> None:
        address = f"127.0.0.1:{find_free_port()}"
        targets = [url.removeprefix("http://") for url in self.node_urls]
        config = {
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": [str(DEPLOY / "prometheus/alerts.yml")],
            "scrape_configs": [{"job_name": "skyline", "static_configs": [{"targets": targets}]}],
        }
        (self.directory / "prometheus.yml").write_text(json.dumps(config))
        flags = ["--config.file=prometheus.yml", "--storage.tsdb.path=series", f"--web.listen-address={address}"]
        self.enterContext(self.run_process("prometheus", ["prometheus", *flags]))

        def evaluate(expression: str) -> Any:
            text = fetch_text(f"http://{address}/api/v1/query?" + urllib.parse.urlencode({"query": expression}))
            return text and json.loads(text)["data"]["result"]

        def query_dashboard() -> None:
            for panel in json.loads((DEPLOY / "grafana/dashboard.json").read_text())["panels"]:
                for target in panel["targets"]:
                    expression = target["expr"].replace("$job", "skyline").replace("$__rate_interval", "1m")
                    wait_until(f"a result of {expression}", lambda: evaluate(expression))

        asyncio.run(self.send_requests_during(self.node_urls[0], query_dashboard))
        metrics = fetch_text(self.node_urls[0] + "/metrics")
        subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
        for name in ("skyline-20200101T000000Z.backup", "skyline-20210101T000000Z.backup"):
            (self.directory / name).touch()
        subprocess.run([DEPLOY / "rotate-backups", self.directory, "2", "--url", self.node_urls[0]], check=True)
        older, newer = sorted(self.directory.glob("*.backup"))
        self.assertEqual((older.name[8:12], newer.stat().st_size > 0), ("2021", True))
        wait_until("the backup's count", lambda: evaluate('skyline_backups_total{outcome="sent"} == 1'))

        os.kill(self.nodes[2].pid, signal.SIGKILL)
        try:
            for name in ("SkylineNodeDown", "SkylineMemberUnreachable", "SkylineRedundancyLost"):
                wait_until(f"the start of {name}", lambda: evaluate(f'ALERTS{{alertname="{name}"}}'))
        finally:
            self.nodes[2].wait()
            self.nodes[2] = self.start_node(2)
            self.wait_until_ready(2)
