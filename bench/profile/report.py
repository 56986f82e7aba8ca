"""Prints where the time of a recorded run went."""
import json
import math
import statistics
import subprocess
from pathlib import Path
from typing import Any

import phases
import resources
from layout import Layout
from processes import START_FILE_NAME
from recording import Histogram, Recording, Window
from tables import print_table

TIMELINE_STEP_SECONDS = 10

# Client to gateway, gateway to leader, leader to follower and back, leader to zone, zone to gateway, gateway to client.
CRITICAL_PATH_HOP_COUNT = 7

RATE_METRICS = {
    "updates/s": r'skyline_gateway_updates_total\{code="OK".*',
    "redirects/s": "skyline_router_redirects_total",
    "refusals/s": "skyline_gateway_refusals_total.*",
    "shipped/s": "skyline_candidate_changes_shipped_total",
    "filtered/s": "skyline_candidate_changes_filtered_total",
    "elections/s": "skyline_raft_elections_won_total",
}


def merge_results(layout: Layout, directory: Path) -> dict[str, Any]:
    merge = subprocess.run(
        [layout.skyline, "bench", "merge", "--json", *directory.rglob("*.result")], stdout=subprocess.PIPE, text=True
    )
    return dict(json.loads(merge.stdout.splitlines()[-1]))


def print_result(result: dict[str, Any], drivers: list[Recording], nodes: list[Recording]) -> None:
    print(f"### Result\n\n    {json.dumps(result)}\n")
    round_trip_ms = statistics.median(driver.header["round_trip_ms"] for driver in drivers)
    sync_ms = statistics.median(node.header["sync_ms"] for node in nodes)
    limit_ms = CRITICAL_PATH_HOP_COUNT * round_trip_ms / 2 + sync_ms
    print("Processors: " + ", ".join(sorted({process.header["processor"] for process in drivers + nodes})) + ".")
    print(
        f"A round trip takes {round_trip_ms:.2f} ms and a synchronized write {sync_ms:.2f} ms, so without computing"
        f" {CRITICAL_PATH_HOP_COUNT} hops and one such write need {limit_ms:.2f} ms."
    )


def print_timeline(nodes: list[Recording], load: Window) -> None:
    roles = resources.group_by_role(nodes)
    rows = []
    for offset in range(0, round(load.seconds), TIMELINE_STEP_SECONDS):
        step = Window(load.start + offset, min(load.end, load.start + offset + TIMELINE_STEP_SECONDS))
        delays = Histogram(nodes, "skyline_gateway_end_to_end_seconds", "", step)
        rows.append(
            [
                offset,
                *(delays.compute_quantile_ms(share) if delays.count else None for share in (0.5, 0.99)),
                *(sum(node.sum_rates(pattern, step) for node in nodes) for pattern in RATE_METRICS.values()),
                int(sum(node.get_value("skyline_zones", step.end) for node in nodes)),
                *(sum(node.compute_rate("cpu", step) for node in members) for members in roles.values()),
            ]
        )
    header = ["second", "p50 ms", "p99 ms", *RATE_METRICS, "zones", *(f"{role} cores" for role in roles)]
    print_table("The load, as the gateways saw it", header, rows)


def print_report(layout: Layout, directory: Path, offsets: list[float] | None) -> None:
    """offsets are the start and the end of the reported window, in seconds since the start of the warm-up."""
    paths = sorted(directory.rglob("*.jsonl"), key=lambda path: (len(path.name), path.name))
    processes = [Recording(path) for path in paths]
    drivers = [process for process in processes if process.role == "driver"]
    nodes = [process for process in processes if process.name.startswith("node-")]
    if not drivers or not nodes:
        raise ValueError(f"{directory} has samples of {len(drivers)} drivers and {len(nodes)} nodes; expected both")

    def list_log_times(text: str) -> list[float]:
        return sorted(driver.find_log_time(text) for driver in drivers)

    load_start = float((drivers[0].path.parent / START_FILE_NAME).read_text())
    load = Window(load_start, load_start + layout.warmup_seconds + layout.duration_seconds)
    start_offset, end_offset = offsets or (layout.warmup_seconds, load.seconds)
    window = Window(load_start + start_offset, load_start + end_offset)
    loading = Window(list_log_times("loading")[0], list_log_times("subscribing")[-1])
    opening = Window(list_log_times("subscribing")[0], list_log_times("ready;")[-1])
    percentile_index = math.ceil(0.9 * len(drivers)) - 1
    steps = {
        "loading, until 90%": Window(loading.start, list_log_times("loaded the fleet")[percentile_index]),
        "opening, until 90%": Window(opening.start, list_log_times("subscribed in")[percentile_index]),
        "load": window,
    }

    result = merge_results(layout, directory)
    print_result(result, drivers, nodes)
    print_timeline(nodes, load)
    phases.print_update_phases(nodes, window, "Phases under load")
    phases.print_slowest_engines(nodes, window)
    phases.print_preparation(drivers, nodes, loading, opening, result)
    phases.print_update_phases(nodes, loading, "Phases while loading")
    resources.print_machine_shares(nodes + drivers, steps)
    resources.print_threads(nodes + drivers, window)
    resources.print_processes(nodes + drivers, window)
