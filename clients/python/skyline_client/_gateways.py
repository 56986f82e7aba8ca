import asyncio
import contextlib
import json
import random
import re
import ssl
import time
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from typing import Any

import aiohttp

from ._errors import (
    GATEWAY_CODES,
    RETRYABLE_CODES,
    UNKNOWN_OUTCOME_CODES,
    SkylineError,
    compute_backoff_seconds,
    create_closed_error,
)
from ._slowness import SUSPICION_DELAY_SECONDS, SlownessCheck, find_first_suitable
from ._token_source import TokenSource

# A burst of calls must not use up the file descriptors.
_MAX_CALL_CONNECTION_COUNT = 100

_ENCODER = json.JSONEncoder(separators=(",", ":"), allow_nan=False, check_circular=False)

# The statuses of a proxy that say that it has not forwarded the request. The writer halves a batch at INVALID_ARGUMENT.
_CODES_BY_PROXY_STATUS = {
    400: "FAILED_PRECONDITION",
    401: "UNAUTHENTICATED",
    403: "PERMISSION_DENIED",
    413: "INVALID_ARGUMENT",
    414: "FAILED_PRECONDITION",
    431: "FAILED_PRECONDITION",
}


def encode_message(message: Mapping[str, object]) -> str:
    try:
        return _ENCODER.encode(message)
    except (TypeError, ValueError) as cause:
        raise SkylineError("INVALID_ARGUMENT", f"{message!r:.300} has no JSON form: {cause}") from cause


def _create_session(ssl_context: ssl.SSLContext, max_connection_count: int) -> aiohttp.ClientSession:
    """max_connection_count applies to each gateway, and 0 means no limit."""
    connector = aiohttp.TCPConnector(ssl=ssl_context, limit=0, limit_per_host=max_connection_count)
    return aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout())


def _create_headers(token: str | None) -> dict[str, str]:
    return {} if token is None else {"Authorization": f"Bearer {token}"}


def _parse_error(url: str, status: int, content: bytes) -> SkylineError:
    with contextlib.suppress(ValueError, KeyError, TypeError):
        error = json.loads(content)["error"]
        # A proxy's error can have the same form, with a code of its own.
        if error["code"] in GATEWAY_CODES:
            return SkylineError(error["code"], error["message"])
    title = re.search(rb"<title>(.{1,200}?)</title>", content)
    cause = f" from a proxy: {title[1].decode(errors='replace')}" if title else ""
    return SkylineError(_CODES_BY_PROXY_STATUS.get(status, "UNKNOWN"), f"{url} failed with HTTP status {status}{cause}")


