#!/usr/bin/env python3
"""Runs the next line of plan.txt on a new cluster, and prints a summary of under 2,000 characters.

A line is `BUILD [driver=BUILD] [timeout=SECONDS] [NAME=VALUE ...] -- BENCH_OPTIONS`. BUILD is a built checkout under
builds/, and NAME=VALUE sets an environment variable. The file `next-index` counts the lines that have run.
"""
import json, os, re, shlex, shutil, signal, subprocess, sys, tempfile, threading, time, urllib.request
from collections import Counter
from pathlib import Path

ROOT = Path(__file__).resolve().parent
PROGRESS = re.compile(r"(warm-up|measure) +\d+ s: (\d+) updates/s \| end-to-end p50 (\S+) p99 (\S+) max (\d+).*server (\S+) driver (\S+)")
FIELDS = dict(held="load_held", rate="updates_per_second", offered="offered_updates_per_second", p50="end_to_end_p50_ms",
              p99="end_to_end_p99_ms", max="end_to_end_max_ms", late="late_percent", wmax="warmup_end_to_end_max_ms",
              fresh99="freshness_p99_ms", freshmax="freshness_max_ms", ack99="ack_p99_ms", move99="move_p99_ms", sub99="subscribe_p99_ms",
              lag99="driver_lag_p99_ms", hold99="hold_p99_ms", hfail="holds_failed", cores="server_cores", drv="driver_cores",
              mb="server_rss_mb", egress="egress_mb_per_second", shipped="shipped_per_update", zones="zone_count",
              resets="queries_reset", disc="disconnects", ufail="updates_failed", qfail="queries_failed",
              ok="answers_verified", wrong="answers_wrong", regress="cut_regressions", drain="drain_seconds",
              load="fleet_load_seconds", subs="initial_subscribe_seconds", acked="updates_acknowledged",
              unknown="updates_unknown", stalled="recorder_stalled_ms")


def take_plan_line():
    index_file = ROOT / "next-index"
    index = int(index_file.read_text()) if index_file.exists() else 0
    index_file.write_text(str(index + 1))
    lines = [line for line in (ROOT / "plan.txt").read_text().splitlines() if line.strip()]
    return lines[index] if index < len(lines) else None


def get_degraded_count(url):
    try:
        with urllib.request.urlopen(url + "/v1/status", timeout=3) as response:
            return json.load(response).get("degraded_zone_count", 0)
    except (OSError, ValueError):
        return "?"


def format_value(value):
    return f"{value:.{0 if abs(value) >= 100 else 2}f}" if isinstance(value, float) else str(value)


def kill_nodes(directory):
    for manifest in directory.rglob("cluster.json"):
        for node in json.loads(manifest.read_text())["nodes"]:
            try:
                if str(directory) in Path(f"/proc/{node['pid']}/cmdline").read_text():
                    os.kill(node["pid"], signal.SIGKILL)
            except (OSError, KeyError):
                pass


def summarize_warnings(directory):
    counts = Counter(re.sub(r"\d+", "#", line.split(" ", 1)[-1])[:110].strip()
                     for log in directory.rglob("*.log") if log.stat().st_size < 20e6
                     for line in log.read_text(errors="replace").splitlines() if re.search(r" (WARN|ERROR)|OutOfMemory", line) and "A tick of" not in line)
    return "\n".join(f"{count}x {text}" for text, count in counts.most_common(3))


def run_line(line):
    head, options = line.split(" -- ")
    build, *assignments = shlex.split(head)
    settings = dict(assignment.split("=", 1) for assignment in assignments)
    driver, timeout = settings.pop("driver", build), int(settings.pop("timeout", 220))
    faults = settings.pop("faults", None)
    environment = {**os.environ, **settings}
    directory = Path(tempfile.mkdtemp())
    command = [f"{ROOT}/builds/{driver}/bin/skyline", "bench", "--json", *shlex.split(options)]
    urls, intervals, other_lines, report = [], [], [], None
    table_rows = []
    start_time = time.time()
    try:
        if faults:
            command = [f"{ROOT}/builds/{build}/bench/faults/run", f"{directory}/faults", faults, *shlex.split(options)]
        elif "--fault" in options or "dispatch" in options:
            command += ["--data-dir", f"{directory}/cluster"]
        else:
            subprocess.run([f"{ROOT}/builds/{build}/bin/skyline", "cluster", "start", "--data-dir", f"{directory}/cluster", "--nodes", "3",
                            "--partitions", os.environ.get("PARTITION_COUNT", "40")], env=environment, check=True, timeout=100, stdout=subprocess.DEVNULL)
            urls = [node["url"] for node in json.loads((directory / "cluster/cluster.json").read_text())["nodes"]]
            command += ["--url", ",".join(urls)]
        process = subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, start_new_session=True)
        timer = threading.Timer(timeout, os.killpg, (process.pid, signal.SIGKILL))
        timer.start()
        for output in process.stdout:
            if faults and (match := re.search(r"INJECTING (\S+)|REPAIRED|measure .*? max (\d+) ms", output)):
                # One value per second, in tenths of a second, for the delays of 0.8 s and more.
                token = f"\n{match[1]}:" if match[1] else "R" if not match[2] else str(int(match[2]) // 100) if int(match[2]) >= 800 else "."
                intervals.append(token)
            elif faults and output.startswith("| "):
                table_rows.append(output.strip().replace(" | ", "|"))
            elif match := PROGRESS.match(output):
                phase, rate, _, p99, maximum, cores, _ = match.groups()
                intervals.append(f"{phase[0]}{int(rate) // 1000}k/{p99}/{maximum}/{cores}/{get_degraded_count(urls[0]) if urls else '-'}")
            elif output.startswith("{"):
                report = json.loads(output)
            else:
                other_lines.append(output.strip()[:130])
        exit_code = process.wait()
        timer.cancel()
    finally:
        kill_nodes(directory)
    summary = [line, f"exit={exit_code} seconds={time.time() - start_time:.0f}"]
    if report:
        summary.append(" ".join(f"{name}={format_value(report[field])}" for name, field in FIELDS.items() if report.get(field) is not None))
        for fault in report.get("faults", []):
            summary.append("{} max={} p99={} reset%={} writes={}".format(*(fault.get(field) for field in (
                "fault", "end_to_end_max_ms", "end_to_end_p99_ms", "reset_total_percent", "writes_ms")))
                + (f" fresh_after_heal={fault.get('fresh_after_heal_ms')}" if fault["fault"] == "restart-all" else ""))
        if "violations" in report:
            summary.append(f"violations={ {name: count for name, count in report.items() if name.endswith('_violations') and count} }")
            summary += [text[:200] for text in report["violations"][:3]]
    summary += table_rows[2:]
    summary.append(re.sub(r"(\. ){2,}", lambda run: f"({len(run[0]) // 2}s) ", " ".join(intervals) + " "))
    if exit_code or not report:
        summary += other_lines[-5:]
    summary.append(summarize_warnings(directory))
    shutil.rmtree(directory, ignore_errors=True)
    print("\n".join(summary)[:1950])


if __name__ == "__main__":
    plan_line = take_plan_line()
    deadline_file = ROOT / "deadline"
    if plan_line and deadline_file.exists() and time.time() > int(deadline_file.read_text()):
        print("skipped after the deadline:", plan_line)
    elif plan_line:
        run_line(plan_line)
