"""Gives each promotion a timeline id that no other promotion has.

PostgreSQL takes the first id for which it has no history file. A node that has not seen an earlier
promotion would reuse its id, and the positions of the two could not be compared.
"""

from typing import Any

from etcd import EtcdKeyNotFound
from patroni.ha import Ha
from patroni.postgresql import Postgresql
from postgres_shard import Shard, log

LAST_TIMELINE_KEY = "last-timeline"


def reserve_timeline(store: Any, known_timeline: int) -> int:
    """Raises if another member reserves one at the same time."""
    path = store.client_path(LAST_TIMELINE_KEY)
    try:
        reserved = store.retry(store._client.read, path, quorum=True).value
        condition = {"prevValue": reserved}
    except EtcdKeyNotFound:
        reserved, condition = 0, {"prevExist": False}
    timeline = max(int(reserved), known_timeline) + 1
    store.retry(store._client.write, path, timeline, **condition)
    return timeline


def patch_timeline_selection(shard: Shard) -> None:
    create_election = Ha.__init__
    run_promotion_check = Postgresql._pre_promote
    store = None

    def remember_store(election: Any, patroni: Any) -> None:
        nonlocal store
        store = patroni.dcs
        create_election(election, patroni)

    def check_and_reserve(server: Any) -> bool:
        if not run_promotion_check(server):
            return False
        wal_directory = shard.data_directory / "pg_wal"
        own_timeline = server.get_replica_timeline()
        known_timelines = [int(path.stem, 16) for path in wal_directory.glob("*.history")]
        timeline = reserve_timeline(store, max([own_timeline, *known_timelines]))
        # An empty history file is the parent of no timeline, so no server follows it.
        for skipped in range(own_timeline + 1, timeline):
            (wal_directory / f"{skipped:08X}.history").touch()
        log(f"reserved timeline={timeline}")
        return True

    Ha.__init__ = remember_store
    Postgresql._pre_promote = check_and_reserve
