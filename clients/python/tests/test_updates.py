"""Run by bin/test-clients."""

import asyncio
import itertools
import json
import time
import unittest
from typing import Any
from unittest import mock

from skyline_client import SkylineError
from skyline_client.messages import Update, UpdateResult
from support import create_client, create_truck


class UpdatesTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        # Lets closed TLS connections end before the event loop does.
        self.addAsyncCleanup(asyncio.sleep, 0.1)
        self.client = await self.enterAsyncContext(create_client(attempt_timeout_seconds=60))

    async def test_update_without_a_time_applies_whatever_the_clocks_say(self) -> None:
        now_ms = time.time_ns() // 1_000_000
        await self.client.submit_update(create_truck("py-ahead", "a", observed_at_ms=now_ms + 240_000))
        for rating, clock_ms in enumerate([now_ms, now_ms + 3_600_000, now_ms]):
            with mock.patch("time.time_ns", return_value=clock_ms * 1_000_000):
                result = self.client.submit_update({"truck_id": "py-ahead/a", "rating": rating})
            await result
            response = await self.client.get_truck("py-ahead/a")
            self.assertEqual(response and response["truck"]["rating"], rating)

    async def test_retry_precedes_the_next_update_of_its_truck(self) -> None:
        await self.client.submit_update(create_truck("py-retry-order", "a"))
        failure = SkylineError("UNAVAILABLE", "the request is lost")
        with mock.patch.object(self.client._gateways, "fetch_body", side_effect=failure) as fetch_body:
            first = self.client.submit_update({"truck_id": "py-retry-order/a", "rating": 1, "hours_left": 1})
            while not fetch_body.called:
                await asyncio.sleep(0)

        await asyncio.gather(first, self.client.submit_update({"truck_id": "py-retry-order/a", "hours_left": 2}))

        response = await self.client.get_truck("py-retry-order/a")
        self.assertEqual(response and (response["truck"]["rating"], response["truck"]["hours_left"]), (1, 2))

    async def test_update_that_timed_out_undoes_no_later_update_with_a_time(self) -> None:
        truck_id = "py-abandoned/a"
        gateways = self.client._gateways
        await self.client.submit_update(create_truck("py-abandoned", "a"))
        failure = SkylineError("DEADLINE_EXCEEDED", "the request is delayed")
        with mock.patch.object(gateways, "call_once", side_effect=failure) as call_once:
            with mock.patch.object(gateways, "find_retry_delay_seconds", return_value=None):
                self.assertIn("error", await self.client.submit_update({"truck_id": truck_id, "rating": 1}))

        time_ms = time.time_ns() // 1_000_000 + 1000
        await self.client.submit_update({"truck_id": truck_id, "rating": 2, "observed_at_ms": time_ms})
        delayed_response: Any = await gateways.call_once(*call_once.call_args.args)

        response = await self.client.get_truck(truck_id)
        self.assertEqual(response and response["truck"]["rating"], 2)
        self.assertIn("update_number is too old", delayed_response["results"][0]["error"]["message"])

    async def test_update_with_a_future_time_that_timed_out_undoes_no_later_update_without_one(self) -> None:
        truck_id = "py-abandoned-timed/a"
        await self.client.submit_update(create_truck("py-abandoned-timed", "a"))
        update: Update = {"truck_id": truck_id, "rating": 1, "observed_at_ms": time.time_ns() // 1_000_000 + 240_000}
        await self.lose_first_request([update], [None])

        await self.client.submit_update({"truck_id": truck_id, "rating": 2})
        await self.client.submit_update(update)

        response = await self.client.get_truck(truck_id)
        self.assertEqual(response and response["truck"]["rating"], 2)

    async def test_no_update_is_acknowledged_that_the_retry_of_an_earlier_one_has_cancelled(self) -> None:
        truck_id = "py-cancelled/a"
        await self.client.submit_update(create_truck("py-cancelled", "a"))
        updates: list[Update] = [
            {"truck_id": truck_id, "rating": 1, "observed_at_ms": time.time_ns() // 1_000_000},
            {"truck_id": truck_id, "price_per_mile": 7},
            {"truck_id": truck_id, "hours_left": 5},
        ]

        results = await self.lose_first_request(updates, [0.01, 0.01, None])

        self.assertNotIn("error", results[1])
        response = await self.client.get_truck(truck_id)
        self.assertEqual(response and response["truck"]["price_per_mile"], 7)

    async def lose_first_request(self, updates: list[Update], delays_seconds: list[float | None]) -> list[UpdateResult]:
        """delays_seconds has the first backoff of each update, or None if that would end after its deadline."""
        gateways = self.client._gateways
        calls = itertools.chain([SkylineError("UNAVAILABLE", "the request is lost")], itertools.repeat(mock.DEFAULT))
        delays = itertools.chain(delays_seconds, itertools.repeat(mock.DEFAULT))
        with (
            mock.patch.object(gateways, "call_once", wraps=gateways.call_once, side_effect=calls),
            mock.patch.object(gateways, "find_retry_delay_seconds", return_value=0.01, side_effect=delays),
        ):
            return await self.client.apply_updates(updates)

    async def test_send_time_changes_only_while_no_earlier_attempt_can_apply(self) -> None:
        send_times_ms = []

        async def refuse_attempt(path: str, body: str, *arguments: object) -> object:
            send_times_ms.append(json.loads(body)["updates"][0]["first_sent_at_ms"])
            if len(send_times_ms) in (1, 4):
                raise SkylineError("UNAVAILABLE", "the response is lost")
            return {"results": [{"error": {"code": "UNKNOWN"}, "cluster_time_ms": len(send_times_ms) * 1000}]}

        with mock.patch.object(self.client._gateways, "call_once", refuse_attempt):
            result = await self.client.submit_update({"truck_id": "py-send-time", "rating": 1})

        self.assertEqual(result["error"]["code"], "UNKNOWN")
        self.assertEqual(send_times_ms, [0, 0, 2000, 3000, 3000])

    async def test_item_that_cannot_be_encoded_or_parsed_fails_alone(self) -> None:
        valid = create_truck("py-bad-item", "a")
        circular: dict[str, object] = {}
        circular["raw"] = circular
        updates: list[Any] = [valid, circular, valid, {**valid, "raw": json.loads("[" * 40 + "]" * 40)}, None, valid]

        self.assertEqual(
            ["error" in result and result["error"]["code"] for result in await self.client.apply_updates(updates)],
            [update is not valid and "INVALID_ARGUMENT" for update in updates],
        )

    async def test_attempt_timeout_doubles_only_after_timeouts(self) -> None:
        client = await self.enterAsyncContext(create_client(attempt_timeout_seconds=60, timeout_seconds=3600))
        codes = ["UNAVAILABLE", "RESOURCE_EXHAUSTED", "DEADLINE_EXCEEDED", "UNAVAILABLE", "PERMISSION_DENIED"]
        failures = [SkylineError(code, "injected") for code in codes]
        with mock.patch.object(client._gateways, "fetch_body", side_effect=failures * 2) as fetch_body:
            await client.submit_update(create_truck("py-doubling", "a"))
            with self.assertRaises(SkylineError):
                await client.get_truck("py-doubling/a")

        self.assertEqual([call.args[-1] for call in fetch_body.call_args_list], [60, 60, 60, 120, 120] * 2)
