"""Changes how Patroni's members compete for the leader lock, and what they do without it.

The lock only selects a candidate. The promotion check fences the old primary, so a primary that a
standby still follows can keep committing while the lock has expired or etcd is unavailable.
"""

import threading
from typing import Any

from patroni.api import RestApiHandler
from patroni.ha import Ha
from patroni.request import PatroniRequest
from postgres_shard import Shard, log

ELECTION_REQUEST_SECONDS = 0.5


def is_followed(shard: Shard) -> bool:
    """Returns whether a standby answers in time that this server is its only upstream."""
    has_follower = threading.Event()

    def check_peer(name: str) -> None:
        state = shard.read_state(name)
        if state and state.is_standby and state.upstreams == {shard.format_address(shard.name)}:
            has_follower.set()

    for peer in shard.peers:
        threading.Thread(target=check_peer, args=(peer,), daemon=True).start()
    return has_follower.wait(ELECTION_REQUEST_SECONDS * shard.timeout_factor)


def patch_election(shard: Shard, deposition: threading.Event) -> None:
    get_status = RestApiHandler.get_postgresql_status
    send_request = PatroniRequest.request
    fetch_statuses = Ha.fetch_nodes_statuses
    is_healthiest_node = Ha.is_healthiest_node
    follow = Ha.follow
    demote = Ha.demote
    has_primary_answered = False

    def get_extended_status(*arguments: Any) -> dict[str, Any]:
        return {**get_status(*arguments), "discarded_position": shard.read_discarded_position()}

    def send_request_with_timeout(*arguments: Any, **options: Any) -> Any:
        """The original 2 s would be added to every failover from a silent primary."""
        options["timeout"] = ELECTION_REQUEST_SECONDS * shard.timeout_factor
        return send_request(*arguments, **options)

    def fetch_current_statuses(election: Any, members: Any) -> list[Any]:
        """Patroni compares LSNs alone, so a diverged former primary could block all others."""
        nonlocal has_primary_answered
        own_timeline = election.state_handler.get_replica_timeline() or 0
        statuses = fetch_statuses(election, members)
        has_primary_answered = any(
            status.reachable and not status.in_recovery for status in statuses)
        return [status for status in statuses
                if not status.in_recovery or status.timeline >= own_timeline]

    def run_election(election: Any) -> Any:
        nonlocal has_primary_answered
        has_primary_answered = False
        return is_healthiest_node(election)

    def follow_unless_keys_expired(election: Any, *arguments: Any, **options: Any) -> Any:
        """Patroni would leave a running primary whose leader key or member key has expired."""
        cluster = election.cluster
        has_expired = has_primary_answered if cluster.is_unlocked() else not cluster.leader.conn_url
        if has_expired and not election.state_handler.is_leader():
            return "keeping the upstream until the leader has renewed its keys"
        return follow(election, *arguments, **options)

    def demote_unless_followed(election: Any, mode: str) -> Any:
        cluster = election.cluster
        if (mode in ("offline", "immediate-nolock") and shard.is_primary()
                and not deposition.is_set()
                and (cluster.is_unlocked() or election.has_lock(False)) and is_followed(shard)):
            return log("not demoting: the leader lock is not renewed, but a standby follows")
        return demote(election, mode)

    RestApiHandler.get_postgresql_status = get_extended_status
    PatroniRequest.request = send_request_with_timeout
    Ha.fetch_nodes_statuses = fetch_current_statuses
    Ha.is_healthiest_node = run_election
    Ha.follow = follow_unless_keys_expired
    Ha.demote = demote_unless_followed
