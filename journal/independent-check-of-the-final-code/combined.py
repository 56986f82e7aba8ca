#!/usr/bin/python3
"""Records the histories of writers, holders, a feed consumer and queries under faults, and checks the promises. Exits with 1 after a violation."""
import argparse
import asyncio
import bisect
import collections
import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time

import aiohttp

import cluster as cluster_module
import fleet as fleet_module
import oracle

parser = argparse.ArgumentParser(description=__doc__)
for name, default in dict(seed=1, nodes=3, trucks=600, queries=40, rate=1000, duration=20, samples=3000, partitions=6, faults="", kind="", settings="{}", java_options="-ea").items():
    parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
options = parser.parse_args()
cluster_module.enter_network_namespace()
rng = random.Random(options.seed)
fleet = fleet_module.Fleet(random.Random(options.seed), options.trucks, options.kind)
cluster = cluster_module.Cluster(tempfile.mkdtemp(prefix="combined-"), options.nodes, {"partition_count": options.partitions, "heap_mb": 1024, **json.loads(options.settings)},
                                 spare_count=2, java_options=options.java_options)
get_time_ms = cluster_module.get_time_ms
START_MS = get_time_ms()
TRANSPORT_ERRORS = (aiohttp.ClientError, asyncio.TimeoutError, ConnectionError, json.JSONDecodeError)
counts, violations, changes, samples, pending_updates, applied_keys = collections.Counter(), [], [], [], [], []
updates_by_truck, hold_intervals = collections.defaultdict(list), collections.defaultdict(list)
acknowledgement_times, acknowledged_cuts, feed_cursor = [0], [()], [0]
used_times, watches, backups = set(), [], []
is_loading = True


def log_message(text):
    print(f"[{(get_time_ms() - START_MS) / 1000:6.1f}] {text}", flush=True)


def report_violation(promise, text):
    violations.append(promise)
    if violations.count(promise) <= 4:
        log_message(f"VIOLATION {promise}: {text}"[:1800])


def covers_cut(cut, required):
    return all(a >= b for a, b in itertools.zip_longest(cut, required, fillvalue=0))


def draw_url():
    return f"http://127.0.0.1:{cluster.get_port(rng.choice(cluster.member_ids))}"


async def call_api(path, body, timeout_s=8):
    try:
        async with session.post(draw_url() + path, json=body, timeout=aiohttp.ClientTimeout(total=timeout_s)) as response:
            result = await response.json(content_type=None)
    except TRANSPORT_ERRORS:
        result = None
    result = result or {"error": {"code": "TRANSPORT"}}
    if "error" in result:
        counts[f"{path} {result['error']['code']}"] += 1
        if result["error"]["code"] in ("INTERNAL", "INVALID_ARGUMENT", "OUT_OF_RANGE"):
            report_violation("error_code", f"{path} {result} for {body}")
        await asyncio.sleep(0.05)
    return result


def record_acknowledgements(results):
    cut = list(acknowledged_cuts[-1])
    for result in results:
        cut += [0] * (result["partition"] + 1 - len(cut))
        cut[result["partition"]] = max(cut[result["partition"]], result["sequence"])
    acknowledgement_times.append(get_time_ms())
    acknowledged_cuts.append(tuple(cut))


def stamp_update(update, delay_ms=0):
    time_ms = int(time.time() * 1000) - delay_ms
    while (update["truck_id"], time_ms) in used_times:
        time_ms += 1
    used_times.add((update["truck_id"], time_ms))
    update["observed_at_ms"] = time_ms
    updates_by_truck[update["truck_id"]].append(update)
    return update


async def send_updates(updates):
    results = (await call_api("/v1/updates", {"updates": updates})).get("results") or [{"error": {"code": "UNAVAILABLE"}}] * len(updates)
    record_acknowledgements([result for result in results if "error" not in result])
    for update, result in zip(updates, results):
        if "error" in result:
            pending_updates.append(update)
            if result["error"]["code"] not in ("UNAVAILABLE", "RESOURCE_EXHAUSTED", "DEADLINE_EXCEEDED"):
                report_violation("error_code", f"{result} for {update}")
        elif result["applied"]:
            applied_keys.append((result["truck_id"], result["partition"], result["sequence"]))
        counts["updates_failed" if "error" in result else "updates_acknowledged"] += 1


