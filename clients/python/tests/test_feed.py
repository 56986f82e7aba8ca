"""Run by bin/test-clients."""

import asyncio
import unittest

from aiohttp import web
from aiohttp.test_utils import TestServer
from skyline_client import SkylineClient, SkylineError
from support import create_client, create_truck


class FeedTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        asyncio.get_running_loop().set_debug(False)
        # Lets closed TLS connections end before the event loop does.
        self.addAsyncCleanup(asyncio.sleep, 0.1)
        self.client = await self.enterAsyncContext(create_client())

    async def test_export_and_the_changes_after_its_cut_give_the_current_fleet(self) -> None:
        trucks = [create_truck("py_feed", f"é{index}") for index in range(3000)]
        truck_ids = [truck["truck_id"] for truck in trucks]
        await self.client.apply_updates(trucks)
        prices: dict[str, float | None] = {}
        async for export_page in self.client.export_fleet():
            prices |= {update["truck_id"]: update.get("price_per_mile") for update in export_page["updates"]}
        self.assertEqual({prices[truck_id] for truck_id in truck_ids}, {2})

        await self.client.apply_updates({"truck_id": truck_id, "price_per_mile": 3} for truck_id in truck_ids)
        await self.client.submit_update({"truck_id": truck_ids[0], "remove": True})
        async with asyncio.timeout(90):
            async for page in self.client.follow_changes(export_page["cut"]):
                for change in page["changes"]:
                    prices[change["truck_id"]] = change["truck"]["price_per_mile"] if change["truck"] else None
                if [prices[truck_id] for truck_id in truck_ids] == [None] + [3] * 2999:
                    break

    async def test_poll_waits_for_longer_than_the_timeouts_of_other_calls(self) -> None:
        client = await self.enterAsyncContext(create_client(timeout_seconds=3, attempt_timeout_seconds=3))
        start = await self.client.read_changes()
        poll = asyncio.create_task(client.read_changes(start["through"], wait_seconds=60))
        await asyncio.sleep(4)

        result = await self.client.submit_update(create_truck("py_poll", "T"))

        [change] = (await poll)["changes"]
        self.assertEqual((change["truck_id"], change["partition"]), ("py_poll/T", result["partition"]))

    async def test_export_that_lacks_lines_fails(self) -> None:
        async def serve_export(_: web.Request) -> web.Response:
            return web.Response(text='{"cut":[1]}\n{"truck_id":"T"}\n', headers={"skyline-truck-count": "2"})

        application = web.Application()
        application.router.add_get("/v1/export", serve_export)
        server = await self.enterAsyncContext(TestServer(application, host="127.0.0.1"))
        client = await self.enterAsyncContext(SkylineClient(str(server.make_url(""))))

        with self.assertRaisesRegex(SkylineError, "after 1 of 2"):
            async for page in client.export_fleet():
                self.assertEqual(page["cut"], [1])

    async def test_long_polls_hold_no_connection_of_other_calls(self) -> None:
        polls = asyncio.Semaphore(0)
        status_request = asyncio.Event()

        async def read_changes(_: web.Request) -> web.Response:
            polls.release()
            await status_request.wait()
            return web.json_response({})

        async def get_status(_: web.Request) -> web.Response:
            status_request.set()
            return web.json_response({})

        application = web.Application()
        application.add_routes([web.post("/v1/changes", read_changes), web.get("/v1/status", get_status)])
        async with TestServer(application) as gateway, create_client(
            [str(gateway.make_url(""))], timeout_seconds=30
        ) as client:
            calls = asyncio.gather(*(client.read_changes(wait_seconds=60) for _ in range(100)))
            for _ in range(100):
                await polls.acquire()

            self.assertEqual(await client.get_status(), {})
            await calls
