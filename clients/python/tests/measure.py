"""Prints the client's timings on small and large inputs. Run by `bin/test-clients measure`."""

import asyncio
import statistics
import time
from collections.abc import Awaitable, Callable

from skyline_client import SkylineClient
from skyline_client.messages import Update
from support import create_client, create_query, create_truck


async def measure_runs(title: str, run_count: int, run: Callable[[int], Awaitable[object]]) -> None:
    times_ms = []
    start_cpu_seconds = time.process_time()
    for run_index in range(run_count):
        start_seconds = time.perf_counter()
        await run(run_index)
        times_ms.append(1000 * (time.perf_counter() - start_seconds))
    cpu_ms = 1000 * (time.process_time() - start_cpu_seconds) / run_count
    print(f"Python, {title}: median {statistics.median(times_ms):.1f} ms, mean CPU {cpu_ms:.1f} ms")


def create_fleet(equipment: str, truck_count: int) -> list[Update]:
    """No truck beats another of the same 10,000, because price and hours both rise."""
    return [
        create_truck(
            equipment,
            str(index),
            price_per_mile=index % 10_000 / 1000,
            hours_left=index % 10_000 / 100,
            fixes=[
                {"lat": 30 + index * 7919 % 1500 / 100 + fix / 5000, "lon": -120 + index % 4001 / 100}
                for fix in range(4)
            ],
        )
        for index in range(truck_count)
    ]


async def load_fleet(client: SkylineClient, updates: list[Update]) -> None:
    assert not [result for result in await client.apply_updates(updates) if "error" in result]


async def measure_answers(client: SkylineClient, truck_count: int) -> None:
    request = create_query(f"py-{truck_count}")
    await load_fleet(client, create_fleet(f"py-{truck_count}", truck_count))
    query = client.subscribe(request, include_details=True)
    await query.wait_for_answer(lambda _: len(query.members) == truck_count)

    async def move_query(run_index: int) -> None:
        query.move({"pickup": {"lat": 41.881 + run_index / 1000, "lon": -87.63}})
        await query.wait_for_answer()

    await measure_runs(
        f"query, {truck_count} trucks", 21, lambda _: client.query_skyline(request, include_details=True)
    )
    await measure_runs(f"move, {truck_count} trucks", 21, move_query)
    query.unsubscribe()


async def open_queries(client: SkylineClient) -> None:
    queries = [client.subscribe(create_query("py-10")) for _ in range(5000)]
    for query in queries:
        await query.wait_for_answer()
    for query in queries:
        query.unsubscribe()


async def measure_client() -> None:
    fleet = create_fleet("py-load", 100_000)
    async with create_client() as client:
        await measure_runs("100,000 updates", 3, lambda _: load_fleet(client, fleet))
        await measure_runs("1 update", 200, lambda _: load_fleet(client, fleet[:1]))
        await measure_answers(client, 10)
        await measure_answers(client, 10_000)
        await measure_runs("opening 5,000 queries", 3, lambda _: open_queries(client))


asyncio.run(measure_client())
