"""Records a cluster that a release before 0.7.0 has grown from one node to three, and node 1 from before that.

Usage: python3 write_grown_cluster.py RELEASE/bin/skyline OUTPUT.zip BASE_PORT

The archive has node-1 to node-3, with the trucks "before" and "after", and sole-node-1, with only the first.
"""

import json
import shutil
import subprocess
import sys
import tempfile
import time
import zipfile
from pathlib import Path

from write_cluster import PARTITION_COUNT, call_api, create_truck

NODE_IDS = [1, 2, 3]


def write_configurations(directory: Path, base_port: int, node_ids: list[int]) -> None:
    seeds = {str(node_id): f"127.0.0.1:{base_port + 10 + node_id}" for node_id in node_ids}
    for node_id in node_ids:
        settings = {
            "cluster_name": "grown",
            "node_id": node_id,
            "data_dir": f"node-{node_id}",
            "public_address": f"127.0.0.1:{base_port + node_id}",
            "peer_address": seeds[str(node_id)],
            "seeds": seeds,
            "partition_count": PARTITION_COUNT,
            "heap_mb": 384,
        }
        (directory / f"node-{node_id}.json").write_text(json.dumps(settings))
    (directory / "cluster.json").unlink(missing_ok=True)


def store_truck(launcher: str, directory: Path, base_port: int, node_ids: list[int], truck_id: str) -> None:
    """Runs the nodes until each has every replica, and stores one truck."""
    write_configurations(directory, base_port, node_ids)
    url = f"http://127.0.0.1:{base_port + 1}"
    subprocess.run([launcher, "cluster", "start", "--data-dir", directory], check=True)
    try:
        while any(group["replicas"] != node_ids for group in call_api(f"{url}/v1/status")["partitions"]):
            time.sleep(0.5)
        time.sleep(5)
        assert call_api(f"{url}/v1/updates", {"updates": [create_truck(truck_id, 0, 0)]})["results"][0]["applied"]
    finally:
        subprocess.run([launcher, "cluster", "stop", "--data-dir", directory], check=True)


def main(launcher: str, output_file: str, base_port: str) -> None:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        store_truck(launcher, directory, int(base_port), NODE_IDS[:1], "before")
        shutil.copytree(directory / "node-1", directory / "sole-node-1")
        store_truck(launcher, directory, int(base_port), NODE_IDS, "after")
        with zipfile.ZipFile(output_file, "w", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
            for file in sorted(directory.glob("*node-*/**/*")):
                if file.is_file():
                    archive.write(file, file.relative_to(directory))


if __name__ == "__main__":
    main(*sys.argv[1:])
