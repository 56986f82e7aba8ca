"""Run by bin/test-clients."""

import asyncio
import math
import os
import signal
import unittest
from typing import Any

from skyline_client import SkylineClient, SkylineError, StandingQuery
from support import NODES, PICKUP, Proxy, create_client, create_query, create_truck, read_token

TIMEOUT_SECONDS = 90


async def wait_for_trucks(query: StandingQuery, *expected_names: str) -> None:
    await query.wait_for_answer(lambda _: {truck_id.split("/")[1] for truck_id in query.members} == set(expected_names))


async def wait_for_state(query: StandingQuery, expected_state: str) -> None:
    async with asyncio.timeout(TIMEOUT_SECONDS):
        async for change in query.follow_changes():
            if change.state == expected_state:
                return
    raise AssertionError(f"the query ended before the state {expected_state}")


class ClientTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        asyncio.get_running_loop().set_debug(False)
        # Lets closed TLS connections and the proxies' tasks end before the event loop does.
        self.addAsyncCleanup(asyncio.sleep, 0.1)
        self.client = await self.enterAsyncContext(create_client())

    async def connect_through_proxies(self, proxy_count: int, **options: Any) -> tuple[list[Proxy], SkylineClient]:
        proxies = [Proxy(node["url"]) for node in NODES[:proxy_count]]
        for proxy in proxies:
            await proxy.start_server()
            self.addCleanup(proxy.close)
        client = create_client([proxy.url for proxy in proxies], attempt_timeout_seconds=60, **options)
        return proxies, await self.enterAsyncContext(client)

    async def test_batches_any_number_of_updates_and_a_bad_one_fails_alone(self) -> None:
        updates = [
            create_truck(
                "py-batch",
                str(index % 1000),
                price_per_mile=index / 1000,
                fixes=[{"lat": 30 + index % 1000 / 100, "lon": -100}],
            )
            for index in range(12_000)
        ]
        updates[1]["rating"] = 6
        updates[7000]["rating"] = math.nan
        # After an attempt that timed out, the bad update rightly ends with UNKNOWN.
        client = await self.enterAsyncContext(create_client(attempt_timeout_seconds=TIMEOUT_SECONDS))
        results = await client.apply_updates(updates)

        self.assertEqual([result["truck_id"] for result in results], [update["truck_id"] for update in updates])
        codes_by_index = {index: result["error"]["code"] for index, result in enumerate(results) if "error" in result}
        self.assertEqual(codes_by_index, {1: "INVALID_ARGUMENT", 7000: "INVALID_ARGUMENT"})
        response = await self.client.get_truck("py-batch/5")
        self.assertEqual(response and response["truck"]["price_per_mile"], 11.005)
        self.assertIsNone(await self.client.get_truck("absent"))

    async def test_min_cut_and_include_details_apply_in_the_query_too(self) -> None:
        await self.client.submit_update(create_truck("py-fields", "a"))
        detailed = create_query("py-fields", include_details=True)
        answer = await self.client.query_skyline(detailed)
        query = self.client.subscribe(detailed)
        await wait_for_trucks(query, "a")
        self.assertIn("truck", query.members["py-fields/a"])
        self.assertIn("truck", (await self.client.query_skyline(detailed, min_cut=query.cut))["trucks"][0])
        self.assertTrue((await self.client.explain_truck("py-fields/a", detailed))["in_answer"])

        short_cut = create_query("py-fields", min_cut=[1])
        with self.assertRaisesRegex(SkylineError, "min_cut has 1 "):
            await self.client.query_skyline(short_cut)
        with self.assertRaisesRegex(SkylineError, "min_cut has 1 "):
            await self.client.explain_truck("py-fields/a", short_cut)
        with self.assertRaisesRegex(SkylineError, "min_cut has 1 "):
            await self.client.subscribe(short_cut).wait_for_answer()
        with self.assertRaisesRegex(SkylineError, "pass only one"):
            self.client.subscribe(short_cut, min_cut=answer["cut"])
        with self.assertRaisesRegex(SkylineError, "a move cannot change it"):
            query.move(short_cut)

    async def test_move_keeps_a_pickup_and_a_threshold_of_none(self) -> None:
        query = self.client.subscribe(create_query("py-fields"))
        query.move(create_query("py-fields", pickup=None, threshold=None))
        await query.wait_for_answer()
        self.assertEqual(query.answered_query, create_query("py-fields"))

    async def test_filters_apply_before_dominance_and_a_move_replaces_or_removes_each(self) -> None:
        await self.client.apply_updates(
            [
                create_truck("py-filter", "a", price_per_mile=1, carrier_id="A"),
                create_truck("py-filter", "b", price_per_mile=2, carrier_id="B"),
                create_truck("py-filter", "c", price_per_mile=3, carrier_id="C", tags=["hazmat"]),
            ]
        )
        request = create_query("py-filter", max_distance_miles=100, exclude_carriers=["A"])
        query = self.client.subscribe(request)

        async def wait_for_names(*names: str) -> None:
            await query.wait_for_answer(lambda _: list(query.members) == [f"py-filter/{name}" for name in names])

        await wait_for_names("b")
        self.assertEqual((await self.client.explain_truck("py-filter/a", request))["exclusions"], ["exclude_carriers"])
        query.move({"require_tags": ["Hazmat"]})
        await wait_for_names("c")
        query.move({"only_carriers": []})
        await wait_for_names()
        query.move({"require_tags": None, "only_carriers": None, "exclude_carriers": None})
        await wait_for_names("a")

    async def test_window_members_equal_those_of_a_one_shot_query_also_when_they_return(self) -> None:
        fixes = [
            {"lat": 41.8812345, "lon": -87.6312345, "weight": 0.3},
            {"lat": -41.9000001, "lon": 179.9999999, "weight": 2},
        ]
        await self.client.apply_updates(
            [
                create_truck("py-details", "a", price_per_mile=1, hours_left=1, fixes=fixes, tags=["team"]),
                create_truck("py-details", "b", price_per_mile=2, hours_left=2),
            ]
        )
        query = self.client.subscribe(create_query("py-details", order_by="price_per_mile", limit=1))
        for offset in (0, 1, 0):
            query.move({"offset": offset})
            await query.wait_for_answer(lambda _: list(query.members) == [f"py-details/{'ab'[offset]}"])
            request = create_query("py-details", order_by="price_per_mile", limit=1, offset=offset)
            self.assertEqual(list(query.members.values()), (await self.client.query_skyline(request))["trucks"])

    async def test_window_stays_in_its_order_through_updates_and_moves(self) -> None:
        levels = {"a": 1, "b": 2, "c": 3, "\uff21": 4, "\U0001f69a": 4}
        await self.client.apply_updates(
            create_truck("py-window", name, price_per_mile=level, hours_left=level) for name, level in levels.items()
        )
        request = create_query("py-window", order_by="hours_left", limit=3)
        query = self.client.subscribe(request)

        async def wait_for_window(total_count: int, *expected_names: str) -> None:
            expected = (total_count, [f"py-window/{name}" for name in expected_names])
            await query.wait_for_answer(lambda _: (query.total_count, list(query.members)) == expected)

        await wait_for_window(5, "\uff21", "\U0001f69a", "c")
        self.assertTrue((await self.client.explain_truck("py-window/a", request))["in_answer"])
        await self.client.submit_update({"truck_id": "py-window/a", "price_per_mile": 9, "hours_left": 9})
        await wait_for_window(5, "a", "\uff21", "\U0001f69a")
        query.move({"order_by": "score", "score_weights": {"price_per_mile": 2, "hours_left": 1}})
        await wait_for_window(5, "b", "c", "\uff21")
        query.move({"order_by": "price_per_mile", "offset": 1, "limit": 2})
        await wait_for_window(5, "c", "\uff21")

        await self.client.submit_update({"truck_id": "py-window/a", "remove": True})
        async with asyncio.timeout(TIMEOUT_SECONDS):
            async for change in query.follow_changes():
                if change.total_count == 4:
                    break
        query.move({"limit": None})
        await query.wait_for_answer(lambda _: len(query.members) == 4)

    async def test_score_weight_may_be_none_or_a_string(self) -> None:
        await self.client.apply_updates(
            create_truck("py-weights", str(level), price_per_mile=level, hours_left=level) for level in (1, 2)
        )
        weights = {"price_per_mile": None, "hours_left": "1"}

        query = self.client.subscribe(create_query("py-weights", order_by="score", score_weights=weights, limit=2))

        await anext(query.follow_changes())
        self.assertEqual((query.error, list(query.members)), (None, ["py-weights/2", "py-weights/1"]))

    async def test_follow_changes_yields_a_move_that_only_reorders_a_window(self) -> None:
        await self.client.apply_updates(
            create_truck("py-reorder", str(level), price_per_mile=level, hours_left=level) for level in (1, 2)
        )
        client = await self.enterAsyncContext(create_client(max_age_seconds=3600))
        query = await client.subscribe(create_query("py-reorder", order_by="hours_left", limit=2)).wait_for_answer()
        changes = query.follow_changes()
        await anext(changes)

        query.move({"order_by": "price_per_mile"})

        async with asyncio.timeout(TIMEOUT_SECONDS):
            while list(query.members) != ["py-reorder/1", "py-reorder/2"]:
                await anext(changes)

    async def test_oversized_query_ends(self) -> None:
        for length in (500_000, 2_000_000):
            with self.assertRaisesRegex(SkylineError, "^INVALID_ARGUMENT: .* bytes"):
                await self.client.subscribe(create_query("x" * length)).wait_for_answer()

    async def test_command_holds_the_largest_cut(self) -> None:
        with self.assertRaisesRegex(SkylineError, "min_cut has 4096 "):
            await self.client.subscribe(create_query("py-fields"), min_cut=[2**63 - 1] * 4096).wait_for_answer()

    async def test_url_with_a_wrong_path_is_an_error_and_not_an_absent_truck(self) -> None:
        async with create_client([NODES[0]["url"] + "/v1"]) as client:
            with self.assertRaisesRegex(SkylineError, "matches no route"):
                await client.get_truck("any")

    async def test_close_waits_for_updates_which_apply_in_order(self) -> None:
        async with create_client() as client:
            for rating in (3, 1, 2):
                client.submit_update(create_truck("py-order", "a", rating=rating))
        response = await self.client.get_truck("py-order/a")
        self.assertEqual(response and response["truck"]["rating"], 2)

    async def test_retry_after_a_lost_response_does_not_apply_again(self) -> None:
        [proxy], client = await self.connect_through_proxies(1)
        await client.submit_update(create_truck("py-retry", "a"))
        previous = await self.client.get_truck("py-retry/a")
        proxy.lose_next_responses()

        result = await client.submit_update({"truck_id": "py-retry/a", "rating": 5})

        self.assertIs(result["applied"], False)
        current = await self.client.get_truck("py-retry/a")
        assert previous and current
        self.assertEqual((current["truck"]["rating"], current["version"]), (5, previous["version"] + 1))

    async def test_calls_and_updates_fail_after_the_timeout_if_no_gateway_answers(self) -> None:
        [proxy], client = await self.connect_through_proxies(1, timeout_seconds=0.3)
        proxy.delay_seconds = 5
        with self.assertRaisesRegex(SkylineError, "^DEADLINE_EXCEEDED"):
            await client.get_status()
        result = await client.submit_update(create_truck("py-timeout", "a"))
        self.assertEqual(result["error"]["code"], "DEADLINE_EXCEEDED")

    async def test_standing_query_follows_bookings_and_moves_and_agrees_with_explain(self) -> None:
        split_fixes = [{"lat": 41.9, "lon": -87.63}, {"lat": 43, "lon": -87.63, "weight": 4}]
        await self.client.apply_updates(
            [
                create_truck("py-watch", "near", price_per_mile=3, fixes=[{**PICKUP, "accuracy_meters": 50.0}]),
                create_truck("py-watch", "split", fixes=split_fixes),
                create_truck("py-other", "other"),
            ]
        )
        query = self.client.subscribe(create_query("py-watch"), include_details=True)
        await wait_for_trucks(query, "near", "split")
        self.assertEqual(len(query.members["py-watch/near"]["truck"]["fixes"]), 7)

        await self.client.submit_update({"truck_id": "py-watch/near", "available": False})
        await wait_for_trucks(query, "split")

        query.move({"max_distance_miles": 10})
        await query.wait_for_answer()
        explanation = await self.client.explain_truck("py-watch/split", create_query("py-watch", max_distance_miles=10))
        self.assertTrue(explanation["in_answer"])
        self.assertAlmostEqual(explanation["probability"], 0.2)
        self.assertAlmostEqual(query.members["py-watch/split"]["probability"], 0.2)

        query.move({"min_rating": 5})
        query.move({"min_rating": None, "equipment": "py-other"})
        await query.wait_for_answer()
        self.assertEqual(list(query.members), ["py-other/other"])
        response = await self.client.query_skyline(create_query("py-other"), min_cut=query.cut)
        self.assertEqual(response["trucks"], [{"truck_id": "py-other/other", "probability": 1}])

        query.move({"min_rating": 6})
        with self.assertRaisesRegex(SkylineError, "^INVALID_ARGUMENT: min_rating is 6"):
            await wait_for_state(query, "ended")

    async def test_standing_query_resumes_on_another_gateway_with_the_changes_that_it_missed(self) -> None:
        [used_proxy, other_proxy], client = await self.connect_through_proxies(2)
        other_proxy.refuses_connections = True
        await self.client.apply_updates([create_truck("py-resume", "kept"), create_truck("py-resume", "removed")])
        query = client.subscribe(create_query("py-resume"))
        await wait_for_trucks(query, "kept", "removed")
        changes = query.follow_changes()
        self.assertEqual(len((await anext(changes)).upserts), 2)

        used_proxy.delay_seconds = TIMEOUT_SECONDS
        await self.client.apply_updates(
            [{"truck_id": "py-resume/removed", "remove": True}, create_truck("py-resume", "added")]
        )
        previous_cut = query.cut
        other_proxy.refuses_connections = False
        used_proxy.close()

        await wait_for_state(query, "disconnected")
        await wait_for_trucks(query, "added", "kept")
        self.assertTrue(all(sequence >= previous for sequence, previous in zip(query.cut, previous_cut, strict=True)))
        change = await anext(changes)
        self.assertEqual(change.upserts, [{"truck_id": "py-resume/added", "probability": 1}])
        self.assertEqual(change.removals, ["py-resume/removed"])

    async def test_frames_that_a_proxy_delays_are_not_live_although_they_keep_arriving(self) -> None:
        [proxy], client = await self.connect_through_proxies(1)
        query = await client.subscribe(create_query("py-delay")).wait_for_answer()

        proxy.delay_seconds = 2.5
        await self.client.submit_update(create_truck("py-delay", "a"))
        async with asyncio.timeout(TIMEOUT_SECONDS):
            change = await anext(change async for change in query.follow_changes() if change.upserts)
        self.assertEqual(change.state, "delayed")

        proxy.delay_seconds = 0
        await query.wait_for_answer()

    async def test_answer_is_stale_while_the_partitions_have_no_majority(self) -> None:
        client = await self.enterAsyncContext(create_client([NODES[0]["url"]]))
        query = await client.subscribe(create_query("py-delay")).wait_for_answer()
        try:
            for node in NODES[1:]:
                os.kill(node["pid"], signal.SIGSTOP)
            await wait_for_state(query, "stale")
            result = client.submit_update(create_truck("py-outage", "a"))
        finally:
            for node in NODES[1:]:
                os.kill(node["pid"], signal.SIGCONT)
        self.assertNotIn("error", await result)
        await query.wait_for_answer()

    async def test_token_that_is_unknown_or_too_weak_is_a_final_error(self) -> None:
        async with create_client(token="unknown") as stranger, create_client(token=read_token("read")) as reader:
            with self.assertRaisesRegex(SkylineError, "^UNAUTHENTICATED"):
                await stranger.subscribe(create_query("")).wait_for_answer()
            result = await reader.submit_update(create_truck("py-token", "a"))
            self.assertEqual(result["error"]["code"], "PERMISSION_DENIED")
