import copy
import itertools
import json
from typing import Any


class FrameDecoder:
    """Decodes the frames of one WebSocket, which may be in the compact encoding. It must get all of them, in order."""

    def __init__(self) -> None:
        self._cut: list[int] = []
        # The details of trucks and the prefixes of resume tokens, by slot.
        self._values: dict[int, Any] = {}

    def decode_frame(self, text: str) -> Any:
        frame = json.loads(text)
        if delta := frame.get("cut_delta"):
            # While partitions are added, a cut can also be shorter than the previous one.
            self._cut = [sum(pair) for pair in itertools.zip_longest(self._cut[: len(delta)], delta, fillvalue=0)]
        if delta is not None:
            frame["cut"] = self._cut
            frame["answers"] = [
                self._decode_answer(answer) if isinstance(answer, list) else answer for answer in frame["answers"]
            ]
        return frame

    def _decode_answer(self, fields: list[Any]) -> dict[str, Any]:
        query_id, revision, total_count, *changes = fields
        reset, members, removals, *token = changes or (False, [], [])
        upserts = [self._decode_member(*member) for member in members]
        answer = {"query_id": query_id, "revision": revision, "reset": reset, "upserts": upserts, "removals": removals}
        if token:
            answer["resume_token"] = self._resolve_slot(*token[1:]) + token[0]
        if total_count is not None:
            answer["total_count"] = total_count
        return answer

    def _decode_member(self, truck_id: str, probability: float, *details: Any) -> dict[str, Any]:
        member = {"truck_id": truck_id, "probability": probability}
        if details:
            price, rating, hours, numbers, observed_at_ms, labels = self._resolve_slot(*details[1:])
            triples = zip(itertools.accumulate(numbers[::3]), itertools.accumulate(numbers[1::3]), numbers[2::3])
            member["truck"] = {
                "truck_id": truck_id,
                "price_per_mile": price,
                "rating": rating,
                "hours_left": hours,
                "fixes": [{"lat": lat / 1e7, "lon": lon / 1e7, "weight": weight} for lat, lon, weight in triples],
                "available": True,
                "expired": False,
                **{name: copy.copy(value) for name, value in labels.items()},
            }
            member["expected_distance_miles"] = details[0]
            member["fixes_observed_at_ms"] = observed_at_ms
        return member

    def _resolve_slot(self, slot: int, new_value: Any = None) -> Any:
        if new_value is not None:
            self._values[slot] = new_value
        return self._values[slot]
