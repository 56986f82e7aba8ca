"""A cluster on loopback whose processes, links and disks can fail. It must run in a network namespace of its own."""
import json
import os
import shutil
import signal
import subprocess
import urllib.request
from pathlib import Path
from typing import Iterable, Optional

ROOT = Path(__file__).resolve().parents[2]
SKYLINE = ROOT / "bin/skyline"
SLOW_SYNC_SOURCE = ROOT / "bench/src/main/resources/com/dellwyn/skyline/bench/fault/slow_sync.c"
FIRST_PUBLIC_PORT = 7000
FIRST_PEER_PORT = 7500
SITE_COUNT = 3
HTTP_TIMEOUT_SECONDS = 1

# Node i dials node j at 127.1.i.j, so a rule can select one direction between two nodes.
FIREWALL = """
table ip faults {
  chain translate { type nat hook output priority -100; ip daddr 127.1.0.0/16 dnat to 127.0.0.1; }
  chain links { type filter hook input priority 0; }
}
"""


class Cluster:
    def __init__(self, data_directory: Path, log_directory: Path, node_count: int):
        self.data_directory = data_directory
        self.log_directory = log_directory
        self.node_ids = list(range(1, node_count + 1))
        self.processes: dict[int, subprocess.Popen] = {}
        self.proxies: Optional[subprocess.Popen] = None
        self.has_slow_disks = False

    def configure_nodes(self, partition_count: int, site_round_trip_ms: int, has_slow_disks: bool) -> None:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        run_firewall_commands(FIREWALL)
        self.has_slow_disks = has_slow_disks
        if has_slow_disks:
            library = self.data_directory / "slow_sync.so"
            subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", library, SLOW_SYNC_SOURCE], check=True)
        proxy_ports = self.start_proxies(site_round_trip_ms) if site_round_trip_ms else {}
        for node_id in self.node_ids:
            ports = {peer_id: FIRST_PEER_PORT + peer_id for peer_id in self.node_ids if peer_id != node_id}
            ports |= {peer_id: port for peer_id, port in proxy_ports.items() if get_site(peer_id) != get_site(node_id)}
            settings = {
                "cluster_name": "faults",
                "node_id": node_id,
                "data_dir": f"node-{node_id}",
                "public_address": f"127.0.0.1:{FIRST_PUBLIC_PORT + node_id}",
                "peer_address": f"127.0.0.1:{FIRST_PEER_PORT + node_id}",
                "seeds": {seed_id: f"127.0.0.1:{FIRST_PEER_PORT + seed_id}" for seed_id in self.node_ids[:3]},
                "peer_address_overrides": {
                    peer_id: f"127.1.{node_id}.{peer_id}:{port}" for peer_id, port in ports.items()
                },
                "partition_count": partition_count,
                "initial_node_count": len(self.node_ids),
                "nodes_per_machine": len(self.node_ids),
            }
            if site_round_trip_ms:
                settings["site"] = get_site(node_id)
            settings |= json.loads(os.environ.get("SKYLINE_NODE_SETTINGS", "{}"))
            self.get_config_file(node_id).write_text(json.dumps(settings))

    def start_proxies(self, round_trip_ms: int) -> dict[int, int]:
        java = Path(subprocess.check_output([ROOT / "bin/find-jdk"], text=True).strip()) / "bin/java"
        self.proxies = subprocess.Popen(
            [java, "-cp", ROOT / "target/runtime/current/lib/*", "com.dellwyn.skyline.bench.fault.DelayProxies"]
            + [str(round_trip_ms)]
            + [str(FIRST_PEER_PORT + node_id) for node_id in self.node_ids],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        return {node_id: int(self.proxies.stdout.readline()) for node_id in self.node_ids}

    def create_cluster(self) -> None:
        self.start_stopped_nodes()
        subprocess.run([SKYLINE, "init", "--config", self.get_config_file(1)], check=True, stdout=subprocess.DEVNULL)

    def start_stopped_nodes(self) -> None:
        for node_id in self.node_ids:
            if node_id not in self.processes:
                environment = dict(os.environ)
                if self.has_slow_disks:
                    self.set_sync_delay(node_id, 0)
                    environment["LD_PRELOAD"] = str(self.data_directory / "slow_sync.so")
                    environment["SKYLINE_SYNC_DELAY_FILE"] = str(self.data_directory / f"node-{node_id}.sync-delay")
                    environment["SKYLINE_SYNC_COUNT_FILE"] = str(self.data_directory / f"node-{node_id}.sync-count")
                with open(self.log_directory / f"node-{node_id}.log", "a") as log:
                    command = [SKYLINE, "node", "--config", self.get_config_file(node_id)]
                    self.processes[node_id] = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def send_signal(self, node_ids: Iterable[int], number: signal.Signals) -> None:
        for node_id in node_ids:
            self.processes[node_id].send_signal(number)

    def end_nodes(self, node_ids: list[int], number: signal.Signals = signal.SIGKILL) -> None:
        self.send_signal(node_ids, number)
        for node_id in node_ids:
            self.processes.pop(node_id).wait()

    def block_links(self, links: Iterable[tuple[int, int]]) -> None:
        """Drops the packets from the first node of each pair to the second, whichever opened the connection."""
        rule = "add rule ip faults links ct original ip daddr 127.1.{}.{} ct direction {} drop\n"
        run_firewall_commands(
            "".join(
                rule.format(sender_id, receiver_id, "original") + rule.format(receiver_id, sender_id, "reply")
                for sender_id, receiver_id in links
            )
        )

    def heal_links(self) -> None:
        run_firewall_commands("flush chain ip faults links")

    def set_sync_delay(self, node_id: int, delay_ms: int) -> None:
        new_file = self.data_directory / "sync-delay.new"
        new_file.write_text(str(delay_ms))
        new_file.replace(self.data_directory / f"node-{node_id}.sync-delay")

    def count_delayed_syncs(self, node_id: int) -> int:
        return (self.data_directory / f"node-{node_id}.sync-count").stat().st_size

    def fetch_text(self, node_id: int, path: str) -> Optional[str]:
        """Returns None unless the node responds with a success."""
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            with opener.open(get_url(node_id) + path, timeout=HTTP_TIMEOUT_SECONDS) as response:
                return response.read().decode()
        except OSError:
            return None

    def is_ready(self) -> bool:
        return all(self.fetch_text(node_id, "/readyz") is not None for node_id in self.node_ids)

    def count_degraded_zones(self) -> Optional[int]:
        status = self.fetch_text(self.node_ids[0], "/v1/status")
        return None if status is None else json.loads(status).get("degraded_zone_count", 0)

    def get_config_file(self, node_id: int) -> Path:
        return self.data_directory / f"node-{node_id}.json"

    def close(self) -> None:
        self.end_nodes(list(self.processes))
        if self.proxies:
            self.proxies.kill()
        shutil.rmtree(self.data_directory)


def get_url(node_id: int) -> str:
    return f"http://127.0.0.1:{FIRST_PUBLIC_PORT + node_id}"


def get_site(node_id: int) -> str:
    return f"site-{(node_id - 1) % SITE_COUNT + 1}"


def run_firewall_commands(commands: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=commands, text=True, check=True)
