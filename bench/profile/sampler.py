"""Records the counters of one process and of its machine. Linux only.

A sample file has one JSON object per line. The first describes the process. Each later one has a Unix time and the
counters that changed since the previous line.
"""
import http.client
import json
import os
import re
import socket
import statistics
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any, Callable

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
MACHINE_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
METRIC_PREFIXES = ("skyline_", "jvm_gc_pause_seconds_sum")

Counters = dict[str, float]


def fetch_text(url: str) -> str:
    """Returns the empty string unless the response has status 200."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=2) as response:
            return str(response.read().decode())
    except (OSError, http.client.HTTPException):
        return ""


def measure_median_ms(operation: Callable[[], object], repetition_count: int) -> float:
    durations = []
    for _ in range(repetition_count):
        start = time.perf_counter()
        operation()
        durations.append(1000 * (time.perf_counter() - start))
    return round(statistics.median(durations), 3)


def measure_sync_ms(directory: Path) -> float:
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:

        def append_block() -> None:
            file.write(bytes(4096))
            os.fdatasync(file.fileno())

        return measure_median_ms(append_block, 51)


def measure_round_trip_ms(host: str, port: int) -> float:
    address = (socket.gethostbyname(host), port)
    return measure_median_ms(lambda: socket.create_connection(address, timeout=2).close(), 21)


def describe_machine() -> dict[str, Any]:
    """loop_ms is the time of a fixed computation, which compares the machines' single-thread speeds."""
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    return {
        "machine": Path("/proc/sys/kernel/random/boot_id").read_text().strip() + socket.gethostname(),
        "processor": model.group(1) if model else "unknown",
        "core_count": os.cpu_count(),
        "loop_ms": measure_median_ms(lambda: sum(value * value for value in range(300_000)), 9),
    }


def read_cpu_seconds(directory: Path) -> tuple[str, float, float]:
    """Returns the name, user seconds and system seconds of a process or a thread."""
    name, _, rest = (directory / "stat").read_text().partition("(")[2].rpartition(")")
    fields = rest.split()
    return name, int(fields[11]) / TICKS_PER_SECOND, int(fields[12]) / TICKS_PER_SECOND


def read_process(pid: int) -> Counters:
    directory = Path(f"/proc/{pid}")
    counters: Counters = {"cpu": sum(read_cpu_seconds(directory)[1:])}
    for thread_directory in (directory / "task").iterdir():
        try:
            name, user_seconds, system_seconds = read_cpu_seconds(thread_directory)
            queued_seconds = round(int((thread_directory / "schedstat").read_text().split()[1]) / 1e9, 2)
        except OSError:
            continue  # The thread has ended.
        for kind, seconds in (("user", user_seconds), ("system", system_seconds), ("queued", queued_seconds)):
            counters[f"thread/{kind}/{thread_directory.name}/{name}"] = seconds
    return counters


def read_machine() -> Counters:
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {f"machine/{state}": int(count) / TICKS_PER_SECOND for state, count in zip(MACHINE_STATES, ticks)}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        interface, _, fields = line.partition(":")
        counters[f"sent_bytes/{interface.strip()}"] = int(fields.split()[8])
    return counters


def read_metrics(url: str) -> Counters:
    lines = fetch_text(url + "/metrics").splitlines()
    pairs = (line.rsplit(" ", 1) for line in lines if line.startswith(METRIC_PREFIXES))
    return {name: round(float(value), 4) for name, value in pairs if "_max" not in name and value != "NaN"}


def read_status(url: str) -> Counters:
    status = json.loads(fetch_text(url + "/v1/status") or "{}")
    counters: Counters = {}
    for partition in status.get("partitions", []):
        if "truck_count" in partition:
            counters[f"status/truck_count/{partition.get('partition', 0)}"] = float(partition["truck_count"])
    for zone in status.get("zones", []):
        for field in ("query_count", "candidate_count"):
            if field in zone:
                counters[f"status/{field}/{zone['zone']}"] = float(zone[field])
    return counters


def record_samples(
    process: subprocess.Popen[Any],
    path: Path,
    header: dict[str, Any],
    readers: list[Callable[[], Counters]],
    interval_seconds: float,
) -> None:
    """Writes samples until the process ends."""
    latest: Counters = {}
    with path.open("w", buffering=1) as output:
        print(json.dumps(header), file=output)
        while process.poll() is None:
            sample_time = time.time()
            try:
                counters = read_process(process.pid) | read_machine()
            except OSError:
                continue  # The process is ending.
            for read_counters in readers:
                counters |= read_counters()
            changed = {name: value for name, value in counters.items() if value != latest.get(name, 0)}
            latest |= changed
            print(json.dumps({"time": round(sample_time, 3)} | changed, separators=(",", ":")), file=output)
            time.sleep(interval_seconds - time.time() % interval_seconds)
