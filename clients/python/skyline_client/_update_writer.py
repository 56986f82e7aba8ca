import asyncio
import time
from collections import deque
from dataclasses import dataclass

from ._errors import UNKNOWN_OUTCOME_CODES, SkylineError
from ._gateways import Gateways, encode_message
from .messages import ApiError, Update, UpdateResult

_MAX_BATCH_UPDATE_COUNT = 5000
_MAX_BATCH_BYTE_COUNT = 1_000_000
_MAX_CONCURRENT_BATCH_COUNT = 4


@dataclass(slots=True)
class _PendingUpdate:
    truck_id: str
    # The same in every attempt, time included, which makes a retry safe.
    json: str
    result: asyncio.Future[UpdateResult]
    attempt_count: int = 0
    deadline: float = 0.0
    may_be_applied: bool = False

    def fail_with(self, error: ApiError) -> None:
        if self.may_be_applied and error["code"] not in UNKNOWN_OUTCOME_CODES:
            cause = f"{error['code']}: {error['message']}"
            error = {
                "code": "UNKNOWN",
                "message": f"an earlier attempt may have been applied; the last failed with {cause}",
            }
        self.complete_with({"truck_id": self.truck_id, "error": error})

    def complete_with(self, result: UpdateResult) -> None:
        if not self.result.cancelled():
            self.result.set_result(result)


class UpdateWriter:
    """Batches and retries updates. Batches may overtake each other, because the times decide which update wins."""

    def __init__(self, gateways: Gateways) -> None:
        self._gateways = gateways
        self._loop = asyncio.get_running_loop()
        self._queue: deque[_PendingUpdate] = deque()
        self._sender_count = 0
        self._tasks: set[asyncio.Task[None]] = set()
        # The stamps that are not known to be below _clock_ms.
        self._stamps_by_truck_id: dict[str, int] = {}
        self._max_stamp_ms = 0
        self._clock_ms = 0

    def submit_update(self, update: Update) -> asyncio.Future[UpdateResult]:
        pending = _PendingUpdate(update.get("truck_id", ""), "", self._loop.create_future())
        try:
            stamped: dict[str, object] = dict(update)
            if stamped.get("observed_at_ms") is None:
                stamped["observed_at_ms"] = self._create_stamp(str(pending.truck_id))
            pending.json = encode_message(stamped)
        except SkylineError as error:
            pending.fail_with({"code": error.code, "message": error.message})
        else:
            self._queue.append(pending)
            if self._sender_count < _MAX_CONCURRENT_BATCH_COUNT:
                self._start_sender()
        return pending.result

    async def flush_updates(self) -> None:
        """Waits until every submitted update has a result."""
        while self._tasks:
            await asyncio.wait(self._tasks)

    def _create_stamp(self, truck_id: str) -> int:
        """Returns a time that rises strictly per truck, also when the system clock steps back."""
        self._clock_ms = max(self._clock_ms, time.time_ns() // 1_000_000)
        if self._clock_ms > self._max_stamp_ms:
            self._stamps_by_truck_id.clear()
        stamp_ms = max(self._clock_ms, self._stamps_by_truck_id.get(truck_id, 0) + 1)
        self._stamps_by_truck_id[truck_id] = stamp_ms
        self._max_stamp_ms = max(self._max_stamp_ms, stamp_ms)
        return stamp_ms

    def _start_sender(self) -> None:
        self._sender_count += 1
        self._track_task(self._loop.create_task(self._send_batches()))

    def _track_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _send_batches(self) -> None:
        try:
            while self._queue:
                batch = self._take_batch()
                self._complete_batch(batch, await self._send_batch(batch))
        finally:
            self._sender_count -= 1

    def _take_batch(self) -> list[_PendingUpdate]:
        batch = [self._queue.popleft()]
        byte_count = len(batch[0].json)
        while self._queue and len(batch) < _MAX_BATCH_UPDATE_COUNT:
            byte_count += len(self._queue[0].json) + 1
            if byte_count > _MAX_BATCH_BYTE_COUNT:
                break
            batch.append(self._queue.popleft())
        new_deadline = time.monotonic() + self._gateways.timeout_seconds
        for pending in batch:
            pending.attempt_count += 1
            pending.deadline = pending.deadline or new_deadline
        return batch

    async def _send_batch(self, batch: list[_PendingUpdate]) -> list[UpdateResult]:
        body = '{"updates":[' + ",".join(pending.json for pending in batch) + "]}"
        attempt_count = max(pending.attempt_count for pending in batch)
        url = self._gateways.current_url
        try:
            response = await self._gateways.call_once(
                "/v1/updates", body, attempt_count, max(pending.deadline for pending in batch)
            )
        except SkylineError as error:
            return [{"truck_id": "", "error": {"code": error.code, "message": error.message}}] * len(batch)
        results: list[UpdateResult] = response["results"]
        if any("error" in result and result["error"]["code"] in UNKNOWN_OUTCOME_CODES for result in results):
            # The gateway may be cut off from the partitions.
            self._gateways.record_failure(url)
        return results

    def _complete_batch(self, batch: list[_PendingUpdate], results: list[UpdateResult]) -> None:
        retries = []
        retry_delay_seconds = 0.0
        for pending, result in zip(batch, results, strict=True):
            if "error" not in result:
                pending.complete_with(result)
                continue
            code = result["error"]["code"]
            delay_seconds = self._gateways.find_retry_delay_seconds(code, pending.attempt_count, pending.deadline)
            if delay_seconds is None:
                pending.fail_with(result["error"])
            else:
                pending.may_be_applied |= code in UNKNOWN_OUTCOME_CODES
                retries.append(pending)
                retry_delay_seconds = retry_delay_seconds or delay_seconds
        if retries:
            self._track_task(self._loop.create_task(self._requeue_updates(retries, retry_delay_seconds)))

    async def _requeue_updates(self, retries: list[_PendingUpdate], delay_seconds: float) -> None:
        await asyncio.sleep(delay_seconds)
        self._queue.extendleft(reversed(retries))
        if self._sender_count < _MAX_CONCURRENT_BATCH_COUNT:
            self._start_sender()
