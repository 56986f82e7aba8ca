import asyncio
import contextlib
import time
from collections.abc import Mapping
from typing import cast

from ._errors import UNKNOWN_OUTCOME_CODES, SkylineError
from ._expiring_map import ExpiringMap
from ._gateways import Gateways
from .messages import HoldResponse

# Far below the hour for which a truck remembers an ended hold_id.
_MAX_RETRY_SECONDS = 600

# An id stays unsettled for as long as a release would fence it.
_UNSETTLED_RETENTION_SECONDS = 3600

# After these refusals, an attempt that is still on its way could begin the hold.
_REVERSIBLE_REFUSALS = frozenset({"ALREADY_EXISTS", "NOT_FOUND", "FAILED_PRECONDITION"})


class Holds:
    """The holds of one client."""

    def __init__(self, gateways: Gateways) -> None:
        self._gateways = gateways
        # The holds that an attempt with an unknown outcome could still begin.
        self._unsettled = ExpiringMap[bool](_UNSETTLED_RETENTION_SECONDS)
        # Those that this client has begun to release after a refusal. That request could end a later hold of the id.
        self._releasing = ExpiringMap[bool](_UNSETTLED_RETENTION_SECONDS)

    async def hold_truck(self, truck_id: str, hold_id: str, options: Mapping[str, float]) -> HoldResponse:
        """Raises a refusal only if no attempt of this or an earlier call can hold the truck any more."""
        key = (str(truck_id), str(hold_id))
        start = time.monotonic()
        # The monotonic clock can stop in a suspension, after which the cluster may have forgotten the id.
        system_start = time.time()
        has_unknown_outcome = False

        def allow_retry(error: SkylineError) -> bool:
            nonlocal has_unknown_outcome
            has_unknown_outcome |= error.code in UNKNOWN_OUTCOME_CODES
            return max(time.monotonic() - start, time.time() - system_start) < _MAX_RETRY_SECONDS

        try:
            if self._releasing.get(key):
                await self.release_hold(truck_id, hold_id)
            request: dict[str, object] = {"truck_id": truck_id, "hold_id": hold_id, **options}
            response = await self._gateways.call_with_retries("/v1/holds", request, allow_retry)
        except asyncio.CancelledError:
            self._unsettled.set(key, True)
            raise
        except SkylineError as error:
            if not (self._unsettled.get(key) or has_unknown_outcome or error.code in UNKNOWN_OUTCOME_CODES):
                raise
            self._unsettled.set(key, True)
            if error.code in _REVERSIBLE_REFUSALS:
                self._releasing.set(key, True)
                with contextlib.suppress(SkylineError):
                    await self.release_hold(truck_id, hold_id)
            if not self._unsettled.get(key):
                raise
            advice = "release it and draw a new one" if self._releasing.get(key) else "repeat or release it"
            raise SkylineError("UNKNOWN", f'hold_id "{hold_id}" may hold the truck, so {advice}: {error}') from error
        self._unsettled.discard(key)
        return cast(HoldResponse, response)

    async def release_hold(self, truck_id: str, hold_id: str) -> HoldResponse:
        response = await self._gateways.call_with_retries(
            "/v1/holds/release", {"truck_id": truck_id, "hold_id": hold_id}
        )
        key = (str(truck_id), str(hold_id))
        self._unsettled.discard(key)
        self._releasing.discard(key)
        return cast(HoldResponse, response)
