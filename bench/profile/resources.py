"""The tables of CPU time, disks and network."""
import re
from collections import defaultdict
from typing import Sequence

from recording import Recording, Window
from tables import print_table

SENDING_THREADS = re.compile("peer-|gateway|grpc-|armeria-|skyline-client")
DISK_THREADS = re.compile("raft-log|raft-snapshot|feed-")
MIN_LISTED_CORES = 0.02


def group_by_role(processes: list[Recording]) -> dict[str, list[Recording]]:
    groups = defaultdict(list)
    for process in processes:
        groups[process.role].append(process)
    return groups


def compute_thread_cores(process: Recording, window: Window) -> dict[tuple[str, str], dict[str, float]]:
    """Returns the user, system and queued time of each thread in cores, by its name without digits and its id."""
    cores: dict[tuple[str, str], dict[str, float]] = defaultdict(lambda: defaultdict(float))
    for match in process.match_names(r"thread/(\w+)/(\d+)/(.*?)[-#\d ]*"):
        kind, thread_id, group = match.groups()
        cores[group, thread_id][kind] += process.compute_rate(match.string, window)
    return cores


def compute_machine_cores(process: Recording, window: Window) -> dict[str, float]:
    """A stolen core is one that the hypervisor withheld."""
    states = {"busy": "user|nice|system|irq|softirq", "steal": "steal", "iowait": "iowait", "idle": "idle"}
    return {name: process.sum_rates(f"machine/({pattern})", window) for name, pattern in states.items()}


def compute_sent_bytes_per_second(process: Recording, window: Window) -> float:
    """Returns the rate of the machine's busiest interface, because a tunnel's bytes pass several interfaces."""
    return max(process.compute_rate(match.string, window) for match in process.match_names("sent_bytes/.*"))


def print_machine_shares(processes: list[Recording], windows: dict[str, Window]) -> None:
    machines = defaultdict(list)
    for process in processes:
        machines[process.header["machine"]].append(process)
    rows = []
    for title, window in windows.items():
        cores_by_roles: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
        for residents in machines.values():
            cores = cores_by_roles[", ".join(sorted({process.role for process in residents}))]
            machine = compute_machine_cores(residents[0], window)
            total_cores = sum(process.compute_rate("cpu", window) for process in residents)
            cores["all"] += residents[0].header["core_count"]
            cores["computing"] += total_cores
            cores["other processes"] += machine.pop("busy") - total_cores
            for state, state_cores in machine.items():
                cores[state] += state_cores
            for process in residents:
                for (group, _), thread in compute_thread_cores(process, window).items():
                    kind = "sending" if SENDING_THREADS.match(group) else "disk" if DISK_THREADS.match(group) else ""
                    if kind:
                        cores[kind] += thread["user"] + thread["system"]
                        cores["computing"] -= thread["user"] + thread["system"]
        columns = ["computing", "sending", "disk", "iowait", "other processes", "steal", "idle"]
        for roles, cores in sorted(cores_by_roles.items()):
            rows.append([title, roles, int(cores["all"]), *(100 * cores[name] / cores["all"] for name in columns)])
    print_table("Percent of the machines' cores", ["step", "machines of", "cores", *columns], rows)


def print_threads(processes: list[Recording], window: Window) -> None:
    rows: list[Sequence[object]] = []
    for role, members in group_by_role(processes).items():
        groups: dict[str, list[dict[str, float]]] = defaultdict(list)
        for process in members:
            for (group, _), thread in compute_thread_cores(process, window).items():
                groups[group].append(thread)
        role_rows = []
        for group, threads in groups.items():
            user, system, queued = (sum(thread[kind] for thread in threads) for kind in ("user", "system", "queued"))
            busiest = max(thread["user"] + thread["system"] for thread in threads)
            role_rows.append((role, group, user + system, system, queued, busiest))
        role_rows.sort(key=lambda row: -row[2])
        rows.extend(row for row in role_rows if row[2] >= MIN_LISTED_CORES * len(members))
        rows.append((role, "all", sum(process.compute_rate("cpu", window) for process in members), None, None, None))
    header = ["role", "threads", "cores", "in the kernel", "waiting for a core", "busiest thread"]
    print_table("Cores by thread", header, rows)


def print_processes(processes: list[Recording], window: Window) -> None:
    rows = []
    for process in processes:
        sync_count = process.compute_increase("skyline_raft_fsync_seconds_count", window)
        sync_seconds = process.compute_increase("skyline_raft_fsync_seconds_sum", window)
        rows.append(
            [
                process.name,
                process.role,
                process.header["loop_ms"],
                process.compute_rate("cpu", window),
                process.sum_rates("thread/queued/.*", window),
                process.compute_rate("machine/steal", window),
                100 * process.sum_rates("jvm_gc_pause_seconds_sum.*", window),
                compute_sent_bytes_per_second(process, window) / 1e6,
                process.compute_rate("skyline_raft_written_bytes_total", window) / 1e6,
                1000 * sync_seconds / sync_count if sync_count else None,
                process.get_value("skyline_process_rss_bytes", window.end) / 1e9,
            ]
        )
    header = ["process", "role", "fixed loop ms", "cores", "waiting for a core", "steal", "GC pauses %"]
    print_table("Processes", [*header, "machine's MB/s sent", "log MB/s", "sync ms", "RSS GB"], rows)
