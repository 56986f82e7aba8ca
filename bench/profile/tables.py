"""Formats the report's tables as Markdown."""
import math
from typing import Iterable, Sequence


def format_cell(value: object) -> str:
    if isinstance(value, float) and math.isfinite(value):
        return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.1f}" if abs(value) >= 10 else f"{value:.2f}"
    return "-" if value is None else str(value)


def print_table(title: str, header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"\n### {title}\n")
    for row in (header, ["---"] * len(header), *rows):
        print("| " + " | ".join(map(format_cell, row)) + " |")


def summarize_spread(values: dict[str, float]) -> list[object]:
    """Returns the count, the median, the 90th percentile and the highest of values, and the name of the highest."""
    names = sorted(values, key=lambda name: values[name])
    if not names:
        return [0, None, None, None, None]
    return [len(names), *(values[names[math.ceil(share * len(names)) - 1]] for share in (0.5, 0.9, 1)), names[-1]]