class Gateways:
    """The transport. All traffic goes to one gateway until that fails or is slow."""

    def __init__(
        self,
        urls: Sequence[str],
        tokens: TokenSource,
        ssl_context: ssl.SSLContext | None,
        timeout_seconds: float,
        attempt_timeout_seconds: float,
    ) -> None:
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise ValueError(f"urls is {urls!r}, but must be one or more http or https URLs")
        self.tokens = tokens
        self.timeout_seconds = timeout_seconds
        self.attempt_timeout_seconds = attempt_timeout_seconds
        self._urls = list(dict.fromkeys(url.rstrip("/") for url in urls))
        self.current_url = random.choice(self._urls)
        ssl_context = ssl_context or ssl.create_default_context()
        self._call_session = _create_session(ssl_context, _MAX_CALL_CONNECTION_COUNT)
        # Slow calls can hold every connection of their pool, which must not delay the watcher's socket and probes.
        # Long polls and exports use this pool too, because they would hold the connections of calls.
        self._watch_session = _create_session(ssl_context, 0)
        self._slowness_check = SlownessCheck(self._urls, lambda url: self.is_serving(url, attempt_timeout_seconds))
        self._check_task: asyncio.Task[None] | None = None
        self._urls_by_scope: dict[asyncio.Timeout, str] = {}

    @property
    def is_closed(self) -> bool:
        return self._call_session.closed

    async def close(self) -> None:
        if self._check_task:
            self._check_task.cancel()
            await asyncio.wait([self._check_task])
        await asyncio.gather(self._call_session.close(), self._watch_session.close())

    def record_failure(self, url: str) -> None:
        """Selects the next gateway, unless an earlier failure of url has done so."""
        if url == self.current_url:
            self.current_url = self._urls[(self._urls.index(url) + 1) % len(self._urls)]

    def suspect_gateway(self, url: str) -> None:
        """Selects another gateway in the background, and fails each use of url, if url proves much slower than that."""
        is_checking = self._check_task is not None and not self._check_task.done()
        if url == self.current_url and len(self._urls) > 1 and not is_checking and not self.is_closed:
            self._check_task = asyncio.create_task(self._leave_if_slow(url))

    @contextlib.asynccontextmanager
    async def use_gateway(self, url: str, suspicion_delay_seconds: float | None = None) -> AsyncIterator[None]:
        """Ends its body with UNAVAILABLE if url proves slow. It suspects url periodically after the delay."""
        loop = asyncio.get_running_loop()
        timer: asyncio.TimerHandle | None = None

        def repeat_suspicion() -> None:
            nonlocal timer
            self.suspect_gateway(url)
            timer = loop.call_later(SUSPICION_DELAY_SECONDS, repeat_suspicion)

        if suspicion_delay_seconds is not None:
            timer = loop.call_later(suspicion_delay_seconds, repeat_suspicion)
        scope = asyncio.timeout(None)
        try:
            async with scope:
                self._urls_by_scope[scope] = url
                yield
        except TimeoutError as cause:
            if scope.expired():
                raise SkylineError("UNAVAILABLE", f"{url} is silent or slow, and another gateway responds") from cause
            raise
        finally:
            self._urls_by_scope.pop(scope, None)
            if timer:
                timer.cancel()

    async def is_serving(self, url: str, timeout_seconds: float) -> bool:
        return await self._fetch_probe(url, "/reachz", timeout_seconds) is not None

    async def _leave_if_slow(self, url: str) -> None:
        replacement = await self._slowness_check.find_replacement(url)
        if replacement and url == self.current_url:
            self.current_url = replacement
            for scope, scope_url in self._urls_by_scope.items():
                if scope_url == url and not scope.expired():
                    scope.reschedule(0)

    async def select_ready_alternative(self, url: str) -> bool:
        """Selects a ready gateway other than url, and returns whether there is one."""
        return await self._select_alternative(url, "/readyz", b"ok")

    async def select_alternative_if_cut_off(self, url: str) -> bool:
        """Selects another gateway if it reaches a partition that url does not reach, and returns whether it did."""
        return (
            len(self._urls) > 1
            and await self._is_probe_response(url, "/reachz", b"incomplete")
            and await self._select_alternative(url, "/reachz", b"complete")
        )

    async def _select_alternative(self, url: str, path: str, expected: bytes) -> bool:
        others = [other for other in self._urls if other != url]
        selected_url = await find_first_suitable(others, lambda other: self._is_probe_response(other, path, expected))
        self.current_url = selected_url or self.current_url
        return selected_url is not None

    async def _is_probe_response(self, url: str, path: str, expected: bytes) -> bool:
        return await self._fetch_probe(url, path, self.attempt_timeout_seconds) == expected

    async def _fetch_probe(self, url: str, path: str, timeout_seconds: float) -> bytes | None:
        try:
            return (await self.fetch_body(self._watch_session, url, path, None, timeout_seconds)).strip()
        except SkylineError:
            return None

    async def open_socket(self, url: str, token: str | None) -> aiohttp.ClientWebSocketResponse:
        try:
            headers = _create_headers(token)
            watch_url = f"{url}/v1/watch?encoding=compact"
            socket = await self._watch_session.ws_connect(watch_url, headers=headers, max_msg_size=0)
        except aiohttp.WSServerHandshakeError as cause:
            code = {401: "UNAUTHENTICATED", 403: "PERMISSION_DENIED"}.get(cause.status, "UNAVAILABLE")
            hint = "; a proxy must pass on the Upgrade and Connection headers" if cause.status == 400 else ""
            raise SkylineError(code, f"{url}/v1/watch failed with HTTP status {cause.status}{hint}") from cause
        self.tokens.record_acceptance()
        return socket

    async def call_with_retries(
        self,
        path: str,
        message: Mapping[str, object] | None = None,
        allow_retry: Callable[[SkylineError], bool] = lambda _: True,
        *,
        wait_seconds: float = 0,
        is_stream: bool = False,
    ) -> Any:
        """Makes an idempotent call. With a message it is a POST request. allow_retry is asked before each retry.

        The gateway may hold the request for wait_seconds, which extends the timeouts. With is_stream the result is the
        response, which the caller reads and closes.
        """
        body = None if message is None else encode_message(message)
        deadline = time.monotonic() + self.timeout_seconds + wait_seconds
        attempt_count = 0
        timeout_count = 0
        while True:
            attempt_count += 1
            try:
                return await self.call_once(path, body, timeout_count, deadline, wait_seconds, is_stream)
            except SkylineError as error:
                timeout_count += error.code == "DEADLINE_EXCEEDED"
                delay_seconds = self.find_retry_delay_seconds(error.code, attempt_count, deadline)
                if delay_seconds is None:
                    raise
                await asyncio.sleep(delay_seconds)
                if not allow_retry(error):
                    raise

    def find_retry_delay_seconds(self, code: str, attempt_count: int, deadline: float) -> float | None:
        """Returns None if the failure is final."""
        delay_seconds = compute_backoff_seconds(attempt_count)
        is_retried = code in RETRYABLE_CODES and not self.is_closed and time.monotonic() + delay_seconds < deadline
        return delay_seconds if is_retried else None

    async def call_once(
        self,
        path: str,
        body: str | None,
        timeout_count: int,
        deadline: float,
        wait_seconds: float = 0,
        is_stream: bool = False,
    ) -> Any:
        url = self.current_url
        attempt_timeout_seconds = self.attempt_timeout_seconds * 2 ** min(timeout_count, 16) + wait_seconds
        timeout_seconds = min(attempt_timeout_seconds, deadline - time.monotonic())
        session = self._watch_session if is_stream or wait_seconds > 0 else self._call_session
        try:
            async with self.use_gateway(url, wait_seconds + SUSPICION_DELAY_SECONDS):
                if is_stream:
                    return (await self._fetch_response(session, url, path, body, timeout_seconds, True))[0]
                return json.loads(await self.fetch_body(session, url, path, body, timeout_seconds))
        except ValueError as cause:
            self.record_failure(url)
            raise SkylineError("UNKNOWN", f"{url}{path} is not JSON") from cause
        except SkylineError as error:
            if error.code in UNKNOWN_OUTCOME_CODES:
                self.record_failure(url)
            raise

    async def fetch_body(
        self, session: aiohttp.ClientSession, url: str, path: str, body: str | None, timeout_seconds: float
    ) -> bytes:
        return (await self._fetch_response(session, url, path, body, timeout_seconds, False))[1]

    async def _fetch_response(
        self,
        session: aiohttp.ClientSession,
        url: str,
        path: str,
        body: str | None,
        timeout_seconds: float,
        is_stream: bool,
    ) -> tuple[aiohttp.ClientResponse, bytes]:
        """With is_stream, a successful response stays open and unread."""
        # Probes need no token, and say nothing about one.
        needs_token = path.startswith("/v1/")
        method = "GET" if body is None else "POST"
        try:
            async with asyncio.timeout(timeout_seconds):
                token = await self.tokens.get_token() if needs_token else None
                if self.is_closed:
                    raise create_closed_error()
                response = await session.request(method, url + path, data=body, headers=_create_headers(token))
                content = b"" if is_stream and response.status == 200 else await response.read()
        except TimeoutError as cause:
            raise SkylineError(
                "DEADLINE_EXCEEDED", f"{url}{path} did not respond within {timeout_seconds:.3g} s"
            ) from cause
        except (aiohttp.ClientError, OSError) as cause:
            # The repr of a ClientResponseError has the request's headers, and so the token.
            safe_cause = None if isinstance(cause, aiohttp.ClientResponseError) else cause
            raise SkylineError("UNAVAILABLE", f"the connection to {url} failed: {cause}") from safe_cause
        if response.status != 200:
            error = _parse_error(url + path, response.status, content)
            raise self.tokens.record_failure(error, token) if needs_token else error
        if needs_token:
            self.tokens.record_acceptance()
        return response, content
