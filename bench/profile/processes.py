"""Runs the processes of a layout, each in the foreground with its sampler."""
import atexit
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import IO, Any, Callable

import sampler
from layout import Layout

READY_TIMEOUT_SECONDS = 600
START_FILE_NAME = "start_time"


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + READY_TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} after {READY_TIMEOUT_SECONDS} s")
        time.sleep(0.2)


def kill_on_termination(process: subprocess.Popen[Any]) -> None:
    atexit.register(process.kill)
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(signal_number, lambda *_: process.kill())


def run_node(layout: Layout, index: int, output_directory: Path, data_directory: Path | None) -> int:
    """Runs the node on an empty temporary directory, until this process is terminated. Node 0 creates the cluster."""
    output_directory.mkdir(parents=True, exist_ok=True)
    name = f"node-{index}"
    url = layout.get_url(index)
    with tempfile.TemporaryDirectory(prefix=name + "-", dir=data_directory) as directory_name:
        directory = Path(directory_name)
        header = sampler.describe_machine() | {"sync_ms": sampler.measure_sync_ms(directory)}
        header |= {"name": name, "role": "+".join(layout.nodes[index].roles)}
        (directory / "node.json").write_text(json.dumps(layout.create_node_settings(index, directory / "data")))
        with (output_directory / f"{name}.log").open("w") as log:
            process = subprocess.Popen(
                [layout.skyline, "node", "--config", directory / "node.json"],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=os.environ | {"SKYLINE_JAVA_OPTS": layout.node_java_options},
            )
        kill_on_termination(process)
        if index == 0:
            # It waits for the other founders.
            subprocess.run([layout.skyline, "init", "--config", directory / "node.json"], check=False)
        readers = [lambda: sampler.read_metrics(url)]
        if index == layout.list_gateway_indices()[0]:
            readers.append(lambda: sampler.read_status(url))
        header["pid"] = process.pid
        path = output_directory / f"{name}.jsonl"
        sampler.record_samples(process, path, header, readers, layout.sample_interval_seconds)
    return process.returncode


def copy_with_times(lines: IO[str], path: Path) -> None:
    with path.open("w", buffering=1) as log:
        for line in lines:
            log.write(f"{time.time():.3f} {line}")


def wait_for_gateways(layout: Layout) -> list[str]:
    """Returns the URLs of the gateway pool, to which the manual tells users to point their clients."""
    indices = layout.list_gateway_indices()
    status: dict[str, Any] = {}

    def read_status() -> bool:
        status.update(json.loads(sampler.fetch_text(layout.get_url(indices[0]) + "/v1/status") or "{}"))
        return len(status.get("nodes", [])) == len(layout.nodes)

    wait_until(read_status, "a node has not joined")
    idle_ids = {node["id"] for node in status["nodes"] if "gateway" in node.get("idle_roles", [])}
    urls = [layout.get_url(index) for index in indices if index not in idle_ids]
    wait_until(lambda: all(sampler.fetch_text(url + "/readyz") for url in urls), "a gateway is not ready")
    return urls


def run_driver(layout: Layout, index: int | None, output_directory: Path) -> int:
    """Runs a driver, or the verifier if index is None. The load starts at the Unix time in the start file."""
    output_directory.mkdir(parents=True, exist_ok=True)
    name = "verifier" if index is None else f"driver-{index}"
    urls = wait_for_gateways(layout)
    header = sampler.describe_machine() | {"name": name, "role": name.partition("-")[0]}
    header["round_trip_ms"] = sampler.measure_round_trip_ms(layout.nodes[0].host, layout.get_public_port(0))
    if layout.pins_drivers and index is not None:
        urls = [urls[index % len(urls)]]
    options = {
        "--url": ",".join(urls),
        "--role": "verify" if index is None else "load",
        "--shard": f"{index or 0}/{layout.driver_count}",
        "--warmup": layout.warmup_seconds,
        "--duration": layout.duration_seconds,
        "--start-file": output_directory / START_FILE_NAME,
        "--output": output_directory / f"{name}.result",
    }
    process = subprocess.Popen(
        [
            layout.skyline,
            "bench",
            "--json",
            *layout.bench_options,
            *(f"{key}={value}" for key, value in options.items()),
        ],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        env=os.environ | {"SKYLINE_CLI_JAVA_OPTS": layout.driver_java_options},
    )
    kill_on_termination(process)
    copier = threading.Thread(target=copy_with_times, args=(process.stdout, output_directory / f"{name}.log"))
    copier.start()
    sampler.record_samples(process, output_directory / f"{name}.jsonl", header, [], layout.sample_interval_seconds)
    copier.join()
    return process.returncode


def run_locally(layout: Layout, output_directory: Path, data_directory: Path | None) -> int:
    """Runs all processes on this machine, and returns 1 if a driver or the verifier failed."""
    output_directory.mkdir(parents=True)
    processes: dict[str, subprocess.Popen[bytes]] = {}

    def start_process(name: str, command: str, index: int) -> None:
        options = [f"--index={index}", f"--skyline={layout.skyline}"]
        options += [f"--data-directory={data_directory}"] if data_directory else []
        processes[name] = subprocess.Popen(
            [sys.executable, sys.argv[0], command, layout.path, output_directory, *options]
        )

    def is_ready(name: str) -> bool:
        for other_name, process in processes.items():
            if process.poll() is not None:
                raise RuntimeError(f"{other_name} has ended; see {output_directory / other_name}.log")
        log_path = output_directory / f"{name}.log"
        return log_path.exists() and " ready;" in log_path.read_text()

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    driver_names = [f"driver-{index}" for index in range(layout.driver_count)]
    try:
        for index in range(len(layout.nodes)):
            start_process(f"node-{index}", "node", index)
        for index, name in enumerate(driver_names):
            start_process(name, "driver", index)
        wait_until(lambda: all(map(is_ready, driver_names)), "a driver is not ready")
        start_process("verifier", "verifier", 0)
        wait_until(lambda: is_ready("verifier"), "the verifier is not ready")
        (output_directory / START_FILE_NAME).write_text(f"{int(time.time()) + 3}\n")
        return int(any([processes[name].wait() for name in [*driver_names, "verifier"]]))
    finally:
        for process in processes.values():
            process.terminate()
        for process in processes.values():
            process.wait()
