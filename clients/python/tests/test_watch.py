"""Drives the watcher with scripted gateways on loopback. Run by bin/test-clients."""

import asyncio
import time
import unittest
from unittest import mock

from aiohttp import web
from aiohttp.test_utils import TestServer

from skyline_client import SkylineClient
from skyline_client.messages import Query, WatchFrame

QUERY: Query = {"pickup": {"lat": 1, "lon": 2}, "threshold": 0.3}


class CutOffTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        self.watched_hosts: list[str] = []
        self.other_reachability = "incomplete"
        self.other_probe_count = 0

    async def send_stale_frames(self, request: web.Request) -> web.WebSocketResponse:
        self.watched_hosts.append(request.host)
        socket = web.WebSocketResponse()
        await socket.prepare(request)
        while not socket.closed:
            await socket.send_json({"cut": [7], "stale": True, "sent_at_ms": 0, "answers": []})
            try:
                await socket.receive(timeout=0.02)
            except TimeoutError:
                pass
        return socket

    async def get_reachability(self, request: web.Request) -> web.Response:
        if request.host == self.watched_hosts[0]:
            return web.Response(text="incomplete\n")
        self.other_probe_count += 1
        return web.Response(text=f"{self.other_reachability}\n")

    async def test_leaves_a_cut_off_gateway_only_if_another_reaches_every_partition(self) -> None:
        urls = []
        for _ in range(2):
            application = web.Application()
            application.add_routes([web.get("/v1/watch", self.send_stale_frames)])
            application.add_routes([web.get("/reachz", self.get_reachability)])
            urls.append(str((await self.enterAsyncContext(TestServer(application))).make_url("/")))
        client = await self.enterAsyncContext(SkylineClient(urls, attempt_timeout_seconds=3600))
        client.subscribe({"pickup": {"lat": 1, "lon": 2}, "threshold": 0.3})

        async with asyncio.timeout(90):
            while self.other_probe_count < 2:
                await asyncio.sleep(0.02)
            self.assertEqual(len(self.watched_hosts), 1)
            self.other_reachability = "complete"
            while len(self.watched_hosts) < 2:
                await asyncio.sleep(0.02)
        self.assertNotEqual(*self.watched_hosts)


class CutDeltaTest(unittest.IsolatedAsyncioTestCase):
    async def send_deltas(self, request: web.Request) -> web.WebSocketResponse:
        socket = web.WebSocketResponse()
        await socket.prepare(request)
        async for message in socket:
            if subscribe := message.json().get("subscribe"):
                answer = {"query_id": subscribe["query_id"], "revision": 1, "upserts": [], "removals": []}
                frame = {"stale": False, "sent_at_ms": 0, "answers": []}
                for delta in ([5, 6, 70], [1, 1], [0, 0, 71]):
                    await socket.send_json({**frame, "cut_delta": delta})
                await socket.send_json({**frame, "cut_delta": [], "answers": [{**answer, "reset": True}]})
        return socket

    async def test_shorter_delta_shortens_the_cut(self) -> None:
        application = web.Application()
        application.add_routes([web.get("/v1/watch", self.send_deltas)])
        url = str((await self.enterAsyncContext(TestServer(application))).make_url("/"))
        query = (await self.enterAsyncContext(SkylineClient([url]))).subscribe(QUERY)

        async with asyncio.timeout(60):
            while not query.cut:
                await asyncio.sleep(0.02)

        self.assertEqual(list(query.cut), [6, 7, 71])


class ScriptedGatewayTest(unittest.IsolatedAsyncioTestCase):
    """The gateway answers each subscribe once, and no one-shot query. Under /failing, each request fails."""

    async def asyncSetUp(self) -> None:
        asyncio.get_running_loop().set_debug(False)
        self.errors: list[dict[str, str]] = []
        self.blocked_calls = asyncio.Semaphore(0)
        self.test_end = asyncio.Event()
        application = web.Application()
        application.add_routes([web.get("/v1/watch", self.answer_commands), web.post("/v1/skyline", self.block_call)])
        self.url = str((await self.enterAsyncContext(TestServer(application))).make_url("/"))
        self.addCleanup(self.test_end.set)

    async def open_client(self, *urls: str) -> SkylineClient:
        client = SkylineClient(urls, timeout_seconds=3600, attempt_timeout_seconds=3600, max_age_seconds=600)
        return await self.enterAsyncContext(client)

    async def answer_commands(self, request: web.Request) -> web.WebSocketResponse:
        socket = web.WebSocketResponse()
        await socket.prepare(request)
        async for message in socket:
            if subscribe := message.json().get("subscribe"):
                answer = {
                    "query_id": subscribe["query_id"],
                    "revision": 1,
                    "reset": True,
                    "upserts": [],
                    "removals": [],
                }
                frame = {"cut": [7], "stale": False, "sent_at_ms": 0, "answers": [answer]}
                await socket.send_json({"error": self.errors.pop()} if self.errors else frame)
        return socket

    async def block_call(self, _: web.Request) -> web.Response:
        self.blocked_calls.release()
        await self.test_end.wait()
        return web.json_response({})

    async def test_leaves_a_failing_gateway_that_is_listed_twice(self) -> None:
        with mock.patch("random.choice", lambda urls: urls[0]):
            client = await self.open_client(self.url + "failing", self.url + "failing/", self.url)
        self.assertEqual((await client.subscribe(QUERY).wait_for_answer(timeout_seconds=60)).cut, [7])

    async def test_editing_the_cut_of_one_query_changes_no_other(self) -> None:
        client = await self.open_client(self.url)
        queries = [await client.subscribe(QUERY).wait_for_answer(timeout_seconds=60) for _ in range(2)]
        frame: WatchFrame = {"cut": [8], "stale": False, "sent_at_ms": 0, "answers": []}
        for query in queries:
            query._apply_answer({"query_id": "", "revision": 1, "reset": False, "upserts": [], "removals": []}, frame)
        queries[0].cut[0] = 9
        self.assertEqual(queries[1].cut, [8])

    async def test_repeats_a_command_after_an_error_without_a_query_id(self) -> None:
        self.errors.append({"code": "INVALID_ARGUMENT", "message": "too large"})
        client = await self.open_client(self.url)
        await client.subscribe(QUERY).wait_for_answer(timeout_seconds=60)
        self.assertEqual(self.errors, [])

    async def test_connects_while_calls_hold_every_connection_of_their_pool(self) -> None:
        client = await self.open_client(self.url)
        calls = [asyncio.create_task(client.query_skyline(QUERY)) for _ in range(100)]
        for _ in calls:
            await self.blocked_calls.acquire()
        self.assertEqual((await client.subscribe(QUERY).wait_for_answer(timeout_seconds=60)).cut, [7])
        self.test_end.set()
        await asyncio.gather(*calls)

    async def test_suspension_ages_the_answer_also_after_a_backward_step(self) -> None:
        query = await (await self.open_client(self.url)).subscribe(QUERY).wait_for_answer(timeout_seconds=60)
        for offset_seconds, expected_state in ((-3600, "live"), (-1800, "delayed")):
            with mock.patch("time.time", return_value=time.time() + offset_seconds):
                self.assertEqual(query.state, expected_state)
