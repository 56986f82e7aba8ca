import asyncio
import contextlib
import itertools
import time
from collections.abc import Mapping
from typing import Any

import aiohttp

from ._errors import RETRYABLE_CODES, SkylineError, compute_backoff_seconds, create_closed_error, describe_exception
from ._frames import FrameDecoder
from ._gateways import Gateways, encode_message
from ._slowness import SUSPICION_DELAY_SECONDS
from ._standing_query import StandingQuery

_TICK_SECONDS = 0.1
_CLOSE_TIMEOUT_SECONDS = 0.1
_SYNC_INTERVAL_MS = 1000
_CUT_OFF_CHECK_INTERVAL_SECONDS = 0.5
_MAX_SILENCE_DOUBLING_COUNT = 4
# A gateway lists each answered query at least once a second.
_MAX_FRAME_INTERVAL_MS = 1200
# The gateway closes the connection at a larger message.
_MAX_MESSAGE_BYTES = 1 << 20
# A smaller decrease of the system clock's offset is jitter, which must not accumulate.
_MIN_BACKWARD_STEP_SECONDS = 0.25


class Watcher:
    """The WebSocket that carries all standing queries of a client. It exists while there are queries."""

    def __init__(self, gateways: Gateways, max_age_seconds: float) -> None:
        self.max_age_seconds = max_age_seconds
        self.timeout_seconds = gateways.timeout_seconds
        self._gateways = gateways
        self._queries: dict[StandingQuery, None] = {}
        # An id is never reused, so frames of an ended subscription are ignored.
        self._queries_by_id: dict[str, StandingQuery] = {}
        self._ids = itertools.count()
        self._task: asyncio.Task[None] | None = None
        self._commands: asyncio.Queue[str] | None = None
        self._stale_frame_event = asyncio.Event()
        self._failure_count = 0
        self._silence_count = 0
        self._last_message_ms = self._last_fresh_ms = self._last_sync_ms = self._last_interval_ms = 0
        self._monotonic_origin = time.monotonic()
        self._system_offset_seconds = time.time()
        self._sleep_seconds = 0.0

    @property
    def is_connected(self) -> bool:
        return self._commands is not None

    def get_time_ms(self) -> int:
        """Returns a monotonic time. The system clock reveals when time.monotonic stopped in a suspend."""
        seconds = time.monotonic() - self._monotonic_origin
        step_seconds = time.time() - seconds - self._system_offset_seconds
        if not -_MIN_BACKWARD_STEP_SECONDS <= step_seconds <= 0:
            self._sleep_seconds += max(0, step_seconds)
            self._system_offset_seconds += step_seconds
        return int(1000 * (seconds + self._sleep_seconds))

    def add_query(self, query: StandingQuery) -> None:
        if self._gateways.is_closed:
            raise create_closed_error()
        self._queries[query] = None
        if self._task is None or self._task.done():
            self._task = asyncio.create_task(self._maintain_connection())
        query._send_commands()

    def remove_query(self, query: StandingQuery) -> None:
        self._queries.pop(query, None)

    def register_query(self, query: StandingQuery) -> str:
        query_id = f"{next(self._ids):x}"
        self._queries_by_id[query_id] = query
        return query_id

    def unregister_query(self, query_id: str) -> None:
        del self._queries_by_id[query_id]
        self.send_command({"unsubscribe": {"query_id": query_id}})

    def send_command(self, command: Mapping[str, object]) -> None:
        if self._commands is not None:
            self._commands.put_nowait(encode_message(command))

    def send_query_command(self, name: str, query_id: str, fields: Mapping[str, object]) -> None:
        """Sends a subscribe or a move. One that cannot be sent fails its query as an error frame does."""
        # With query_id first, the gateway can name the query even if it cannot parse the rest.
        command = encode_message({name: dict([("query_id", query_id), *fields.items()], query_id=query_id)})
        if len(command) > _MAX_MESSAGE_BYTES:
            message = f"the {name} command has {len(command)} bytes, but a message has at most {_MAX_MESSAGE_BYTES}"
            asyncio.get_running_loop().call_soon(self._dispatch_error, query_id, "INVALID_ARGUMENT", message)
        elif self._commands is not None:
            self._commands.put_nowait(command)

    async def close(self) -> None:
        for query in list(self._queries):
            query.unsubscribe()
        if self._task:
            self._task.cancel()
            await asyncio.wait([self._task])

    async def _maintain_connection(self) -> None:
        while self._queries:
            url = self._gateways.current_url
            token = None
            try:
                async with asyncio.timeout(self._gateways.attempt_timeout_seconds):
                    token = await self._gateways.tokens.get_token()
                await self._run_connection(url, token)
                continue
            except SkylineError as cause:
                # A traceback would hand this task's frames to the callers that raise the error again.
                error = self._gateways.tokens.record_failure(
                    SkylineError(cause.code, cause.message), token, is_watch=True
                )
            except Exception as cause:
                error = SkylineError("UNAVAILABLE", f"the connection to {url} failed: {describe_exception(cause)}")
            self._gateways.record_failure(url)
            for query in list(self._queries):
                if error.code in RETRYABLE_CODES:
                    query._interrupt_query(error)
                else:
                    query._end_query(error)
            self._failure_count += 1
            await asyncio.sleep(compute_backoff_seconds(self._failure_count))

    async def _run_connection(self, url: str, token: str | None) -> None:
        """Returns when no query is left, and raises when the connection fails."""
        async with asyncio.timeout(self._gateways.attempt_timeout_seconds):
            async with self._gateways.use_gateway(url, SUSPICION_DELAY_SECONDS):
                socket = await self._gateways.open_socket(url, token)
        self._commands = asyncio.Queue()
        self._last_message_ms = self._last_fresh_ms = self.get_time_ms()
        self._sync_clock()
        jobs = [self._write_commands(socket, self._commands), self._read_frames(socket, url), self._run_timers(url)]
        jobs += [self._leave_if_stale(url), self._leave_if_cut_off(url), self._leave_if_silent(url)]
        tasks = [asyncio.create_task(job) for job in jobs]
        try:
            async with self._gateways.use_gateway(url):
                done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            done.pop().result()
        finally:
            self._commands = None
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(socket.close(), _CLOSE_TIMEOUT_SECONDS)

    @staticmethod
    async def _write_commands(socket: aiohttp.ClientWebSocketResponse, commands: asyncio.Queue[str]) -> None:
        while True:
            await socket.send_str(await commands.get())

    async def _read_frames(self, socket: aiohttp.ClientWebSocketResponse, url: str) -> None:
        decoder = FrameDecoder()
        while (message := await socket.receive()).type == aiohttp.WSMsgType.TEXT:
            self._apply_frame(decoder.decode_frame(message.data))
        raise SkylineError("UNAVAILABLE", f"the connection to {url} closed")

    async def _run_timers(self, url: str) -> None:
        while self._queries:
            for query in self._queries:
                query._run_timers()
            # A first answer can take longer than the timeout, so the timeout grows until one arrives.
            timeout_seconds = self._gateways.attempt_timeout_seconds * 2 ** min(
                self._silence_count, _MAX_SILENCE_DOUBLING_COUNT
            )
            if self.get_time_ms() - self._last_message_ms > 1000 * timeout_seconds:
                self._silence_count += 1
                raise SkylineError("DEADLINE_EXCEEDED", f"{url} sent nothing for {timeout_seconds} s")
            await asyncio.sleep(_TICK_SECONDS)
        # A query that is added from now on must wait for the next connection.
        self._commands = None

    async def _leave_if_stale(self, url: str) -> None:
        """During an outage of the whole cluster, a reconnect would only add the load of every first answer."""
        interval_seconds = self._gateways.attempt_timeout_seconds
        while True:
            await asyncio.sleep(interval_seconds)
            fresh_ms = self._last_fresh_ms
            is_stale = self._last_message_ms - fresh_ms > 1000 * interval_seconds
            if is_stale and await self._gateways.select_ready_alternative(url) and self._last_fresh_ms == fresh_ms:
                raise SkylineError("UNAVAILABLE", f"{url} is stale, and another gateway is ready")

    async def _leave_if_silent(self, url: str) -> None:
        while True:
            await asyncio.sleep(_TICK_SECONDS)
            message_ms = self._last_message_ms
            silence_ms = self.get_time_ms() - message_ms
            # An idle fleet has long intervals between frames.
            suspicion_ms = min(_MAX_FRAME_INTERVAL_MS, 1000 * SUSPICION_DELAY_SECONDS + self._last_interval_ms)
            if silence_ms < suspicion_ms and self._last_fresh_ms == message_ms:
                continue
            self._gateways.suspect_gateway(url)
            # Behind a load balancer, a probe can reach another gateway than the stream does. A large message arrives
            # only as a whole.
            is_overdue = silence_ms >= _MAX_FRAME_INTERVAL_MS * 2 ** self._silence_count and not any(
                query._has_unanswered_command() or query.state == "disconnected" for query in self._queries
            )
            is_serving = is_overdue and await self._gateways.is_serving(url, SUSPICION_DELAY_SECONDS)
            await asyncio.sleep(_TICK_SECONDS)
            if is_serving and self._last_message_ms == message_ms:
                self._silence_count += 1
                raise SkylineError("UNAVAILABLE", f"the stream from {url} is silent, but {url} responds")

    async def _leave_if_cut_off(self, url: str) -> None:
        while True:
            self._stale_frame_event.clear()
            await self._stale_frame_event.wait()
            if await self._gateways.select_alternative_if_cut_off(url):
                raise SkylineError("UNAVAILABLE", f"{url} does not reach a partition that another gateway reaches")
            await asyncio.sleep(_CUT_OFF_CHECK_INTERVAL_SECONDS)

    def _sync_clock(self) -> None:
        self._last_sync_ms = self.get_time_ms()
        self.send_command({"sync_clock": {"client_time_ms": self._last_sync_ms}})

    def _dispatch_error(self, query_id: str | None, code: str, message: str) -> None:
        if not query_id:
            # Any unanswered command may be the refused one, so all of them are repeated.
            for query in list(filter(StandingQuery._has_unanswered_command, self._queries)):
                query._handle_error(SkylineError("UNKNOWN", f"the gateway refused a command with {code}: {message}"))
        elif query_id in self._queries_by_id:
            self._queries_by_id[query_id]._handle_error(SkylineError(code, message))

    def _apply_frame(self, frame: Any) -> None:
        now_ms = self.get_time_ms()
        self._last_interval_ms = now_ms - self._last_message_ms
        self._last_message_ms = now_ms
        if error := frame.get("error"):
            if not error.get("query_id") and error["code"] in ("UNAUTHENTICATED", "PERMISSION_DENIED"):
                raise SkylineError(error["code"], error["message"])
            self._dispatch_error(error.get("query_id"), error["code"], error["message"])
            return
        self._failure_count = 0
        if now_ms - frame["sent_at_ms"] <= 1000 * self.max_age_seconds / 8:
            self._silence_count = 0
        elif now_ms - self._last_sync_ms >= _SYNC_INTERVAL_MS:
            # A stamp is early by the delay of the fastest sync_clock command, and by an allowance for drift.
            self._sync_clock()
        if frame["stale"]:
            self._stale_frame_event.set()
        else:
            self._last_fresh_ms = now_ms
        for answer in frame["answers"]:
            if query := self._queries_by_id.get(answer["query_id"]):
                query._apply_answer(answer, frame)
