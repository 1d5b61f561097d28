"""Orders promotions through two keys in etcd that never expire.

The other members rewind to a primary that holds the leader lock. A candidate therefore records its
name, and a primary holds the lock only while that name is its own.

PostgreSQL takes the first timeline id for which it has no history file. A node that has not seen an
earlier promotion would reuse its id, and the positions of the two could not be compared. Each
promotion therefore reserves its id.
"""

import threading
from typing import Any

from etcd import EtcdKeyNotFound
from patroni.dcs.etcd import Etcd
from patroni.ha import Ha
from patroni.postgresql import Postgresql
from postgres_shard import Shard, flush_directory, log

LAST_CANDIDATE_KEY = "last-candidate"
LAST_TIMELINE_KEY = "last-timeline"


def read_key(store: Any, key: str) -> Any:
    try:
        return store.retry(store._client.read, store.client_path(key), quorum=True).value
    except EtcdKeyNotFound:
        return None


def write_key(store: Any, key: str, value: str | int, **condition: Any) -> None:
    store.retry(store._client.write, store.client_path(key), value, **condition)


def patch_succession(shard: Shard) -> threading.Event:
    """Returns an event that is set from this member's deposition until it is a candidate again."""
    take_first_lock = Etcd.take_leader
    create_lock = Etcd._do_attempt_to_acquire_leader
    renew_lock = Etcd._do_update_leader
    enforce_primary_role = Ha.enforce_primary_role
    deposition = threading.Event()

    def check_succession(store: Any) -> bool:
        """Returns False for a primary after which another member has been a candidate."""
        if shard.is_primary() and (name := read_key(store, LAST_CANDIDATE_KEY)) != shard.name:
            log(f"deposed: candidate={name} has held the leader lock")
            deposition.set()
            return False
        return True

    def create_checked_lock(store: Any) -> Any:
        """The second check covers a freeze between the first and the lock's creation."""
        return check_succession(store) and create_lock(store) and check_succession(store)

    def record_bootstrap(store: Any) -> Any:
        write_key(store, LAST_CANDIDATE_KEY, shard.name)
        return take_first_lock(store)

    def record_candidate(election: Any, *arguments: Any) -> Any:
        if not election.state_handler.is_leader():
            write_key(election.dcs, LAST_CANDIDATE_KEY, shard.name)
            deposition.clear()
        return enforce_primary_role(election, *arguments)

    Etcd.take_leader = record_bootstrap
    Etcd._do_attempt_to_acquire_leader = create_checked_lock
    Etcd._do_update_leader = lambda store: renew_lock(store) and check_succession(store)
    Ha.enforce_primary_role = record_candidate
    return deposition


def reserve_timeline(store: Any, last_timeline: int, timeline: int) -> None:
    """Raises if another member has reserved a timeline after last_timeline."""
    condition = {"prevValue": last_timeline} if last_timeline else {"prevExist": False}
    write_key(store, LAST_TIMELINE_KEY, timeline, **condition)


def patch_timeline_selection(shard: Shard) -> None:
    create_election = Ha.__init__
    run_promotion_check = Postgresql._pre_promote
    store = None

    def remember_store(election: Any, patroni: Any) -> None:
        nonlocal store
        store = patroni.dcs
        create_election(election, patroni)

    def check_and_reserve(server: Any) -> bool:
        # Read first, so that another promotion during or after the check makes this one fail.
        last_timeline = int(read_key(store, LAST_TIMELINE_KEY) or 0)
        if not run_promotion_check(server):
            return False
        wal_directory = shard.data_directory / "pg_wal"
        own_timeline = server.get_replica_timeline()
        known_timelines = [int(path.stem, 16) for path in wal_directory.glob("*.history")]
        timeline = max(last_timeline, own_timeline, *known_timelines) + 1
        reserve_timeline(store, last_timeline, timeline)
        # An empty history file is the parent of no timeline, so no server follows it.
        for skipped in range(own_timeline + 1, timeline):
            (wal_directory / f"{skipped:08X}.history").touch()
        flush_directory(wal_directory)
        log(f"reserved timeline={timeline}")
        return True

    Ha.__init__ = remember_store
    Postgresql._pre_promote = check_and_reserve
