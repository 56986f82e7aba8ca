"""Describes the cluster that bin/test-clients has started."""

import asyncio
import json
import os
import ssl
from pathlib import Path
from typing import Any, cast
from urllib.parse import urlsplit

from skyline_client import SkylineClient
from skyline_client.messages import Query, Update

_DIRECTORY = Path(os.environ["SKYLINE_TEST_DIRECTORY"])
NODES = json.loads((_DIRECTORY / "cluster/cluster.json").read_text())["nodes"]
ISSUER = (_DIRECTORY / "issuer").read_text()
PICKUP = {"lat": 41.88, "lon": -87.63}


def read_token(role: str) -> str:
    return (_DIRECTORY / f"security/{role}.token").read_text().strip()


def create_client(urls: list[str] | None = None, **options: Any) -> SkylineClient:
    ssl_context = ssl.create_default_context(cafile=_DIRECTORY / "security/ca.pem")
    defaults: dict[str, Any] = {"token": read_token("write"), "ssl_context": ssl_context, "timeout_seconds": 90}
    # A client that leaves a slow gateway repeats its calls, which changes their results.
    return SkylineClient(urls or [NODES[0]["url"]], **(defaults | options))


def create_truck(equipment: str, name: str, **fields: object) -> Update:
    """Each test has its own equipment, and so its own fleet."""
    defaults = {"equipment": equipment, "price_per_mile": 2, "rating": 4, "hours_left": 8, "fixes": [PICKUP]}
    return cast(Update, {"truck_id": f"{equipment}/{name}", **defaults, **fields})


def create_query(equipment: str, **fields: object) -> Query:
    return cast(Query, {"pickup": PICKUP, "threshold": 0.1, "equipment": equipment, **fields})


class Proxy:
    """A TCP proxy on loopback that can delay or lose a gateway's responses."""

    def __init__(self, gateway_url: str) -> None:
        self.url = ""
        self.delay_seconds = 0.0
        self.refuses_connections = False
        self.clients: set[asyncio.StreamWriter] = set()
        self._gateway = urlsplit(gateway_url)
        self._lossy_clients: set[asyncio.StreamWriter] = set()

    async def start_server(self) -> None:
        self._server = await asyncio.start_server(self._serve_client, "127.0.0.1", 0)
        self.url = f"{self._gateway.scheme}://127.0.0.1:{self._server.sockets[0].getsockname()[1]}"

    def lose_next_responses(self) -> None:
        """Each open connection breaks when the gateway next responds on it."""
        self._lossy_clients = set(self.clients)

    def close(self) -> None:
        self._server.close()
        for client in self.clients:
            client.transport.abort()

    async def _serve_client(self, requests: asyncio.StreamReader, client: asyncio.StreamWriter) -> None:
        if self.refuses_connections:
            client.transport.abort()
            return
        responses, gateway = await asyncio.open_connection(self._gateway.hostname, self._gateway.port)
        delayed: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()
        loop = asyncio.get_running_loop()

        async def forward_requests() -> None:
            while chunk := await requests.read(65536):
                gateway.write(chunk)

        async def read_responses() -> None:
            while (chunk := await responses.read(65536)) and client not in self._lossy_clients:
                delayed.put_nowait((loop.time() + self.delay_seconds, chunk))

        async def write_responses() -> None:
            while True:
                due_time, chunk = await delayed.get()
                await asyncio.sleep(due_time - loop.time())
                client.write(chunk)

        self.clients.add(client)
        tasks = [asyncio.create_task(job()) for job in (forward_requests, read_responses, write_responses)]
        try:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        finally:
            self.clients.remove(client)
            for task in tasks:
                task.cancel()
            client.close()
            gateway.close()
