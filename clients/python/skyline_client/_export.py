import asyncio
import json
from collections.abc import AsyncGenerator

import aiohttp

from ._errors import SkylineError
from ._gateways import Gateways
from .messages import ExportPage


async def read_export(gateways: Gateways) -> AsyncGenerator[ExportPage, None]:
    """Retries only until the response starts, because a retry has another cut."""
    response: aiohttp.ClientResponse = await gateways.call_with_retries("/v1/export?cut=body", is_stream=True)
    cut: list[int] | None = None
    update_count = 0
    partial_line = b""
    async with response:
        while chunk := await _read_chunk(response, gateways.timeout_seconds):
            *lines, partial_line = (partial_line + chunk).split(b"\n")
            updates = json.loads(b"[" + b",".join(lines) + b"]")
            if cut is None and updates:
                cut = updates.pop(0)["cut"]
            update_count += len(updates)
            if cut is not None:
                yield {"cut": cut, "updates": updates}
    # A proxy can end a response that the gateway has aborted as if it were complete.
    expected_count = response.headers.get("skyline-truck-count")
    if cut is None or str(update_count) != expected_count:
        raise SkylineError("UNAVAILABLE", f"the export ended after {update_count} of {expected_count} updates")


async def _read_chunk(response: aiohttp.ClientResponse, timeout_seconds: float) -> bytes:
    try:
        async with asyncio.timeout(timeout_seconds):
            return await response.content.readany()
    except TimeoutError as cause:
        raise SkylineError("DEADLINE_EXCEEDED", f"the export was silent for {timeout_seconds:.3g} s") from cause
    except (aiohttp.ClientError, OSError) as cause:
        raise SkylineError("UNAVAILABLE", f"the export was aborted: {cause}") from cause
