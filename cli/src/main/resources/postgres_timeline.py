"""Gives each promotion a timeline id that no other promotion has.

PostgreSQL takes the first id for which it has no history file. A node that has not seen an earlier
promotion would reuse its id, and the positions of the two could not be compared.
"""

from typing import Any

from etcd import EtcdKeyNotFound
from patroni.ha import Ha
from patroni.postgresql import Postgresql
from patroni.postgresql.misc import fsync_dir
from postgres_shard import Shard, log

LAST_TIMELINE_KEY = "last-timeline"


def read_last_timeline(store: Any) -> int:
    try:
        path = store.client_path(LAST_TIMELINE_KEY)
        return int(store.retry(store._client.read, path, quorum=True).value)
    except EtcdKeyNotFound:
        return 0


def reserve_timeline(store: Any, last_timeline: int, timeline: int) -> None:
    """Raises if another member has reserved a timeline after last_timeline."""
    condition = {"prevValue": last_timeline} if last_timeline else {"prevExist": False}
    store.retry(store._client.write, store.client_path(LAST_TIMELINE_KEY), timeline, **condition)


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
        last_timeline = read_last_timeline(store)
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
        fsync_dir(wal_directory)
        log(f"reserved timeline={timeline}")
        return True

    Ha.__init__ = remember_store
    Postgresql._pre_promote = check_and_reserve
