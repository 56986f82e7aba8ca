import asyncio
import secrets
import time
from collections import OrderedDict, deque
from dataclasses import dataclass

from ._abandoned_timed_updates import AbandonedTimedUpdates
from ._errors import UNKNOWN_OUTCOME_CODES, SkylineError
from ._gateways import Gateways, encode_message
from .messages import ApiError, Update, UpdateResult

_MAX_BATCH_UPDATE_COUNT = 5000
# Below nginx's default limit of 1 MiB.
_MAX_BATCH_BYTE_COUNT = 1_000_000
# An attempt adds at most this much to an update: its number, its send time and a comma.
_ATTEMPT_BYTE_COUNT = 68
_MAX_CONCURRENT_BATCH_COUNT = 4


@dataclass(slots=True)
class _PendingUpdate:
    truck_id: str
    # With a time, or else it is sent with number and first_sent_at_ms, which make a retry safe.
    json: str
    result: asyncio.Future[UpdateResult]
    needs_number: bool = False
    number: int = -1
    # By the cluster's clock. Until that is known, it is 0, which a partition refuses.
    first_sent_at_ms: int = 0
    max_batch_size: int = _MAX_BATCH_UPDATE_COUNT
    attempt_count: int = 0
    timeout_count: int = 0
    deadline: float = 0.0
    may_be_applied: bool = False
    # Of an update with a time: the earlier one that its last attempt cancelled.
    abandoned: "_PendingUpdate | None" = None

    def encode_attempt(self) -> str:
        numbered = self.abandoned or self
        if not numbered.needs_number:
            return self.json
        return f'{{"update_number":{numbered.number},"first_sent_at_ms":{numbered.first_sent_at_ms},{self.json[1:]}'

    def set_send_time(self, time_ms: int) -> None:
        """No earlier attempt may be able to apply."""
        self.first_sent_at_ms = time_ms
        self.may_be_applied = False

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
    """Batches and retries updates.

    A truck is ready, in one batch in progress, or in backoff, so its updates apply in the order of submission.
    """

    def __init__(self, gateways: Gateways) -> None:
        self._gateways = gateways
        self._loop = asyncio.get_running_loop()
        # The unsent updates of each truck that has an update without a result.
        self._queues_by_truck_id: dict[str, list[_PendingUpdate]] = {}
        self._ready_truck_ids: deque[str] = deque()
        self._sender_count = 0
        self._tasks: set[asyncio.Task[None]] = set()
        self._writer_id = secrets.randbits(63)
        self._next_number = 0
        self._pending_numbers: OrderedDict[int, None] = OrderedDict()
        # Each truck's last numbered update that failed, but may still apply.
        self._abandoned_by_truck_id: dict[str, _PendingUpdate] = {}
        self._abandoned_timed_updates = AbandonedTimedUpdates()
        # The cluster's clock minus the local monotonic one.
        self._clock_offset_ms: float | None = None

    def submit_update(self, update: Update) -> asyncio.Future[UpdateResult]:
        pending = _PendingUpdate("", "", self._loop.create_future())
        try:
            fields: dict[str, object] = {"truck_id": "", **update}
            fields.pop("update_number", None)
            fields.pop("first_sent_at_ms", None)
            pending.truck_id = str(fields["truck_id"])
            pending.needs_number = fields.get("observed_at_ms") is None
            pending.json = encode_message(fields)
        except SkylineError as error:
            pending.fail_with({"code": error.code, "message": error.message})
        except (TypeError, ValueError, RecursionError) as cause:
            pending.fail_with({"code": "INVALID_ARGUMENT", "message": f"the update has no JSON form: {cause}"})
        else:
            if pending.truck_id not in self._queues_by_truck_id:
                self._mark_ready(pending.truck_id)
            self._queues_by_truck_id.setdefault(pending.truck_id, []).append(pending)
        return pending.result

    async def flush_updates(self) -> None:
        """Waits until every submitted update has a result."""
        while self._tasks:
            await asyncio.wait(self._tasks)

    def _mark_ready(self, truck_id: str) -> None:
        self._ready_truck_ids.append(truck_id)
        if self._sender_count < _MAX_CONCURRENT_BATCH_COUNT:
            self._sender_count += 1
            self._track_task(self._loop.create_task(self._send_batches()))

    def _track_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _send_batches(self) -> None:
        try:
            while self._ready_truck_ids:
                await self._send_batch(self._take_batch())
        finally:
            self._sender_count -= 1

    def _take_batch(self) -> list[_PendingUpdate]:
        batch: list[_PendingUpdate] = []
        byte_count = 0
        max_size = _MAX_BATCH_UPDATE_COUNT
        while self._ready_truck_ids:
            queue = self._queues_by_truck_id[self._ready_truck_ids[0]]
            self._repeat_abandoned_updates(queue)
            start_size = len(batch)
            for pending in queue:
                byte_count += len(pending.json) + _ATTEMPT_BYTE_COUNT
                max_size = min(max_size, 1 if byte_count > _MAX_BATCH_BYTE_COUNT else pending.max_batch_size)
                if len(batch) >= max_size:
                    break
                batch.append(pending)
            if len(batch) == start_size:
                break
            del queue[: len(batch) - start_size]
            self._ready_truck_ids.popleft()
        new_deadline = time.monotonic() + self._gateways.timeout_seconds
        for pending in batch:
            pending.attempt_count += 1
            pending.deadline = pending.deadline or new_deadline
            if not pending.needs_number:
                pending.abandoned = self._abandoned_by_truck_id.get(pending.truck_id)
            elif pending.number < 0:
                pending.number = self._next_number
                self._pending_numbers[pending.number] = None
                self._next_number += 1
            if pending.needs_number and pending.first_sent_at_ms == 0 and self._clock_offset_ms is not None:
                pending.set_send_time(round(time.monotonic() * 1000 + self._clock_offset_ms))
        return batch

    def _repeat_abandoned_updates(self, queue: list[_PendingUpdate]) -> None:
        """See AbandonedTimedUpdates. A repetition has the deadline of the next update, and nobody awaits its result."""
        truck_id = queue[0].truck_id
        if self._abandoned_timed_updates.has_truck(truck_id) and any(pending.needs_number for pending in queue):
            cluster_time_ms = 0 if self._clock_offset_ms is None else time.monotonic() * 1000 + self._clock_offset_ms
            queue[:0] = [
                _PendingUpdate(
                    truck_id, json, self._loop.create_future(), deadline=queue[0].deadline, may_be_applied=True
                )
                for json in self._abandoned_timed_updates.take_future_updates(truck_id, cluster_time_ms)
            ]

    async def _send_batch(self, batch: list[_PendingUpdate]) -> None:
        first_pending_number = next(iter(self._pending_numbers), self._next_number)
        header = f'"writer_id":{self._writer_id},"first_pending_number":{first_pending_number}'
        body = "{" + header + ',"updates":[' + ",".join(pending.encode_attempt() for pending in batch) + "]}"
        timeout_count = max(pending.timeout_count for pending in batch)
        url = self._gateways.current_url
        try:
            response = await self._gateways.call_once(
                "/v1/updates", body, timeout_count, max(pending.deadline for pending in batch)
            )
        except SkylineError as error:
            if error.code == "INVALID_ARGUMENT" and len(batch) > 1:
                self._bisect_batch(batch)
                return
            response = {"results": [{"error": {"code": error.code, "message": error.message}}] * len(batch)}
        results: list[UpdateResult] = response.get("results", []) if isinstance(response, dict) else []
        if len(results) != len(batch):
            message = f"{url} did not return {len(batch)} results"
            results = [{"truck_id": "", "error": {"code": "UNKNOWN", "message": message}}] * len(batch)
        codes = {result["error"]["code"] for result in results if "error" in result and "cluster_time_ms" not in result}
        if not codes.isdisjoint(UNKNOWN_OUTCOME_CODES):
            # The gateway may be cut off from the partitions.
            self._gateways.record_failure(url)
        self._complete_batch(batch, results)

    def _bisect_batch(self, batch: list[_PendingUpdate]) -> None:
        """Lets an update that exceeds a limit of the gateway's JSON parser fail alone, and a batch fit a proxy."""
        for pending in batch:
            pending.max_batch_size = (len(batch) + 1) // 2
            pending.attempt_count -= 1
            pending.deadline = pending.deadline if pending.attempt_count > 0 else 0.0
        self._release_trucks(batch, batch)

    def _complete_batch(self, batch: list[_PendingUpdate], results: list[UpdateResult]) -> None:
        """Completes each truck's updates up to the first that is retried, and repeats the later ones with it.

        If one of those were abandoned first, its number would cancel the earlier ones, whose retries would then succeed
        without applying.
        """
        retries = []
        retried_ids = set()
        retry_delay_seconds = 0.0
        for pending, result in zip(batch, results, strict=True):
            code = result["error"]["code"] if "error" in result else None
            delay_seconds = (
                self._gateways.find_retry_delay_seconds(code, pending.attempt_count, pending.deadline) if code else None
            )
            cluster_time_ms = result.get("cluster_time_ms")
            if cluster_time_ms:
                self._clock_offset_ms = cluster_time_ms - time.monotonic() * 1000
            # Attempts with different send times could both apply.
            is_final = cluster_time_ms and pending.may_be_applied and pending.first_sent_at_ms
            if (delay_seconds is None or is_final) and pending.truck_id not in retried_ids:
                self._complete_update(pending, result)
                continue
            if not cluster_time_ms:
                pending.may_be_applied |= code is None or code in UNKNOWN_OUTCOME_CODES
            elif pending.needs_number and not is_final:
                pending.set_send_time(cluster_time_ms)
            pending.timeout_count += code == "DEADLINE_EXCEEDED"
            retries.append(pending)
            retried_ids.add(pending.truck_id)
            retry_delay_seconds = retry_delay_seconds or delay_seconds or 0.0
        if retries:
            self._track_task(self._loop.create_task(self._requeue_updates(retries, retry_delay_seconds)))
        self._release_trucks([pending for pending in batch if pending.truck_id not in retried_ids], [])

    def _complete_update(self, pending: _PendingUpdate, result: UpdateResult) -> None:
        self._pending_numbers.pop(pending.number, None)
        if "error" not in result:
            abandoned = self._abandoned_by_truck_id.get(pending.truck_id)
            if abandoned and (pending.abandoned or pending).number >= abandoned.number:
                del self._abandoned_by_truck_id[pending.truck_id]
            pending.complete_with(result)
            return
        code = result["error"]["code"]
        if pending.may_be_applied or code in UNKNOWN_OUTCOME_CODES:
            if pending.first_sent_at_ms:
                self._abandoned_by_truck_id[pending.truck_id] = pending
            elif not pending.needs_number and code != "INVALID_ARGUMENT":
                self._abandoned_timed_updates.add_update(pending.truck_id, pending.json)
        pending.fail_with(result["error"])

    async def _requeue_updates(self, retries: list[_PendingUpdate], delay_seconds: float) -> None:
        await asyncio.sleep(delay_seconds)
        self._release_trucks(retries, retries)

    def _release_trucks(self, sent: list[_PendingUpdate], retries: list[_PendingUpdate]) -> None:
        """Lets the trucks of sent join a batch again, with retries before their other updates."""
        retries_by_truck_id: dict[str, list[_PendingUpdate]] = {pending.truck_id: [] for pending in sent}
        for pending in retries:
            retries_by_truck_id[pending.truck_id].append(pending)
        for truck_id, truck_retries in retries_by_truck_id.items():
            queue = self._queues_by_truck_id[truck_id]
            queue[:0] = truck_retries
            if queue:
                self._mark_ready(truck_id)
            else:
                del self._queues_by_truck_id[truck_id]
