from __future__ import annotations

import asyncio
import copy
import math
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass
from typing import TYPE_CHECKING, Literal, cast

from ._errors import RETRYABLE_CODES, SkylineError, compute_backoff_seconds
from ._gateways import encode_message
from ._window import list_removed_fields, sort_members
from .messages import Answer, Member, Query, WatchFrame

if TYPE_CHECKING:
    from ._watcher import Watcher

# A move waits this long at most for the answer to the previous one.
_MOVE_TIMEOUT_MS = 2000

# "stale": the gateway has marked the answer so. "delayed": its latest frame is older than max_age_seconds.
QueryState = Literal["connecting", "live", "stale", "delayed", "disconnected", "ended"]


@dataclass(frozen=True)
class AnswerChange:
    """The net change since the previous one. The first has the whole answer as upserts."""

    upserts: list[Member]
    removals: list[str]
    state: QueryState
    total_count: int


@dataclass
class _Subscription:
    """One subscribe command and its moves."""

    query_id: str
    queries_by_revision: dict[int, Query]
    # 0 once the latest command is answered.
    next_move_ms: int
    revision: int = 1


class StandingQuery:
    """A query and its current answer. SkylineClient.subscribe creates it.

    Attributes:
        members: The answer, by truck id. It changes in place. A window iterates in its order.
        total_count: The size of the whole answer, which exceeds that of a window.
        cut: The answer's cut, or min_cut before the first answer. No entry ever decreases.
        answered_query: The query that members answers. It trails a move.
        error: Why the state is "disconnected" or "ended".
    """

    def __init__(self, watcher: Watcher, query: Query, min_cut: list[int], include_details: bool) -> None:
        encode_message({**query, "min_cut": min_cut, "include_details": include_details})
        self.members: dict[str, Member] = {}
        self.total_count = 0
        self.cut = min_cut
        self.answered_query: Query | None = None
        self.error: SkylineError | None = None
        self._watcher = watcher
        self._query = copy.deepcopy(query)
        self._include_details = include_details
        self._subscription: _Subscription | None = None
        self._state: QueryState = "connecting"
        self._notified_state: QueryState = "connecting"
        self._sent_at_ms = self._fresh_at_ms = -math.inf
        self._resume_token = ""
        self._failure_count = 0
        self._retry_at_ms = 0.0
        self._is_unsubscribed = False
        self._changed = asyncio.Event()
        # For each running follow_changes, the truck ids that it has not yet reported.
        self._changed_id_sets: dict[object, set[str]] = {}

    @property
    def age_seconds(self) -> float:
        """An upper bound on the time since the gateway created the latest frame that was not stale."""
        return (self._watcher.get_time_ms() - self._fresh_at_ms) / 1000

    @property
    def state(self) -> QueryState:
        """In every state but "live", the answer is exact for an earlier state of the fleet, if there is one."""
        delay_seconds = (self._watcher.get_time_ms() - self._sent_at_ms) / 1000
        is_delayed = self._state in ("live", "stale") and delay_seconds > self._watcher.max_age_seconds
        return "delayed" if is_delayed else self._state

    @property
    def is_current(self) -> bool:
        """Whether the answer is live, and is for the latest move."""
        return self.state == "live" and self.answered_query is self._query

    def move(self, changes: Query) -> None:
        """Changes the given fields. None removes a limit, and keeps the pickup or the threshold.

        {"limit": None} removes the window. Moves that follow each other quickly are conflated.
        """
        encode_message(changes)
        query = {name: value for name, value in self._query.items() if name not in list_removed_fields(changes)}
        for name, value in copy.deepcopy(changes).items():
            if name in ("min_cut", "include_details"):
                raise SkylineError("INVALID_ARGUMENT", f"{name} is a field of subscribe, and a move cannot change it")
            if value is not None or name not in ("pickup", "threshold"):
                query[name] = value
        self._query = cast(Query, query)
        self._send_commands()

    def unsubscribe(self) -> None:
        """Ends the query. Its last answer stays readable."""
        self._is_unsubscribed |= self._state != "ended"
        self._end_query(SkylineError("CANCELLED", "the query is unsubscribed"))

    async def wait_for_answer(
        self, condition: Callable[[StandingQuery], object] = lambda _: True, timeout_seconds: float | None = None
    ) -> StandingQuery:
        """Returns once the answer is current and satisfies condition. Raises SkylineError if the query ends first."""
        timeout_seconds = self._watcher.timeout_seconds if timeout_seconds is None else timeout_seconds
        try:
            async with asyncio.timeout(timeout_seconds):
                while not (self.is_current and condition(self)):
                    if self._state == "ended" and self.error:
                        raise self.error
                    await self._changed.wait()
        except TimeoutError:
            message = f"no expected answer within {timeout_seconds} s; the state is {self.state}"
            raise SkylineError("DEADLINE_EXCEEDED", message) from self.error
        return self

    async def follow_changes(self) -> AsyncIterator[AnswerChange]:
        """Yields each change of the members, their order, the count or the state, conflated while the consumer is busy.

        It ends after unsubscribe, and raises SkylineError if the query was refused.
        """
        key = object()
        changed_ids = self._changed_id_sets[key] = set(self.members)
        held: dict[str, Member] = {}
        state: QueryState = "connecting"
        total_count = 0
        order: list[str] = []
        try:
            while self._state != "ended":
                upserts = [
                    self.members[id_] for id_ in changed_ids if self.members.get(id_) not in (None, held.get(id_))
                ]
                removals = [id_ for id_ in changed_ids if id_ in held and id_ not in self.members]
                for truck_id in removals:
                    del held[truck_id]
                changed_ids.clear()
                held.update((member["truck_id"], member) for member in upserts)
                is_window = self.answered_query is not None and self.answered_query.get("limit")
                summary = (self.state, self.total_count, list(self.members) if is_window else [])
                if upserts or removals or (state, total_count, order) != summary:
                    state, total_count, order = summary
                    yield AnswerChange(upserts, removals, state, total_count)
                else:
                    await self._changed.wait()
        finally:
            del self._changed_id_sets[key]
        if self.error and not self._is_unsubscribed:
            raise self.error

    # The remaining methods are for the watcher.

    def _has_unanswered_command(self) -> bool:
        return self._subscription is not None and self._subscription.next_move_ms > 0

    def _send_commands(self) -> None:
        """Subscribes or moves, if that is due."""
        subscription = self._subscription
        if self._state == "ended" or not self._watcher.is_connected or (subscription and not self._has_unsent_move()):
            return
        now_ms = self._watcher.get_time_ms()
        if not subscription and now_ms >= self._retry_at_ms:
            query_id = self._watcher.register_query(self)
            self._subscription = _Subscription(query_id, {1: self._query}, now_ms + _MOVE_TIMEOUT_MS)
            options: dict[str, object] = {"include_details": self._include_details}
            if self._resume_token:
                options["resume"] = {"token": self._resume_token, "cut": self.cut}
            else:
                options["min_cut"] = self.cut
            self._watcher.send_query_command("subscribe", query_id, {**self._query, **options})
        elif subscription and now_ms >= subscription.next_move_ms:
            subscription.revision += 1
            subscription.queries_by_revision[subscription.revision] = self._query
            subscription.next_move_ms = now_ms + _MOVE_TIMEOUT_MS
            move: dict[str, object] = {**self._query, "clear_limits": True, "clear_window": True}
            self._watcher.send_query_command("move", subscription.query_id, move)

    def _apply_answer(self, answer: Answer, frame: WatchFrame) -> None:
        subscription = self._subscription
        assert subscription, "a registered query has a subscription"
        upserts = {member["truck_id"]: member for member in answer["upserts"]}
        for changed_ids in self._changed_id_sets.values():
            changed_ids.update(upserts, answer["removals"], self.members if answer["reset"] else ())
        if answer["reset"]:
            self.members.clear()
        for truck_id in answer["removals"]:
            self.members.pop(truck_id, None)
        self.members.update(upserts)
        self.cut = list(frame["cut"])
        self._resume_token = answer.get("resume_token") or self._resume_token
        previous_query = self.answered_query
        self.answered_query = subscription.queries_by_revision[answer["revision"]]
        self.total_count = answer.get("total_count", len(self.members))
        if "total_count" in answer and (upserts or self.answered_query is not previous_query):
            for member in sort_members(self.members.values(), self.answered_query):
                self.members[member["truck_id"]] = self.members.pop(member["truck_id"])
        self.error = None
        self._state = "stale" if frame["stale"] else "live"
        self._sent_at_ms = frame["sent_at_ms"]
        self._fresh_at_ms = self._fresh_at_ms if frame["stale"] else frame["sent_at_ms"]
        self._failure_count = 0
        if answer["revision"] == subscription.revision:
            subscription.queries_by_revision = {subscription.revision: self.answered_query}
            subscription.next_move_ms = 0
            self._send_commands()
        self._notify_waiters()

    def _handle_error(self, error: SkylineError) -> None:
        """Handles an error frame. A refused move also ends the subscription, whose revisions no longer match."""
        if error.code in RETRYABLE_CODES or self._has_unsent_move():
            self._failure_count += 1
            self._retry_at_ms = self._watcher.get_time_ms() + 1000 * compute_backoff_seconds(self._failure_count)
            self._interrupt_query(error)
        else:
            self._end_query(error)

    def _interrupt_query(self, error: SkylineError, state: QueryState = "disconnected") -> None:
        if self._state != "ended":
            if self._subscription:
                self._watcher.unregister_query(self._subscription.query_id)
            self._subscription = None
            self._state = state
            self.error = error
            self._notify_waiters()

    def _end_query(self, error: SkylineError) -> None:
        self._interrupt_query(error, "ended")
        self._watcher.remove_query(self)

    def _run_timers(self) -> None:
        self._send_commands()
        if self.state != self._notified_state:
            self._notify_waiters()

    def _notify_waiters(self) -> None:
        self._notified_state = self.state
        self._changed.set()
        self._changed.clear()

    def _has_unsent_move(self) -> bool:
        subscription = self._subscription
        return subscription is not None and subscription.queries_by_revision[subscription.revision] is not self._query
