"""The order of a window, and the fields that a move removes with it."""

import math
from collections.abc import Iterable, Mapping
from typing import Any

from .messages import Member, Query

WINDOW_FIELDS = ("order_by", "score_weights", "limit", "offset")


def list_removed_fields(changes: Query) -> tuple[str, ...]:
    """Removing the limit removes the whole window, and leaving the order "score" its weights."""
    if changes.get("limit", 0) is None:
        return WINDOW_FIELDS
    return () if changes.get("order_by", "score") == "score" else ("score_weights",)


def sort_members(members: Iterable[Member], query: Query) -> list[Member]:
    """Best first, then the nearer truck, then the lower id. The order of code points is that of UTF-8."""
    return sorted(
        members, key=lambda member: (_compute_key(member, query), member["expected_distance_miles"], member["truck_id"])
    )


def _compute_key(member: Member, query: Query) -> float:
    """Rounds as the server does, so that values which differ only by a rounding error are ties."""
    truck = member["truck"]
    match query.get("order_by"):
        case "price_per_mile":
            return truck["price_per_mile"]
        case "distance":
            return member["expected_distance_miles"]
        case "rating":
            return -truck["rating"]
        case "hours_left":
            return -truck["hours_left"]
        case "score":
            # As in the API, None means absent, and a number may be a string.
            given: Mapping[str, Any] = query.get("score_weights") or {}
            weights = {name: float(value or 0) for name, value in given.items()}
            score = (
                weights.get("price_per_mile", 0) * truck["price_per_mile"]
                + weights.get("distance_miles", 0) * member["expected_distance_miles"]
                - weights.get("rating", 0) * truck["rating"]
                - weights.get("hours_left", 0) * truck["hours_left"]
            )
            return math.floor(score * 1e9 + 0.5)
        case _:
            return -math.floor(member["probability"] * 1e12 + 0.5)
