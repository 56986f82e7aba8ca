import asyncio
import math
import random
import time
from collections.abc import Callable, Coroutine, Sequence

# A gateway is suspected when a call or an active stream has waited this long.
SUSPICION_DELAY_SECONDS = 0.3

# A probe may take this much longer than twice that of another gateway. The rest of its time is its excess.
_TOLERANCE_SECONDS = 0.05
_INITIAL_EXCESS_LIMIT_SECONDS = 0.3
_PROBE_INTERVAL_SECONDS = 0.1
_MAX_ROUND_COUNT = 12
_MAX_FAST_ROUND_COUNT = 2
_MAX_WITNESS_COUNT = 3
# A verdict within this time of the last one doubles the limit.
_VERDICT_MEMORY_SECONDS = 10

Prober = Callable[[str], Coroutine[None, None, bool]]


async def find_first_suitable(urls: Sequence[str], is_suitable: Prober) -> str | None:
    """Takes the first suitable response, so a silent gateway causes no delay."""

    async def probe_gateway(url: str) -> str | None:
        return url if await is_suitable(url) else None

    probes = [asyncio.create_task(probe_gateway(url)) for url in urls]
    try:
        for probe in asyncio.as_completed(probes):
            if selected_url := await probe:
                return selected_url
        return None
    finally:
        for task in probes:
            task.cancel()


class SlownessCheck:
    """Finds out whether a gateway is silent or slow, by comparing its probes with those of a second one, the witness.

    If both are slow, the cluster or the client is overloaded, and a reconnect would only add load.
    """

    def __init__(self, urls: Sequence[str], is_serving: Prober) -> None:
        self._urls = urls
        self._is_serving = is_serving
        self._excess_limit_seconds = _INITIAL_EXCESS_LIMIT_SECONDS
        self._last_verdict_time = -math.inf

    async def find_replacement(self, url: str) -> str | None:
        """Returns a gateway that should replace url. Calls must not overlap."""
        if time.monotonic() - self._last_verdict_time > _VERDICT_MEMORY_SECONDS:
            self._excess_limit_seconds = _INITIAL_EXCESS_LIMIT_SECONDS
        total_excess_seconds = 0.0
        fast_round_count = 0
        for _ in range(_MAX_ROUND_COUNT):
            probe = asyncio.create_task(self._is_serving(url))
            try:
                excess_seconds = await self._measure_excess(
                    url, probe, self._excess_limit_seconds - total_excess_seconds
                )
                if not probe.done() and (witness := await self._confirm_verdict(url, probe)):
                    return witness
            finally:
                probe.cancel()
            total_excess_seconds += excess_seconds
            fast_round_count = 0 if excess_seconds > 0 else fast_round_count + 1
            if total_excess_seconds == 0 or fast_round_count > _MAX_FAST_ROUND_COUNT:
                break
            await asyncio.sleep(_PROBE_INTERVAL_SECONDS)
        return None

    async def _measure_excess(self, url: str, probe: asyncio.Task[bool], limit_seconds: float) -> float:
        """Returns when probe has ended, or when its excess reaches limit_seconds."""
        await asyncio.wait([probe], timeout=_TOLERANCE_SECONDS)
        if probe.done():
            return 0
        start_time = time.monotonic()
        await self._find_witness(url)
        allowed_end_time = 2 * time.monotonic() - start_time
        await asyncio.wait([probe], timeout=allowed_end_time + limit_seconds - time.monotonic())
        return max(0, time.monotonic() - allowed_end_time)

    async def _confirm_verdict(self, url: str, probe: asyncio.Task[bool]) -> str | None:
        """A witness must respond after the deadline, so a pause of this process or of its network causes no verdict."""
        start_time = time.monotonic()
        witness = await self._find_witness(url)
        await asyncio.wait([probe], timeout=time.monotonic() - start_time + _TOLERANCE_SECONDS)
        if witness is None or probe.done():
            return None
        self._last_verdict_time = time.monotonic()
        self._excess_limit_seconds *= 2
        return witness

    async def _find_witness(self, url: str) -> str | None:
        others = [other for other in self._urls if other != url]
        return await find_first_suitable(random.sample(others, min(len(others), _MAX_WITNESS_COUNT)), self._is_serving)
