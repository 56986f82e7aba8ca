import contextlib
import time
from collections.abc import Mapping
from typing import cast

from ._errors import UNKNOWN_OUTCOME_CODES, SkylineError
from ._gateways import Gateways
from .messages import HoldResponse

# Far below the hour for which a truck remembers an ended hold_id.
_MAX_RETRY_SECONDS = 600

# After these refusals, an attempt that is still on its way could begin the hold.
_REVERSIBLE_REFUSALS = frozenset({"ALREADY_EXISTS", "NOT_FOUND", "FAILED_PRECONDITION"})


async def hold_truck(gateways: Gateways, truck_id: str, hold_id: str, options: Mapping[str, float]) -> HoldResponse:
    """Raises a refusal only if no attempt can hold the truck any more."""
    start = time.monotonic()
    # The monotonic clock can stop in a suspension, after which the cluster may have forgotten the id.
    system_start = time.time()
    has_unknown_outcome = False

    def allow_retry(error: SkylineError) -> bool:
        nonlocal has_unknown_outcome
        has_unknown_outcome |= error.code in UNKNOWN_OUTCOME_CODES
        return max(time.monotonic() - start, time.time() - system_start) < _MAX_RETRY_SECONDS

    try:
        request: dict[str, object] = {"truck_id": truck_id, "hold_id": hold_id, **options}
        return cast(HoldResponse, await gateways.call_with_retries("/v1/holds", request, allow_retry))
    except SkylineError as error:
        is_settled = not has_unknown_outcome and error.code not in UNKNOWN_OUTCOME_CODES
        if not is_settled and error.code in _REVERSIBLE_REFUSALS:
            with contextlib.suppress(SkylineError):
                await release_hold(gateways, truck_id, hold_id)
                is_settled = True
        if is_settled:
            raise
        raise SkylineError(
            "UNKNOWN", f'hold_id "{hold_id}" may hold the truck, so repeat or release it: {error}'
        ) from error


async def release_hold(gateways: Gateways, truck_id: str, hold_id: str) -> HoldResponse:
    request = {"truck_id": truck_id, "hold_id": hold_id}
    return cast(HoldResponse, await gateways.call_with_retries("/v1/holds/release", request))
