"""Records every kind of export of a released build, with the trucks that it served.

Usage: python3 write_exports.py RELEASE/bin/skyline OUTPUT.zip [OPTION OF cluster start]...

A release refuses the updates that it does not support, so each archive has what that release could store.
"""

import json
import subprocess
import sys
import tempfile
import urllib.request
import zipfile
from pathlib import Path
from typing import Any

Json = dict[str, Any]

PARTITION_COUNT = 2
TIME_MS = 1_700_000_000_000
UNUSUAL_IDS = ["=1+1", "007", "17.0", "3.56938E+14", " padded ", 'a"b', "a,b;c", "two\nlines", "'quoted", "Żółć 🚚"]


def call_api(url: str, body: Json | None = None) -> bytes:
    with urllib.request.urlopen(url, None if body is None else json.dumps(body).encode()) as response:
        return response.read()


def create_update(truck_id: str, offset_ms: int, **fields: Any) -> Json:
    return {"truck_id": truck_id, "observed_at_ms": TIME_MS + offset_ms, **fields}


def create_truck(truck_id: str, offset_ms: int = 0, fix_count: int = 2, lon: float = -87.6) -> Json:
    fixes = [{"lat": 41 + fix / 1e3, "lon": lon, "weight": 1 + fix} for fix in range(fix_count)]
    return create_update(truck_id, offset_ms, price_per_mile=2.125, rating=4.5, hours_left=8, fixes=fixes)


def list_updates() -> list[Json]:
    position = [{"lat": 34.05, "lon": -118.24}]
    plain_ids = ["repriced", "removed", "returned", "removed-then-moved", "unavailable", "cleared"]
    return [
        *(create_truck(truck_id) | {"equipment": "reefer"} for truck_id in plain_ids),
        *(create_truck(truck_id, lon=-120 + 5 * index) for index, truck_id in enumerate(UNUSUAL_IDS)),
        create_update("repriced", 30, price_per_mile=3),
        create_update("removed", 10, remove=True),
        create_update("returned", 10, remove=True),
        create_truck("returned", 20),
        create_update("removed-then-moved", 10, remove=True),
        create_update("removed-then-moved", 20, fixes=position),
        create_update("never-seen", 10, remove=True),
        create_update("unavailable", 5, available=False),
        create_update("cleared", 5, equipment=""),
        create_update("incomplete", 5, rating=4, fixes=position),
        create_truck("expired") | {"expired": True},
        create_truck("cloud", fix_count=32),
        create_truck("repeated-fix") | {"fixes": position * 2},
        create_truck("small-weight") | {"fixes": [position[0] | {"weight": 1e-12}, {"lat": -90, "lon": 180, "weight": 1.5}]},
        create_truck("origin") | {"fixes": [{"lat": 0, "lon": 0}]},
        create_truck("seconds") | {"observed_at_ms": TIME_MS // 1000},
        create_truck("counter") | {"observed_at_ms": 7},
        create_truck("without-time") | {"observed_at_ms": None},
    ]


def read_trucks_from_feed(url: str) -> list[Json]:
    changes = []
    for partition in range(PARTITION_COUNT):
        after = 0
        while (page := json.loads(call_api(f"{url}/v1/partitions/{partition}/changes?after={after}")))["through"] > after:
            changes += page["changes"]
            after = page["through"]
    trucks = {change["truck_id"]: change["truck"] for change in sorted(changes, key=lambda change: change["version"])}
    return [truck for truck in trucks.values() if truck]


def record_files(launcher: str, url: str) -> dict[str, bytes]:
    for update in list_updates():
        call_api(f"{url}/v1/updates", {"updates": [update]})
    trucks = read_trucks_from_feed(url)
    files = {"trucks.json": json.dumps(trucks).encode(), "http.jsonl": call_api(f"{url}/v1/export")}
    if (with_cut := call_api(f"{url}/v1/export?cut=body")).startswith(b'{"cut"'):
        files["http-with-cut.jsonl"] = with_cut
    for file_format in ("csv", "jsonl"):
        files[f"command.{file_format}"] = subprocess.check_output([launcher, "export", "--format", file_format, "--url", url])
    return files


def main(launcher: str, output_file: str, *start_options: str) -> None:
    with tempfile.TemporaryDirectory() as directory:
        options = ["--data-dir", directory]
        size_options = ["--nodes", "1", "--partitions", str(PARTITION_COUNT)]
        subprocess.run([launcher, "cluster", "start", *options, *size_options, *start_options], check=True)
        try:
            files = record_files(launcher, json.loads(Path(directory, "cluster.json").read_text())["nodes"][0]["url"])
        finally:
            subprocess.run([launcher, "cluster", "stop", *options], check=True)
    with zipfile.ZipFile(output_file, "w", zipfile.ZIP_DEFLATED) as archive:
        for name, content in files.items():
            archive.writestr(name, content)


if __name__ == "__main__":
    main(*sys.argv[1:])
