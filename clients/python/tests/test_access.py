"""Uses the tokens of the OpenID Connect provider that bin/test-clients has started."""

import asyncio
import json
import math
import unittest
from unittest import mock
from urllib.parse import urlencode
from urllib.request import ProxyHandler, build_opener

from aiohttp import web
from aiohttp.test_utils import TestServer
from support import ISSUER, PICKUP, create_client, create_query, create_truck, read_token

from skyline_client import SkylineError


def request_short_lived_token() -> str:
    form = {"grant_type": "client_credentials", "client_id": "ES256-3", "client_secret": "test", "scope": "query write"}
    with build_opener(ProxyHandler({})).open(f"{ISSUER}/token", urlencode(form).encode()) as response:
        return str(json.load(response)["access_token"])


class AccessTest(unittest.IsolatedAsyncioTestCase):
    async def test_standing_query_ends_with_its_fixed_token(self) -> None:
        async with create_client(token=request_short_lived_token()) as client:
            with self.assertRaisesRegex(SkylineError, "UNAUTHENTICATED.*expired"):
                await client.subscribe(create_query("py-expiry")).wait_for_answer(lambda _: False)

    async def test_updates_and_a_query_outlast_the_tokens_of_a_provider_and_its_failure(self) -> None:
        request_count = 0

        def provide_token() -> str:
            nonlocal request_count
            request_count += 1
            if request_count == 2:
                raise OSError("down")
            return request_short_lived_token()

        async with create_client(token=provide_token) as client:
            query = client.subscribe(create_query("py-renewal"))
            truck_count = 0
            while request_count < 4:
                (result,) = await client.apply_updates([create_truck("py-renewal", str(truck_count))])
                self.assertNotIn("error", result)
                truck_count += 1
                await query.wait_for_answer(lambda _: result["truck_id"] in query.members)

            self.assertEqual(len(query.members), truck_count)

    async def test_first_token_of_an_async_provider_is_not_retried(self) -> None:
        tokens = ["second", "first"]

        async def provide_token() -> str:
            return tokens.pop()

        async with create_client(token=provide_token) as client:
            with self.assertRaisesRegex(SkylineError, "UNAUTHENTICATED"):
                await client.get_status()

        self.assertEqual(tokens, ["second"])

    async def test_token_whose_only_response_was_an_error_is_renewed(self) -> None:
        for first_status, age_seconds in ((404, 0), (503, 20)):
            tokens = ["valid", "expired"]
            statuses = [404, 401, first_status]

            async def get_truck(_: web.Request) -> web.Response:
                status = statuses.pop() if len(statuses) > 1 else 401 if tokens else 404
                if status == 503:
                    client._gateways.tokens._provided_at -= age_seconds
                code = {401: "UNAUTHENTICATED", 404: "NOT_FOUND", 503: "UNAVAILABLE"}[status]
                return web.json_response({"error": {"code": code, "message": "truck_id is absent"}}, status=status)

            application = web.Application()
            application.router.add_post("/v1/truck", get_truck)
            async with TestServer(application) as gateway:
                async with create_client([str(gateway.make_url(""))], token=tokens.pop) as client:
                    self.assertEqual([await client.get_truck("a"), await client.get_truck("a")], [None, None])

            self.assertEqual(tokens, [])

    async def test_standing_query_waits_for_a_valid_token_without_a_limit(self) -> None:
        tokens = [read_token("write"), "expired", "expired"]
        async with create_client(token=tokens.pop) as client:
            client._gateways.tokens.record_acceptance()
            with mock.patch("skyline_client._token_source._RENEWAL_TIMEOUT_SECONDS", 0):
                await client.subscribe(create_query("py-late-token")).wait_for_answer()

        self.assertEqual(tokens, [])

    async def test_error_of_a_malformed_response_lacks_the_token(self) -> None:
        async def send_garbage(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            await reader.read(1)
            writer.write(b"\0\0\x12\x04 is not HTTP/1\r\n\r\n")
            await reader.read()
            writer.close()

        async with await asyncio.start_server(send_garbage, "127.0.0.1", 0) as server:
            async with create_client(
                [f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"], token="s3cret"
            ) as client:
                query = client.subscribe(create_query("py-leak"))
                await anext(query.follow_changes())
                with self.assertRaises(SkylineError) as call:
                    await client._gateways.call_once("/v1/status", None, 0, math.inf)

                self.assertNotIn("s3cret", repr([query.error, call.exception, call.exception.__cause__]))

    async def test_updates_pass_the_body_limit_of_a_proxy(self) -> None:
        for max_byte_count, allows_refusals in ((1 << 20, False), (100_000, True)):
            sizes: list[int] = []

            async def apply_updates(request: web.Request) -> web.Response:
                sizes.append(request.content_length or 0)
                updates = (await request.json())["updates"]
                return web.json_response({"results": [{"truck_id": update["truck_id"]} for update in updates]})

            application = web.Application(client_max_size=max_byte_count)
            application.router.add_post("/v1/updates", apply_updates)
            async with TestServer(application) as proxy, create_client([str(proxy.make_url(""))]) as client:
                results = await client.apply_updates(
                    create_truck("py-proxy", str(index), fixes=[PICKUP] * 4) for index in range(6000)
                )

            self.assertFalse([result for result in results if "error" in result])
            self.assertEqual(max(sizes) > max_byte_count, allows_refusals)
