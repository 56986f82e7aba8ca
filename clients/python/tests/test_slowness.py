"""Runs the client against scripted gateways on loopback. Run by bin/test-clients."""

import asyncio
import contextlib
import json
import unittest

from aiohttp import web
from aiohttp.test_utils import TestServer

from skyline_client import SkylineClient
from skyline_client.messages import Query, Update

QUERY: Query = {"pickup": {"lat": 1, "lon": 2}, "threshold": 0.3}
UPDATE: Update = {"truck_id": "T", "rating": 4, "observed_at_ms": 1}
HOUR_SECONDS = 3600


class SlownessTest(unittest.IsolatedAsyncioTestCase):
    """The client's timeouts are an hour, so only a comparison makes it leave a gateway."""

    async def open_client(self, first_delay_seconds: float, gateway_count: int = 3) -> SkylineClient:
        asyncio.get_running_loop().set_debug(False)
        self.first_delay_seconds = first_delay_seconds
        self.other_delay_seconds = 0.0
        self.used_hosts: list[str] = []
        self.test_end = asyncio.Event()
        urls = []
        for _ in range(gateway_count):
            application = web.Application()
            application.add_routes([web.get("/v1/watch", self.answer_once), web.get("/reachz", self.answer_probe)])
            application.add_routes([web.post("/v1/updates", self.apply_update)])
            urls.append(str((await self.enterAsyncContext(TestServer(application))).make_url("/")))
        self.addCleanup(self.test_end.set)
        client = SkylineClient(urls, timeout_seconds=HOUR_SECONDS, attempt_timeout_seconds=HOUR_SECONDS)
        return await self.enterAsyncContext(client)

    async def delay_response(self, request: web.Request, factor: int) -> None:
        delay_seconds = self.first_delay_seconds if request.host == self.used_hosts[0] else self.other_delay_seconds
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self.test_end.wait(), factor * delay_seconds)

    async def answer_probe(self, request: web.Request) -> web.Response:
        await self.delay_response(request, 1)
        return web.Response(text="complete\n")

    async def apply_update(self, request: web.Request) -> web.Response:
        self.used_hosts.append(request.host)
        # A slow gateway needs several of its short runs for a request.
        await self.delay_response(request, 6)
        return web.json_response({"results": [{"truck_id": "T", "applied": True}]})

    async def answer_once(self, request: web.Request) -> web.WebSocketResponse:
        self.used_hosts.append(request.host)
        socket = web.WebSocketResponse()
        await socket.prepare(request)
        async for message in socket:
            if subscribe := json.loads(message.data).get("subscribe"):
                answer: dict[str, object] = {"query_id": subscribe["query_id"], "revision": 1, "reset": True}
                answers: list[object] = [answer | {"upserts": [], "removals": []}]
                await socket.send_json({"cut": [7], "stale": False, "sent_at_ms": 0, "answers": answers})
        return socket

    async def wait_for_second_use(self) -> None:
        async with asyncio.timeout(60):
            while len(self.used_hosts) < 2:
                await asyncio.sleep(0.02)

    async def assert_update_leaves(self, delay_seconds: float) -> None:
        client = await self.open_client(delay_seconds)
        async with asyncio.timeout(60):
            while len(set(self.used_hosts)) < 2:
                self.assertTrue((await client.apply_updates([UPDATE]))[0].get("applied"))

    async def assert_query_leaves(self, delay_seconds: float) -> None:
        (await self.open_client(delay_seconds)).subscribe(QUERY)
        await self.wait_for_second_use()
        self.assertNotEqual(*self.used_hosts[:2])

    async def test_update_leaves_a_silent_gateway(self) -> None:
        await self.assert_update_leaves(HOUR_SECONDS)

    async def test_update_leaves_a_slow_gateway(self) -> None:
        await self.assert_update_leaves(0.4)

    async def test_query_leaves_a_silent_gateway(self) -> None:
        await self.assert_query_leaves(HOUR_SECONDS)

    async def test_query_leaves_a_slow_gateway(self) -> None:
        await self.assert_query_leaves(0.4)

    async def test_update_stays_while_all_gateways_are_slow(self) -> None:
        client = await self.open_client(0.5)
        self.other_delay_seconds = 0.5

        self.assertTrue((await client.apply_updates([UPDATE]))[0].get("applied"))
        self.assertEqual(len(self.used_hosts), 1)

    async def test_silent_stream_reconnects_to_its_only_address_while_that_responds(self) -> None:
        (await self.open_client(HOUR_SECONDS, gateway_count=1)).subscribe(QUERY)
        await asyncio.sleep(2)
        self.assertEqual(len(self.used_hosts), 1)

        self.first_delay_seconds = 0
        await self.wait_for_second_use()
