"""Drives the watcher with scripted gateways on loopback. Run by bin/test-clients."""

import asyncio
import unittest

from aiohttp import web
from aiohttp.test_utils import TestServer

from skyline_client import SkylineClient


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
