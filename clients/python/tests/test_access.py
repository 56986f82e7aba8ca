"""Uses the tokens of the OpenID Connect provider that bin/test-clients has started."""

import json
import unittest
from urllib.parse import urlencode
from urllib.request import ProxyHandler, build_opener

from aiohttp import web
from aiohttp.test_utils import TestServer
from support import ISSUER, PICKUP, create_client, create_query, create_truck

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
