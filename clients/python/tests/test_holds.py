"""Run by bin/test-clients."""

import asyncio
import unittest
from unittest import mock

from aiohttp import web
from aiohttp.test_utils import TestServer
from skyline_client import SkylineError
from support import NODES, Proxy, create_client, create_query, create_truck


class HoldTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        # Lets closed TLS connections and the proxy's tasks end before the event loop does.
        self.addAsyncCleanup(asyncio.sleep, 0.1)
        self.client = await self.enterAsyncContext(create_client())

    async def count_members(self, equipment: str) -> int:
        return len((await self.client.query_skyline(create_query(equipment)))["trucks"])

    async def test_exactly_one_of_concurrent_holds_wins_and_hides_the_truck_until_its_release(self) -> None:
        await self.client.submit_update(create_truck("py-hold", "a"))

        results = await asyncio.gather(
            *(self.client.hold_truck("py-hold/a", str(index), ttl_seconds=600) for index in range(8)),
            return_exceptions=True,
        )

        codes = [result.code if isinstance(result, SkylineError) else "OK" for result in results]
        self.assertEqual(sorted(codes), ["ALREADY_EXISTS"] * 7 + ["OK"])
        response = await self.client.get_truck("py-hold/a")
        self.assertIs(response and response["truck"]["held"], True)
        self.assertEqual(await self.count_members("py-hold"), 0)
        await self.client.release_hold("py-hold/a", str(codes.index("OK")))
        self.assertEqual(await self.count_members("py-hold"), 1)

    async def test_refusal_after_a_lost_response_ends_the_id_and_a_timeout_is_unknown(self) -> None:
        proxy = Proxy(NODES[0]["url"])
        await proxy.start_server()
        self.addCleanup(proxy.close)
        client = await self.enterAsyncContext(create_client([proxy.url]))
        await client.submit_update(create_truck("py-lost-hold", "a"))
        proxy.lose_next_responses()

        with self.assertRaisesRegex(SkylineError, "^FAILED_PRECONDITION.*max_price_per_mile"):
            await client.hold_truck("py-lost-hold/a", "lost", max_price_per_mile=1)

        with self.assertRaisesRegex(SkylineError, "was released"):
            await self.client.hold_truck("py-lost-hold/a", "lost")
        proxy.close()
        client = await self.enterAsyncContext(create_client([proxy.url], timeout_seconds=0.3))
        with self.assertRaisesRegex(SkylineError, '^UNKNOWN: hold_id "other"'):
            await client.hold_truck("py-lost-hold/a", "other")

    async def test_refusal_of_a_call_that_repeats_one_with_an_unknown_outcome_ends_the_id(self) -> None:
        await self.client.submit_update(create_truck("py-repeated-hold", "a"))
        failures = {
            "unknown": SkylineError("UNAVAILABLE", "the request is delayed"),
            "cancelled": asyncio.CancelledError(),
        }
        for hold_id, failure in failures.items():
            with mock.patch.object(self.client._gateways, "call_with_retries", side_effect=failure):
                with self.assertRaises(type(failure)):
                    await self.client.hold_truck("py-repeated-hold/a", hold_id)

            with self.assertRaisesRegex(SkylineError, "^FAILED_PRECONDITION.*max_price_per_mile"):
                await self.client.hold_truck("py-repeated-hold/a", hold_id, max_price_per_mile=1)

            with self.assertRaisesRegex(SkylineError, "was released"):
                await self.client.hold_truck("py-repeated-hold/a", hold_id)

    async def test_repetition_does_not_begin_a_hold_that_a_delayed_release_would_end(self) -> None:
        await self.client.submit_update(create_truck("py-delayed-release", "a"))
        timeout = SkylineError("DEADLINE_EXCEEDED", "the request is delayed")
        for hold_id, release_failure in {"unknown": timeout, "cancelled": asyncio.CancelledError()}.items():
            failures = [timeout, SkylineError("ALREADY_EXISTS", ""), release_failure, timeout]
            with mock.patch.object(self.client._gateways, "call_with_retries", side_effect=failures):
                for failure in (timeout, release_failure, timeout):
                    with self.assertRaises(type(failure)):
                        await self.client.hold_truck("py-delayed-release/a", hold_id)

            with self.assertRaisesRegex(SkylineError, "^FAILED_PRECONDITION.*was released"):
                await self.client.hold_truck("py-delayed-release/a", hold_id)

    async def test_own_error_code_of_a_proxy_is_no_refusal(self) -> None:
        responses = [
            web.json_response({"truck_id": "a"}),
            web.json_response({"error": {"code": 504, "message": "upstream timed out"}}, status=504),
        ]

        async def send_response(_: web.Request) -> web.Response:
            return responses.pop()

        application = web.Application()
        application.router.add_post("/v1/holds", send_response)
        async with TestServer(application) as proxy, create_client(
            [str(proxy.make_url(""))], attempt_timeout_seconds=60
        ) as client:
            self.assertEqual(await client.hold_truck("a", "b"), {"truck_id": "a"})

    @unittest.expectedFailure
    async def test_refusal_of_a_repetition_by_another_client_ends_the_id(self) -> None:
        await self.client.submit_update(create_truck("py-restarted-hold", "a"))
        with mock.patch.object(self.client._gateways, "call_with_retries", side_effect=SkylineError("UNAVAILABLE", "")):
            with self.assertRaises(SkylineError):
                await self.client.hold_truck("py-restarted-hold/a", "first")
        other_client = await self.enterAsyncContext(create_client(attempt_timeout_seconds=90))

        with self.assertRaises(SkylineError):
            await other_client.hold_truck("py-restarted-hold/a", "first", max_price_per_mile=1)

        with self.assertRaisesRegex(SkylineError, "was released"):
            await self.client.hold_truck("py-restarted-hold/a", "first")
