import time
from collections import OrderedDict
from collections.abc import Hashable
from typing import Generic, TypeVar

_V = TypeVar("_V")


class ExpiringMap(Generic[_V]):
    """Drops each entry retention_seconds after it was last set."""

    def __init__(self, retention_seconds: float) -> None:
        self._retention_seconds = retention_seconds
        # The expiry time and the value, in ascending order of that time.
        self._entries: OrderedDict[Hashable, tuple[float, _V]] = OrderedDict()

    def get(self, key: Hashable) -> _V | None:
        while self._entries and next(iter(self._entries.values()))[0] <= time.monotonic():
            self._entries.popitem(last=False)
        return self._entries[key][1] if key in self._entries else None

    def set(self, key: Hashable, value: _V) -> None:
        self.discard(key)
        self._entries[key] = (time.monotonic() + self._retention_seconds, value)

    def discard(self, key: Hashable) -> None:
        self._entries.pop(key, None)
