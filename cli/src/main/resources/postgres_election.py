"""Changes how Patroni's members compete for the leader lock, and what they do without it.

The lock only selects a candidate. The promotion check fences the old primary, so a primary that a
standby still follows can keep committing while the lock has expired or etcd is unavailable.

The other members rewind to a primary that holds the lock. A candidate therefore records its name
in a key that never expires, and a primary holds the lock only while that name is its own.
"""

import threading
from typing import Any

from etcd import EtcdKeyNotFound
from patroni.api import RestApiHandler
from patroni.dcs.etcd import Etcd
from patroni.ha import Ha
from patroni.request import PatroniRequest
from postgres_shard import Shard, log

ELECTION_REQUEST_SECONDS = 0.5
LAST_CANDIDATE_KEY = "last-candidate"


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


def read_last_candidate(store: Any) -> Any:
    try:
        path = store.client_path(LAST_CANDIDATE_KEY)
        return store.retry(store._client.read, path, quorum=True).value
    except EtcdKeyNotFound:
        return None


def write_last_candidate(store: Any, name: str) -> None:
    store.retry(store._client.write, store.client_path(LAST_CANDIDATE_KEY), name)


def patch_election(shard: Shard) -> None:
    get_status = RestApiHandler.get_postgresql_status
    send_request = PatroniRequest.request
    fetch_statuses = Ha.fetch_nodes_statuses
    is_healthiest_node = Ha.is_healthiest_node
    follow = Ha.follow
    demote = Ha.demote
    take_first_lock = Etcd.take_leader
    create_lock = Etcd._do_attempt_to_acquire_leader
    renew_lock = Etcd._do_update_leader
    enforce_primary_role = Ha.enforce_primary_role
    has_primary_answered = False
    is_deposed = False

    def check_succession(store: Any) -> bool:
        """Returns False for a primary after which another member has been a candidate."""
        nonlocal is_deposed
        if shard.is_primary() and (name := read_last_candidate(store)) != shard.name:
            log(f"deposed: candidate={name} has held the leader lock")
            is_deposed = True
            return False
        return True

    def create_checked_lock(store: Any) -> Any:
        """The second check covers a freeze between the first and the lock's creation."""
        return check_succession(store) and create_lock(store) and check_succession(store)

    def record_bootstrap(store: Any) -> Any:
        write_last_candidate(store, shard.name)
        return take_first_lock(store)

    def record_candidate(election: Any, *arguments: Any) -> Any:
        nonlocal is_deposed
        if not election.state_handler.is_leader():
            write_last_candidate(election.dcs, shard.name)
            is_deposed = False
        return enforce_primary_role(election, *arguments)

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
        if (mode in ("offline", "immediate-nolock") and shard.is_primary() and not is_deposed
                and (cluster.is_unlocked() or election.has_lock(False)) and is_followed(shard)):
            return log("not demoting: the leader lock is not renewed, but a standby follows")
        return demote(election, mode)

    RestApiHandler.get_postgresql_status = get_extended_status
    PatroniRequest.request = send_request_with_timeout
    Etcd.take_leader = record_bootstrap
    Etcd._do_attempt_to_acquire_leader = create_checked_lock
    Etcd._do_update_leader = lambda store: renew_lock(store) and check_succession(store)
    Ha.enforce_primary_role = record_candidate
    Ha.fetch_nodes_statuses = fetch_current_statuses
    Ha.is_healthiest_node = run_election
    Ha.follow = follow_unless_keys_expired
    Ha.demote = demote_unless_followed
