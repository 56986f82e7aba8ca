"""Records the data directories of a released build, with the responses that it gave on them.

Usage: python3 write_cluster.py RELEASE/bin/skyline OUTPUT.zip [OPTION OF cluster start]...

Control takes its first snapshot only after 4 MiB of log. Build the release with control-snapshot.patch, which
requests one after each entry and changes no format.
"""

import json
import subprocess
import sys
import tempfile
import time
import urllib.request
import zipfile
from pathlib import Path
from typing import Any

Json = dict[str, Any]

PARTITION_COUNT = 2
TIME_MS = 1_700_000_000_000
LONGITUDES = [-120.0, -75.0]


def call_api(url: str, body: Json | None = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    with urllib.request.urlopen(url, data) as response:
        return json.load(response)


def create_update(truck_id: str, offset_ms: int, **fields: Any) -> Json:
    return {"truck_id": truck_id, "observed_at_ms": TIME_MS + offset_ms, **fields}


def create_truck(truck_id: str, offset_ms: int, index: int, fix_count: int = 2) -> Json:
    fixes = [{"lat": 40 + fix / 1e3, "lon": LONGITUDES[index % 2], "weight": 1 + fix} for fix in range(fix_count)]
    return create_update(
        truck_id, offset_ms, price_per_mile=2 + index / 8, rating=3 + index / 10, hours_left=8, fixes=fixes
    )


def write_trucks(url: str, prefix: str) -> None:
    """Writes trucks that change partition, and the arrival orders whose result depends on the update rules."""
    position = [{"lat": 41, "lon": LONGITUDES[0]}]
    updates = [create_truck(f"{prefix}-{index}", 0, index) | {"equipment": "van"} for index in range(10)]
    updates += [
        create_update(f"{prefix}-0", 20, fixes=position),
        create_update(f"{prefix}-0", 10, remove=True),
        create_update(f"{prefix}-1", 10, remove=True),
        create_update(f"{prefix}-2", 10, remove=True),
        create_update(f"{prefix}-2", 30, fixes=position),
        create_truck(f"{prefix}-2", 20, 2),
        create_update(f"{prefix}-3", 30, rating=5),
        create_update(f"{prefix}-4", 5, fixes=[{"lat": 0, "lon": 0}]),
        create_update(f"{prefix}-unknown", 10, remove=True),
        create_truck(f"{prefix}-6", 5, 7),
        create_truck(f"{prefix}-7", 5, 6),
        create_update(f"{prefix}-8", 5, available=False),
        create_update(f"{prefix}-incomplete", 5, rating=4, fixes=position),
        create_truck(f"{prefix}-held", 0, 4) | {"carrier_id": "acme", "tags": ["hazmat", "liftgate"]},
        create_truck(f"{prefix}-released", 0, 5),
        create_truck(f"{prefix}-expired", 0, 0) | {"expired": True},
        create_truck(f"{prefix}-restored", 9, 1)
        | {"field_times_ms": {"rating": TIME_MS + 7, "full_update": TIME_MS + 5, "removal": TIME_MS + 3}},
    ]
    for update in updates:
        result = call_api(f"{url}/v1/updates", {"updates": [update]})["results"][0]
        if update["truck_id"] in (f"{prefix}-6", f"{prefix}-7") and update["observed_at_ms"] > TIME_MS:
            while call_api(f"{url}/v1/trucks/{update['truck_id']}")["partition"] == result["partition"]:
                time.sleep(0.2)
    call_api(f"{url}/v1/holds", {"truck_id": f"{prefix}-held", "hold_id": "open"})
    for path in ("holds", "holds/release"):
        call_api(f"{url}/v1/{path}", {"truck_id": f"{prefix}-released", "hold_id": "ended"})


def force_snapshots(url: str, directory: Path) -> None:
    """Fills the logs with repeats of one update per partition, which compress well."""
    while len(list(directory.glob("node-*/raft/snapshots/group-*.snapshot"))) < 3 * PARTITION_COUNT:
        updates = [create_truck(f"filler-{index}", 0, index, 32) for index in range(PARTITION_COUNT)]
        call_api(f"{url}/v1/updates", {"updates": updates * 1000})
        time.sleep(0.5)


def disable_expiry(directory: Path) -> None:
    """Keeps the positions with the fixed TIME_MS from expiring on arrival."""
    for file in directory.glob("node-*.json"):
        settings = json.loads(file.read_text())
        settings.setdefault("policy", {})["position_ttl_seconds"] = 0
        file.write_text(json.dumps(settings))


def is_truck(update: Json) -> bool:
    return not update.get("remove") and "price_per_mile" in update


def read_responses(url: str) -> Json:
    changes = []
    for partition in range(PARTITION_COUNT):
        changes.append([])
        after = 0
        while (page := call_api(f"{url}/v1/partitions/{partition}/changes?after={after}"))["through"] > after:
            changes[-1] += page["changes"]
            after = page["through"]
    with urllib.request.urlopen(f"{url}/v1/export") as response:
        export = [json.loads(line) for line in response]
    query = {"pickup": {"lat": 40, "lon": -100}, "threshold": 0.01}
    return {
        "changes": changes,
        "export": export,
        "reads": [call_api(f"{url}/v1/trucks/{truck['truck_id']}") for truck in export if is_truck(truck)],
        "query": query,
        "answer": call_api(f"{url}/v1/skyline", query),
    }


def main(launcher: str, output_file: str, *start_options: str) -> None:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        options = ["--data-dir", name]
        start_command = [launcher, "cluster", "start", *options, *start_options]
        subprocess.run([*start_command, "--partitions", str(PARTITION_COUNT)], check=True)
        try:
            subprocess.run([launcher, "cluster", "stop", *options], check=True)
            disable_expiry(directory)
            subprocess.run(start_command, check=True)
            url = json.loads((directory / "cluster.json").read_text())["nodes"][0]["url"]
            write_trucks(url, "snapshot")
            force_snapshots(url, directory)
            write_trucks(url, "log")
            responses = read_responses(url)
        finally:
            subprocess.run([launcher, "cluster", "stop", *options], check=True)
        responses["cluster_name"] = json.loads((directory / "node-1.json").read_text())["cluster_name"]
        with zipfile.ZipFile(output_file, "w", zipfile.ZIP_DEFLATED, compresslevel=9) as archive:
            archive.writestr("responses.json", json.dumps(responses))
            for file in sorted(directory.glob("node-*/**/*")):
                if file.is_file():
                    archive.write(file, file.relative_to(directory))


if __name__ == "__main__":
    main(*sys.argv[1:])
