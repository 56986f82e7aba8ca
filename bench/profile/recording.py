"""Reads the sample files of a run."""
import bisect
import dataclasses
import json
import math
import re
from collections import defaultdict
from pathlib import Path
from typing import Any, Iterable, Iterator


@dataclasses.dataclass(frozen=True)
class Window:
    """An interval of Unix times."""

    start: float
    end: float

    @property
    def seconds(self) -> float:
        return self.end - self.start


class Recording:
    """The samples and the log of one process."""

    def __init__(self, path: Path) -> None:
        # A line without its line feed was still being written.
        header_line, *sample_lines = path.read_text().split("\n")[:-1]
        self.path = path
        self.header: dict[str, Any] = json.loads(header_line)
        self.name: str = self.header["name"]
        self.role: str = self.header["role"]
        self.times: list[float] = []
        self.changes: dict[str, list[tuple[int, float]]] = defaultdict(list)
        for index, sample in enumerate(map(json.loads, sample_lines)):
            self.times.append(sample.pop("time"))
            for name, value in sample.items():
                self.changes[name].append((index, value))

    def get_value(self, name: str, time: float) -> float:
        """Returns the value in the sample nearest to time."""
        index = self.find_sample(time)
        changes = self.changes.get(name, [])
        count = bisect.bisect_right(changes, (index, math.inf))
        return changes[count - 1][1] if count else 0

    def find_sample(self, time: float) -> int:
        index = bisect.bisect_left(self.times, time)
        is_previous_nearer = index == len(self.times) or time - self.times[index - 1] < self.times[index] - time
        return index - 1 if index > 0 and is_previous_nearer else index

    def compute_increase(self, name: str, window: Window) -> float:
        """A counter that decreases has restarted from 0."""
        first, last = self.find_sample(window.start), self.find_sample(window.end)
        increase = previous = 0.0
        for index, value in self.changes.get(name, []):
            if first < index <= last:
                increase += value - previous if value >= previous else value
            previous = value
        return increase

    def compute_rate(self, name: str, window: Window) -> float:
        seconds = self.times[self.find_sample(window.end)] - self.times[self.find_sample(window.start)]
        return self.compute_increase(name, window) / seconds if seconds else 0

    def sum_rates(self, pattern: str, window: Window) -> float:
        return sum(self.compute_rate(match.string, window) for match in self.match_names(pattern))

    def match_names(self, pattern: str) -> Iterator[re.Match[str]]:
        return filter(None, map(re.compile(pattern).fullmatch, self.changes))

    def find_time_of_share(self, name: str, share: float, window: Window) -> float | None:
        """Returns when a value first made that share of its rise in the window, or None if it did not rise."""
        first, last = self.get_value(name, window.start), self.get_value(name, window.end)
        times = (self.times[index] for index, value in self.changes[name] if value >= first + share * (last - first))
        return next((time for time in times if time >= window.start), None) if last > first else None

    def find_log_time(self, text: str) -> float:
        """Returns the time of the first line of a driver's log that contains text."""
        for line in self.path.with_suffix(".log").read_text().splitlines():
            if text in line:
                return float(line.partition(" ")[0])
        raise ValueError(f"the log of {self.name} has no line with {text!r}")


class Histogram:
    """The sum of the increases of one Prometheus histogram on some nodes."""

    def __init__(self, nodes: Iterable[Recording], metric: str, labels: str, window: Window) -> None:
        self.cumulative_counts: dict[float, float] = defaultdict(float)
        self.total_seconds = 0.0
        pattern = re.escape(f"{metric}_bucket{{{labels}") + r',?le="(.*)"\}'
        for node in nodes:
            self.total_seconds += node.compute_increase(f"{metric}_sum" + (f"{{{labels}}}" if labels else ""), window)
            for match in node.match_names(pattern):
                self.cumulative_counts[float(match.group(1))] += node.compute_increase(match.string, window)
        self.count = self.cumulative_counts.get(math.inf, 0)

    def compute_mean_ms(self) -> float:
        return 1000 * self.total_seconds / self.count

    def compute_quantile_ms(self, share: float) -> float:
        """Interpolates within a bucket. A quantile above the highest finite bound is infinite."""
        lower_bound = lower_count = 0.0
        for bound, count in sorted(self.cumulative_counts.items()):
            if count >= share * self.count:
                return 1000 * (
                    lower_bound + (bound - lower_bound) * (share * self.count - lower_count) / (count - lower_count)
                )
            lower_bound, lower_count = bound, count
        raise ValueError("the histogram is empty")