async def retry_pending_updates():
    for _ in range(300):
        batch, pending_updates[:] = pending_updates[:2000], pending_updates[2000:]
        if not batch:
            return
        await send_updates(batch)
    report_violation("recovery", f"{len(pending_updates)} updates are still refused")


async def run_writer():
    while is_loading:
        updates = [stamp_update(fleet.draw_update(f"T{int(options.trucks * rng.random() ** 1.5)}"), rng.randrange(20_000) if rng.random() < 0.03 else 0)
                   for _ in range(options.rate // 40)]
        if options.faults:
            # No later update can hide the loss of this one.
            updates.append(stamp_update({"truck_id": f"U{len(used_times)}", "price_per_mile": 9, "rating": 1, "hours_left": 1, "fixes": [fleet.draw_pickup() | {"weight": 1}]}))
        await asyncio.gather(send_updates(updates), asyncio.sleep(0.1))


async def read_feed_page():
    page = await call_api("/v1/changes", {"after": feed_cursor, "wait_ms": 300})
    if "error" not in page:
        changes.extend(page["changes"])
        if not covers_cut(page["through"], feed_cursor):
            report_violation("feed", f"the cursor fell from {feed_cursor} to {page['through']}")
        feed_cursor[:] = page["through"]


async def run_feed_consumer():
    while is_loading:
        await asyncio.gather(read_feed_page(), asyncio.sleep(0.2))


async def run_holder(holder_index):
    for attempt in itertools.count():
        if not is_loading:
            return
        request = {"truck_id": f"T{rng.randrange(3)}", "hold_id": f"{holder_index}-{attempt}"}
        result = await call_api("/v1/holds", request)
        code = result.get("error", {}).get("code")
        if code is None:
            start_ms = get_time_ms()
            record_acknowledgements([result])
            await asyncio.sleep(rng.uniform(0, 0.8))
            hold_intervals[request["truck_id"]].append((start_ms, get_time_ms()))
        if code not in ("ALREADY_EXISTS", "NOT_FOUND", "FAILED_PRECONDITION"):
            while "error" in await call_api("/v1/holds/release", request):
                pass
        await asyncio.sleep(rng.uniform(0, 0.4))


async def run_one_shots():
    while is_loading:
        query, earlier_cut = fleet.draw_query(), acknowledged_cuts[-1]
        min_cut = rng.choice([(), rng.choice(watches).cut or ()])
        answer = await call_api("/v1/skyline", {**query, "min_cut": min_cut})
        if "error" not in answer:
            if not covers_cut(answer["cut"], min_cut) or not answer["stale"] and not covers_cut(answer["cut"], earlier_cut):
                report_violation("one_shot_cut", f"{answer['cut']} with min_cut {min_cut} after {earlier_cut}")
            samples.append((tuple(answer["cut"]), query, {member["truck_id"]: member for member in answer["trucks"]}, answer["total_count"], "one-shot"))
        await asyncio.sleep(0.3)


class Watch:
    def __init__(self, query_id):
        self.query_id, self.has_details = query_id, rng.random() < 0.15
        self.query = fleet.draw_query()
        self.members, self.cut, self.token, self.is_stale = {}, None, None, True

    def create_subscription(self):
        self.revision, self.queries = 0, [None, self.query]
        command = {"query_id": self.query_id, **self.query, "include_details": self.has_details}
        if self.cut is not None:
            command.update({"resume": {"token": self.token, "cut": self.cut}} if self.token and rng.random() < 0.85 else {"min_cut": self.cut})
        return {"subscribe": command}

    def create_move(self):
        self.query = fleet.draw_query() if rng.random() < 0.15 else {**self.query, "pickup": fleet.draw_pickup(self.query["pickup"])}
        is_pickup_only = {**self.queries[-1], "pickup": 0} == {**self.query, "pickup": 0}
        self.queries.append(self.query)
        return {"move": {"query_id": self.query_id, **({"pickup": self.query["pickup"]} if is_pickup_only else {**self.query, "clear_limits": True, "clear_window": True})}}

    def apply_entry(self, frame, entry):
        cut = tuple(frame["cut"])
        if self.cut and not covers_cut(cut, self.cut) or entry["revision"] < self.revision:
            report_violation("monotonic_cuts", f"{self.query_id}: {self.cut} revision {self.revision}, then {cut} revision {entry['revision']}")
        cause = ("resumed" if self.revision == 0 and not entry["reset"] else "reset" if entry["reset"] else "moved" if entry["revision"] != self.revision
                 else "new token" if entry.get("resume_token") else "delta")
        if entry["reset"]:
            self.members = {}
        for truck_id in entry["removals"]:
            self.members.pop(truck_id, None)
        self.members.update((member["truck_id"], member) for member in entry["upserts"])
        if cause != "delta" or cut != self.cut and rng.random() < 0.3:
            samples.append((cut, {**self.queries[entry["revision"]], "include_details": self.has_details}, dict(self.members), entry.get("total_count"), cause))
        self.cut, self.revision, self.is_stale, self.token = cut, entry["revision"], frame["stale"], entry.get("resume_token") or self.token


async def send_moves(socket, own_watches):
    while True:
        await asyncio.sleep(rng.expovariate(len(own_watches) / 6))
        if is_loading:
            await socket.send_json(rng.choice(own_watches).create_move())


async def run_stream(own_watches):
    by_id = {watch.query_id: watch for watch in own_watches}
    while True:
        mover = None
        try:
            socket = await asyncio.wait_for(session.ws_connect(draw_url() + "/v1/watch", max_msg_size=0, timeout=0.2), 2)
            try:
                await socket.send_json({"sync_clock": {"client_time_ms": int(get_time_ms())}})
                for watch in own_watches:
                    await socket.send_json(watch.create_subscription())
                mover = asyncio.create_task(send_moves(socket, own_watches))
                end_ms = get_time_ms() + rng.uniform(3000, 30_000)
                while get_time_ms() < end_ms or not is_loading:
                    message = await socket.receive(10)
                    if message.type != aiohttp.WSMsgType.TEXT:
                        break
                    frame = json.loads(message.data)
                    if "error" in frame:
                        counts["watch " + frame["error"]["code"]] += 1
                        if frame["error"]["code"] not in ("RESOURCE_EXHAUSTED", "UNAVAILABLE"):
                            report_violation("error_code", frame)
                        by_id.get(frame["error"].get("query_id"), Watch("")).query = fleet.draw_query()
                        break
                    if frame.get("answers") and not frame["stale"] and "sent_at_ms" in frame:
                        counts["fresh_frames"] += 1
                        required = acknowledged_cuts[bisect.bisect(acknowledgement_times, frame["sent_at_ms"] - 2000) - 1]
                        if not covers_cut(frame["cut"], required):
                            report_violation("no_mixing", f"{frame['cut']} lacks {required}")
                    for entry in frame.get("answers", []):
                        by_id[entry["query_id"]].apply_entry(frame, entry)
            finally:
                if mover:
                    mover.cancel()
                socket._response.close()
        except TRANSPORT_ERRORS:
            pass
        await asyncio.sleep(rng.uniform(0, 0.5))


def inject_fault(fault):
    """A fault is a list of steps that + joins. A step that has no repair of its own is repaired after the last one."""
    node_ids = rng.sample(cluster.member_ids, len(cluster.member_ids))
    for step in fault.split("+"):
        node_id, other_id = node_ids[0], node_ids[-1]
        if step in ("kill", "restart", "empty"):
            cluster.kill_node(node_id, signal.SIGTERM if step == "restart" else signal.SIGKILL)
            if step == "empty":
                shutil.rmtree(cluster.get_data_directory(node_id))
        elif step == "all":
            for node_id in node_ids:
                cluster.kill_node(node_id)
        elif step in ("pause", "slow", "flap"):
            for stop_s, run_s in {"pause": [(4, 0)], "slow": [(0.45, 0.05)] * 24, "flap": [(1.2, 1)] * 6}[step]:
                node_id = rng.choice(node_ids) if step == "flap" else node_id
                cluster.pause_node(node_id)
                time.sleep(stop_s)
                cluster.resume_node(node_id)
                time.sleep(run_s)
        elif step in ("link", "oneway", "isolate"):
            links = [(node_id, other) for other in ([other_id] if step == "link" else node_ids[1:])]
            cluster.drop_packets(step, links if step == "oneway" else links + [link[::-1] for link in links])
        elif step == "grow":
            count = len(cluster.get_status()["partitions"]) + 2
            log_message(cluster_module.call_api(cluster.get_port(other_id), "/v1/partitions", {"partition_count": count}))
        elif step == "add":
            cluster.member_ids.append(max(cluster.member_ids) + 1)
            cluster.start_node(cluster.member_ids[-1])
        elif step == "drain":
            log_message(cluster_module.call_api(cluster.get_port(other_id), f"/v1/nodes/{node_id}/drain", {}))
        elif step == "backup":
            path = f"{cluster.directory}/backup-{len(backups)}.jsonl"
            urls = ",".join(f"http://127.0.0.1:{cluster.get_port(node_id)}" for node_id in node_ids)
            backups.append((path, acknowledged_cuts[-1], subprocess.Popen([cluster_module.SKYLINE, "backup", "--output", path, "--url", urls])))
        elif step != "wait":
            raise ValueError(f"the fault step is {step}")
        time.sleep(rng.uniform(0.2, 2.5))
    time.sleep(rng.uniform(1, 4))
    cluster.restore_links()
    for node_id in set(node_ids) - set(cluster.processes):
        cluster.start_node(node_id)
    if not any(cluster.wait_until_ready(30) for _ in range(5)):
        report_violation("recovery", f"after {fault}: {[cluster_module.call_api(cluster.get_port(node_id), '/readyz') for node_id in cluster.member_ids]}")
    time.sleep(3)


def check_backups(history):
    """Compares each backup with the feed at its cut, and the answers of a cluster that is restored from the last one with the oracle."""
    path = None
    for next_path, earlier_cut, _ in (backup for backup in backups if backup[2].wait() == 0):
        path = next_path
        with open(path) as backup_file:
            header, *rows, _ = map(json.loads, backup_file)
        cut = tuple(header["summary"]["cut"])
        rows_by_id = {row["update"]["truck_id"]: row for row in rows}
        expected = [history.changes[index] for index in history.list_changes_at(cut)]
        counts["backups"] += 1
        if not covers_cut(cut, earlier_cut) or len(rows_by_id) != len(rows) or header["summary"]["truck_count"] != len(expected):
            report_violation("backup", f"{header} has {len(rows)} rows after {earlier_cut}, expected {len(expected)} trucks")
        for change in expected:
            row = rows_by_id[change["truck_id"]]
            if row["version"] != change["version"] or any(row["update"].get(name) != change["truck"].get(name) for name in (*fleet_module.REQUIRED_FIELDS, "held")):
                report_violation("backup", f"{row}, expected {change}")
    if path:
        target = cluster_module.Cluster(cluster.directory + "/restored", 1, {"partition_count": 3})
        try:
            any(target.start_all(60) if attempt == 0 else target.wait_until_ready(60) for attempt in range(4))
            subprocess.run([cluster_module.SKYLINE, "restore", path, "--timeout", "600", "--url", f"http://127.0.0.1:{target.get_port(1)}"], check=True)
            for query in (fleet.draw_query() for _ in range(30)):
                status, answer = cluster_module.call_api(target.get_port(1), "/v1/skyline", query, 35)
                counts[f"restored queries {status}"] += 1
                error = status == 200 and history.find_error(query, cut, {member["truck_id"]: member for member in answer["trucks"]}, answer["total_count"])
                if error:
                    report_violation("restore", error)
        finally:
            target.stop_all()


def check_history():
    last_versions = {}
    for change in changes:
        if change["version"] <= last_versions.get(change["truck_id"], -1):
            report_violation("feed", f"out of order: {change}")
        last_versions[change["truck_id"]] = change["version"]
    for key in set(applied_keys) - {(change["truck_id"], change["partition"], change["sequence"]) for change in changes}:
        report_violation("durability", f"{key} is not in the feed")
    records = {change["truck_id"]: change.get("truck") for change in changes}
    for truck_id, updates in updates_by_truck.items():
        expected, record = fleet_module.apply_update_rules(updates), records.get(truck_id)
        if (expected is None) != (record is None) or expected and any(
                sorted(record.get(name, [])) != sorted(value) if name == "tags" else record.get(name) != value for name, value in expected.items()):
            report_violation("durability", f"{truck_id} is {record}, expected {expected}")
    for truck_id, intervals in hold_intervals.items():
        intervals.sort()
        counts["holds"] += len(intervals)
        if any(later[0] < earlier[1] for earlier, later in zip(intervals, intervals[1:])):
            report_violation("holds", f"two holds of {truck_id} overlap")
    history = oracle.History(changes)
    covered = [sample for sample in samples if covers_cut(feed_cursor, sample[0])]
    chosen = sorted(rng.sample(covered, min(len(covered), options.samples)), key=lambda sample: sample[0])
    for cut, query, members, total_count, cause in chosen:
        counts["answers"] += 1
        counts["answers " + cause] += 1
        error = history.find_error(query, cut, members, total_count)
        if error:
            report_violation("exactness", f"{cause}: {error}; {query} at {cut}")
    check_backups(history)
    counts["max_error"] = history.max_error
    if not any(history.find_error(query, chosen[0][0], members, total_count) for _, query, members, total_count, _ in chosen[-30:]):
        report_violation("checker", "the last answers also pass at the first cut")
    for node_id in cluster.member_ids:
        with open(f"{cluster.directory}/node-{node_id}.log", errors="replace") as log_file:
            for line in re.findall(r".*(?:AssertionError|failed and will|NullPointer|OutOfBounds|IllegalState|OutOfMemory).*\n.*\n.*", log_file.read()):
                report_violation("log", f"node {node_id}: {line}")


async def run_scenario():
    global session, is_loading
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        pending_updates.extend(stamp_update(fleet.create_full_update(f"T{index}"), 30_000) for index in range(options.trucks))
        await retry_pending_updates()
        watches.extend(Watch(f"q{index}") for index in range(options.queries))
        streams = [asyncio.create_task(run_stream(watches[index::4])) for index in range(4)]
        tasks = asyncio.gather(run_feed_consumer(), run_one_shots(), *(run_writer() for _ in range(4)), *(run_holder(index) for index in range(4)))
        # Short sleeps make the duration exclude pauses of this process.
        for _ in range(options.duration):
            await asyncio.sleep(1)
        for fault in filter(None, options.faults.split(",")):
            log_message("fault " + fault)
            await asyncio.to_thread(inject_fault, fault)
        is_loading = False
        await tasks
        await retry_pending_updates()
        for _ in range(300):
            await asyncio.gather(read_feed_page(), asyncio.sleep(0.2))
            if covers_cut(feed_cursor, acknowledged_cuts[-1]) and all(not watch.is_stale and covers_cut(watch.cut, acknowledged_cuts[-1]) for watch in watches):
                break
        else:
            report_violation("recovery", f"feed {feed_cursor}; late queries {[watch.query for watch in watches if watch.is_stale][:3]}; {cluster.get_status()}")
        for stream in streams:
            if stream.done():
                stream.result()
            stream.cancel()
        await read_feed_page()
    for node_id, process in cluster.processes.items():
        if process.poll() is not None:
            report_violation("recovery", f"node {node_id} has exited")
        metrics = str(cluster_module.call_api(cluster.get_port(node_id), "/metrics")[1])
        counts["promotions"] += sum(int(float(value)) for value in re.findall(r"^skyline_gateway_promotions_total\S* (\S+)", metrics, re.M))


log_message(f"{sys.argv[1:]} {fleet.describe()}")
try:
    if not any(cluster.start_all(60) if attempt == 0 else cluster.wait_until_ready(60) for attempt in range(4)):
        sys.exit("the cluster is not ready")
    asyncio.run(run_scenario())
finally:
    cluster.stop_all()
check_history()
print("RESULT", json.dumps({"seed": options.seed, "violations": collections.Counter(violations), **dict(sorted(counts.items()))}), cluster.directory if violations else "")
if not violations:
    shutil.rmtree(cluster.directory)
sys.exit(bool(violations))
