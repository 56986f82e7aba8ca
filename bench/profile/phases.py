"""The tables of the durations of phases."""
from typing import Any

from recording import Histogram, Recording, Window
from tables import print_table, summarize_spread

PHASES = (
    "admission",
    "write",
    "proposal_wait",
    "commit",
    "propagation",
    "seal_wait",
    "seal",
    "cut_wait",
    "evaluation",
    "flush_wait",
)
SPREAD_HEADER = ["count", "median", "90%", "last", "which"]
LISTED_ENGINE_COUNT = 4


def compute_engine_means_ms(nodes: list[Recording], phase: str, window: Window) -> dict[tuple[str, str], float]:
    """Returns the mean duration of phase by engine name and node name. It is empty unless engines time that phase."""
    means = {}
    for node in nodes:
        for match in node.match_names(rf'skyline_engine_phase_seconds_count\{{engine="(.*)",phase="{phase}"\}}'):
            count = node.compute_increase(match.string, window)
            if count > 0:
                seconds = node.compute_increase(match.string.replace("_count", "_sum", 1), window)
                means[match.group(1), node.name] = 1000 * seconds / count
    return means


def print_update_phases(nodes: list[Recording], window: Window, title: str) -> None:
    rows = []
    histograms = [(phase, "skyline_phase_seconds", f'phase="{phase}"') for phase in PHASES]
    for phase, metric, labels in [*histograms, ("end to end at gateways", "skyline_gateway_end_to_end_seconds", "")]:
        total = Histogram(nodes, metric, labels, window)
        if total.count > 0:
            means = {" on ".join(key): mean for key, mean in compute_engine_means_ms(nodes, phase, window).items()}
            if not means:
                by_node = {node.name: Histogram([node], metric, labels, window) for node in nodes}
                means = {name: each.compute_mean_ms() for name, each in by_node.items() if each.count > 0}
            quantiles = [total.compute_quantile_ms(share) for share in (0.5, 0.99)]
            rows.append([phase, total.compute_mean_ms(), *quantiles, *summarize_spread(means)])
    print_table(
        f"{title}, in ms: single updates, and the means of nodes, partitions or zones",
        ["phase", "mean", "p50", "p99", *SPREAD_HEADER],
        rows,
    )


def print_slowest_engines(nodes: list[Recording], window: Window) -> None:
    rows = []
    for phase, fields in (("seal", ["truck_count"]), ("evaluation", ["query_count", "candidate_count"])):
        means = compute_engine_means_ms(nodes, phase, window)
        keys = sorted(means, key=lambda key: -means[key])
        for rank in sorted({*range(LISTED_ENGINE_COUNT), len(keys) // 2} & set(range(len(keys)))):
            engine, node_name = keys[rank]
            work = ", ".join(
                f"{field} {max(node.get_value(f'status/{field}/{engine}', window.end) for node in nodes):,.0f}"
                for field in fields
            )
            rows.append([phase, f"{rank + 1} of {len(keys)}", engine, node_name, means[keys[rank]], work])
    print_table("The slowest engines, and the median one", ["phase", "rank", "engine", "node", "mean ms", "work"], rows)


def find_finish_seconds(nodes: list[Recording], pattern: str, window: Window) -> dict[str, float]:
    """Returns when each value that matches pattern had made 99% of its rise, by its group 1 or else its node."""
    seconds = {}
    for node in nodes:
        for match in node.match_names(pattern):
            time = node.find_time_of_share(match.string, 0.99, window)
            if time is not None:
                seconds[match.group(1) if match.groups() else node.name] = time - window.start
    return seconds


def print_preparation(
    drivers: list[Recording], nodes: list[Recording], loading: Window, opening: Window, result: dict[str, Any]
) -> None:
    def list_driver_seconds(text: str, window: Window) -> dict[str, float]:
        return {driver.name: driver.find_log_time(text) - window.start for driver in drivers}

    steps = [
        ("loading", "drivers", list_driver_seconds("loaded the fleet", loading)),
        ("loading", "nodes", find_finish_seconds(nodes, "skyline_updates_applied_total", loading)),
        ("loading", "partitions", find_finish_seconds(nodes, "status/truck_count/(.*)", loading)),
        ("opening", "drivers", list_driver_seconds("subscribed in", opening)),
        ("opening", "gateways", find_finish_seconds(nodes, "skyline_gateway_queries", opening)),
        ("opening", "zones", find_finish_seconds(nodes, "status/query_count/(.*)", opening)),
    ]
    rows = [[step, units, *summarize_spread(seconds)] for step, units, seconds in steps]
    print_table("Seconds until the preparation's steps had finished", ["step", "of", *SPREAD_HEADER], rows)
    latencies = (f"{name} {result[f'initial_subscribe_{name}_ms']} ms" for name in ("p50", "p99", "max"))
    print("\nOpening one query: " + ", ".join(latencies))
