"""The faults. Each function injects one at a node, holds it, and returns once it is repaired."""
import signal
import time

from cluster import Cluster, get_site

HOLD_SECONDS = 5
LONG_HOLD_SECONDS = 10
SLOWDOWN_SECONDS = 20
SYNC_DELAY_MS = 1_000


def kill_node(cluster: Cluster, node_id: int) -> None:
    cluster.end_nodes([node_id])
    time.sleep(HOLD_SECONDS)


def stop_node(cluster: Cluster, node_id: int) -> None:
    cluster.end_nodes([node_id], signal.SIGTERM)


def kill_all_nodes(cluster: Cluster, _node_id: int) -> None:
    cluster.end_nodes(cluster.node_ids)


def power_off_nodes(cluster: Cluster, node_ids: list[int], hold_seconds: float) -> None:
    """The nodes fall silent, and close no connection until they start again."""
    cluster.send_signal(node_ids, signal.SIGSTOP)
    time.sleep(hold_seconds)
    cluster.end_nodes(node_ids)


def power_off_node(cluster: Cluster, node_id: int) -> None:
    power_off_nodes(cluster, [node_id], HOLD_SECONDS)


def power_off_site(cluster: Cluster, node_id: int) -> None:
    node_ids = [other_id for other_id in cluster.node_ids if get_site(other_id) == get_site(node_id)]
    power_off_nodes(cluster, node_ids, LONG_HOLD_SECONDS)


def pause_node(cluster: Cluster, node_id: int, pause_seconds: float = HOLD_SECONDS) -> None:
    cluster.send_signal([node_id], signal.SIGSTOP)
    time.sleep(pause_seconds)
    cluster.send_signal([node_id], signal.SIGCONT)


def throttle_node(cluster: Cluster, node_id: int) -> None:
    """Stops the node for 450 ms of every 500 ms."""
    for _ in range(2 * SLOWDOWN_SECONDS):
        pause_node(cluster, node_id, 0.45)
        time.sleep(0.05)


def delay_syncs(cluster: Cluster, node_id: int) -> None:
    cluster.set_sync_delay(node_id, SYNC_DELAY_MS)
    time.sleep(SLOWDOWN_SECONDS)
    cluster.set_sync_delay(node_id, 0)
    if cluster.count_delayed_syncs(node_id) == 0:
        raise RuntimeError(f"slow-disk delayed no sync of node {node_id}")


def hold_blocked_links(cluster: Cluster, links: list[tuple[int, int]]) -> None:
    cluster.block_links(links)
    time.sleep(HOLD_SECONDS)
    cluster.heal_links()


def list_outgoing_links(cluster: Cluster, node_id: int) -> list[tuple[int, int]]:
    return [(node_id, other_id) for other_id in cluster.node_ids if other_id != node_id]


def list_incoming_links(cluster: Cluster, node_id: int) -> list[tuple[int, int]]:
    return [(other_id, node_id) for other_id in cluster.node_ids if other_id != node_id]


def isolate_node(cluster: Cluster, node_id: int) -> None:
    hold_blocked_links(cluster, list_outgoing_links(cluster, node_id) + list_incoming_links(cluster, node_id))


def block_outgoing_links(cluster: Cluster, node_id: int) -> None:
    hold_blocked_links(cluster, list_outgoing_links(cluster, node_id))


def block_incoming_links(cluster: Cluster, node_id: int) -> None:
    hold_blocked_links(cluster, list_incoming_links(cluster, node_id))


def block_one_link(cluster: Cluster, node_id: int) -> None:
    other_id = node_id % len(cluster.node_ids) + 1
    hold_blocked_links(cluster, [(node_id, other_id), (other_id, node_id)])


def hold_no_fault(_cluster: Cluster, _node_id: int) -> None:
    time.sleep(HOLD_SECONDS)


FAULTS = {
    "none": hold_no_fault,
    "kill": kill_node,
    "power-loss": power_off_node,
    "restart": stop_node,
    "restart-all": kill_all_nodes,
    "site-loss": power_off_site,
    "pause": pause_node,
    "slow-node": throttle_node,
    "slow-disk": delay_syncs,
    "partition": isolate_node,
    "outgoing-loss": block_outgoing_links,
    "incoming-loss": block_incoming_links,
    "link-loss": block_one_link,
}
