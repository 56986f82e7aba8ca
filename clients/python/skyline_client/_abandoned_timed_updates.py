import json

from ._expiring_map import ExpiringMap

# A valid time is at most this far ahead of the cluster's clock.
_RETENTION_SECONDS = 300
# Exceeds the difference between the clocks of two nodes.
_CLOCK_TOLERANCE_MS = 10_000


class AbandonedTimedUpdates:
    """The updates with a time that have failed, but may still apply.

    If that time is ahead of the cluster's clock, such an update would undo a later one without a time. It cannot once
    it has applied, so the writer repeats it first.
    """

    def __init__(self) -> None:
        # The time and the JSON of the newest update with each set of fields.
        self._updates_by_truck_id = ExpiringMap[dict[frozenset[str], tuple[float, str]]](_RETENTION_SECONDS)

    def add_update(self, truck_id: str, update_json: str) -> None:
        update = json.loads(update_json)
        try:
            entry = (float(update["observed_at_ms"]), update_json)
        except (TypeError, ValueError, OverflowError):
            # No attempt with such a time can apply.
            return
        fields = frozenset(name for name, value in update.items() if value is not None)
        updates = self._updates_by_truck_id.get(truck_id) or {}
        if fields not in updates or entry[0] > updates[fields][0]:
            updates[fields] = entry
        self._updates_by_truck_id.set(truck_id, updates)

    def has_truck(self, truck_id: str) -> bool:
        return self._updates_by_truck_id.get(truck_id) is not None

    def take_future_updates(self, truck_id: str, cluster_time_ms: float) -> list[str]:
        """Forgets the truck's updates, and returns the JSON of those whose time may be ahead of cluster_time_ms."""
        updates = self._updates_by_truck_id.get(truck_id) or {}
        self._updates_by_truck_id.discard(truck_id)
        return [text for time_ms, text in updates.values() if time_ms >= cluster_time_ms - _CLOCK_TOLERANCE_MS]
