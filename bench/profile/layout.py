"""The description of a run, which all its processes share."""
import dataclasses
import json
from pathlib import Path
from typing import Any

CONTROL_NODE_COUNT = 3


@dataclasses.dataclass(frozen=True)
class Node:
    host: str
    roles: list[str]
    site: str


@dataclasses.dataclass(frozen=True)
class Layout:
    path: Path
    skyline: Path
    nodes: list[Node]
    bench_options: list[str]
    warmup_seconds: float = 15
    duration_seconds: float = 30
    driver_count: int = 1
    sample_interval_seconds: float = 1
    pins_drivers: bool = False
    partition_count: int = 40
    base_port: int = 7400
    node_settings: dict[str, Any] = dataclasses.field(default_factory=dict)
    node_java_options: str = ""
    driver_java_options: str = ""

    @staticmethod
    def read_file(path: Path, skyline: Path) -> "Layout":
        fields = json.loads(path.read_text())
        fields["nodes"] = [
            Node(host, group["roles"], group.get("site", "")) for group in fields["nodes"] for host in group["hosts"]
        ]
        return Layout(path=path.resolve(), skyline=skyline.resolve(), **fields)

    def get_public_port(self, index: int) -> int:
        return self.base_port + 2 * index

    def get_url(self, index: int) -> str:
        return f"http://{self.nodes[index].host}:{self.get_public_port(index)}"

    def list_gateway_indices(self) -> list[int]:
        return [index for index, node in enumerate(self.nodes) if "gateway" in node.roles]

    def create_node_settings(self, index: int, data_directory: Path) -> dict[str, Any]:
        """The first three nodes also have the control role. Nodes on several hosts run without TLS or tokens."""
        node = self.nodes[index]
        port = self.get_public_port(index)
        is_loopback = all(other.host == "127.0.0.1" for other in self.nodes)
        bind_host = "127.0.0.1" if is_loopback else "0.0.0.0"
        return {
            "node_id": index,
            "roles": node.roles + (["control"] if index < CONTROL_NODE_COUNT else []),
            "site": node.site,
            "data_dir": str(data_directory.resolve()),
            "public_address": f"{bind_host}:{port}",
            "advertised_public_address": f"{node.host}:{port}",
            "peer_address": f"{bind_host}:{port + 1}",
            "advertised_peer_address": f"{node.host}:{port + 1}",
            "seeds": {
                str(seed_index): f"{seed.host}:{self.get_public_port(seed_index) + 1}"
                for seed_index, seed in enumerate(self.nodes[:CONTROL_NODE_COUNT])
            },
            "initial_node_count": len(self.nodes),
            "partition_count": self.partition_count,
            "nodes_per_machine": sum(other.host == node.host for other in self.nodes),
            "insecure": not is_loopback,
        } | self.node_settings
