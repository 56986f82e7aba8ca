import asyncio
import copy
import ssl
from collections import deque
from collections.abc import AsyncGenerator, Iterable, Mapping, Sequence
from typing import Any, Self, cast

from ._errors import SkylineError
from ._export import read_export
from ._gateways import Gateways
from ._holds import Holds
from ._standing_query import StandingQuery
from ._token_source import TokenProvider, TokenSource
from ._update_writer import UpdateWriter
from ._watcher import Watcher
from ._window import WINDOW_FIELDS
from .messages import (
    ChangePage,
    ExportPage,
    ExplainResponse,
    HoldResponse,
    Query,
    SkylineResponse,
    TruckResponse,
    Update,
    UpdateResult,
)

# These bound the memory of apply_updates, and its pauses of the event loop.
_MAX_PENDING_UPDATE_COUNT = 40_000
_CHUNK_UPDATE_COUNT = 2500

# Below the idle timeouts of common proxies.
_FOLLOW_WAIT_SECONDS = 10


class SkylineClient:
    """A client of one cluster, for use in one running event loop. A call that fails raises SkylineError.

    Args:
        urls: One or more gateways, such as http://127.0.0.1:7400.
        token: The bearer token, or a function that provides tokens that expire. It is called before the first request,
            and after a gateway has refused the last token, at most once a second. It may be async, or block.
        ssl_context: For a private certificate authority: ssl.create_default_context(cafile="ca.pem").
        timeout_seconds: For how long a call or an update is retried.
        attempt_timeout_seconds: For how long one gateway may be silent. It doubles after each timeout.
        max_age_seconds: An answer whose latest frame left the gateway longer ago is not live.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        token: str | TokenProvider | None = None,
        ssl_context: ssl.SSLContext | None = None,
        timeout_seconds: float = 30,
        attempt_timeout_seconds: float = 5,
        max_age_seconds: float = 2,
    ) -> None:
        for name, value in (
            ("timeout_seconds", timeout_seconds),
            ("attempt_timeout_seconds", attempt_timeout_seconds),
            ("max_age_seconds", max_age_seconds),
        ):
            if not value > 0:
                raise ValueError(f"{name} is {value}, but must be above 0")
        url_list = [urls] if isinstance(urls, str) else urls
        self._gateways = Gateways(url_list, TokenSource(token), ssl_context, timeout_seconds, attempt_timeout_seconds)
        self._writer = UpdateWriter(self._gateways)
        self._watcher = Watcher(self._gateways, max_age_seconds)
        self._holds = Holds(self._gateways)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Ends the standing queries, and waits until every submitted update has a result."""
        try:
            await self._watcher.close()
            await self._writer.flush_updates()
        finally:
            await self._gateways.close()

    def submit_update(self, update: Update) -> asyncio.Future[UpdateResult]:
        """Sends update in a batch with those submitted at about the same time. A failure is the result's error."""
        return self._writer.submit_update(update)

    async def apply_updates(self, updates: Iterable[Update]) -> list[UpdateResult]:
        """Submits any number of updates, and returns their results in order."""
        results = []
        pending: deque[asyncio.Future[UpdateResult]] = deque()
        for count, update in enumerate(updates, 1):
            pending.append(self._writer.submit_update(update))
            if count % _CHUNK_UPDATE_COUNT == 0:
                # One pass of the event loop does not take a request through its steps.
                await asyncio.sleep(0.001)
                while len(pending) > _MAX_PENDING_UPDATE_COUNT:
                    results.append(await pending.popleft())
        return results + [await result for result in pending]

    async def query_skyline(
        self, query: Query, *, min_cut: Sequence[int] = (), include_details: bool = False
    ) -> SkylineResponse:
        request = _create_request(query, min_cut, include_details)
        return cast(SkylineResponse, await self._gateways.call_with_retries("/v1/skyline", request))

    async def explain_truck(self, truck_id: str, query: Query, *, min_cut: Sequence[int] = ()) -> ExplainResponse:
        request = _create_request(query, min_cut, False) | {"truck_id": truck_id}
        for name in ("include_details", *WINDOW_FIELDS):
            request.pop(name, None)
        return cast(ExplainResponse, await self._gateways.call_with_retries("/v1/explain", request))

    async def get_truck(self, truck_id: str) -> TruckResponse | None:
        """Returns None if there is no such truck."""
        try:
            return cast(TruckResponse, await self._gateways.call_with_retries("/v1/truck", {"truck_id": truck_id}))
        except SkylineError as error:
            # An unknown route, as under a URL with a wrong path, has the same code.
            if error.code == "NOT_FOUND" and error.message.startswith("truck_id "):
                return None
            raise

    async def hold_truck(
        self, truck_id: str, hold_id: str, *, ttl_seconds: float | None = None, max_price_per_mile: float | None = None
    ) -> HoldResponse:
        """Books a truck, or extends or confirms its hold. Draw each new hold_id at random, as uuid.uuid4().hex.

        Without ttl_seconds, the hold lasts until its release. After UNKNOWN or a cancellation, repeat the call with
        this client or release hold_id. Any other failure means that this call has changed nothing.
        """
        options = {"ttl_seconds": ttl_seconds, "max_price_per_mile": max_price_per_mile}
        return await self._holds.hold_truck(
            truck_id, hold_id, {name: value for name, value in options.items() if value is not None}
        )

    async def release_hold(self, truck_id: str, hold_id: str) -> HoldResponse:
        """Ends only hold_id, also if its hold has not arrived yet."""
        return await self._holds.release_hold(truck_id, hold_id)

    async def read_changes(self, after: Sequence[int] = (), *, wait_seconds: float = 0) -> ChangePage:
        """Returns the next changes of the whole fleet. Without after, the feed starts now."""
        request = {"after": list(after), "wait_ms": round(wait_seconds * 1000)}
        page = await self._gateways.call_with_retries("/v1/changes", request, wait_seconds=max(0, wait_seconds))
        return cast(ChangePage, page)

    async def follow_changes(self, after: Sequence[int] = ()) -> AsyncGenerator[ChangePage, None]:
        """Yields every page after the cut after, or from now on. A page without changes only advances the cut."""
        # A retry of a long poll without a cut would skip the changes since its first attempt.
        page = await self.read_changes(after)
        while True:
            through = list(page["through"])
            yield page
            page = await self.read_changes(through, wait_seconds=_FOLLOW_WAIT_SECONDS)

    def export_fleet(self) -> AsyncGenerator[ExportPage, None]:
        """Yields the fleet at one cut, in at least one page. If the loop ends without an error, it is complete."""
        return read_export(self._gateways)

    async def get_status(self) -> dict[str, Any]:
        return cast(dict[str, Any], await self._gateways.call_with_retries("/v1/status"))

    def subscribe(self, query: Query, *, min_cut: Sequence[int] = (), include_details: bool = False) -> StandingQuery:
        """Starts a standing query, which resumes on any gateway for as long as that takes."""
        request = _create_request(query, min_cut, include_details)
        cut, include_details = request.pop("min_cut"), request.pop("include_details")
        standing_query = StandingQuery(self._watcher, cast(Query, request), cut, include_details)
        self._watcher.add_query(standing_query)
        return standing_query


def _create_request(query: Mapping[str, Any], min_cut: Sequence[int], include_details: bool) -> dict[str, Any]:
    """Adds the keyword arguments to query, which may hold the same fields of the API."""
    request = dict(query)
    for name, argument in (("min_cut", list(min_cut)), ("include_details", include_details)):
        value = request.get(name)
        if argument and value is not None and value != argument:
            message = f"{name} is {value!r:.100} in the query, but {argument!r:.100} as an argument; pass only one"
            raise SkylineError("INVALID_ARGUMENT", message)
        request[name] = argument if value is None else copy.copy(value)
    return request
