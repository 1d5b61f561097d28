"""Makes Patroni's failover safe with quorum commit on a primary and two standbys.

run CONFIG              Becomes Patroni, beside a watcher process.
check-promotion CONFIG  Patroni's pre_promote hook. Exits with 0 if promotion loses no commit.
"""

import os
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

from postgres_promotion import check_promotion
from postgres_shard import POLL_SECONDS, Shard, log
from postgres_watcher import start_watcher

ELECTION_REQUEST_SECONDS = 0.5


def wait_for_peers(shard: Shard) -> None:
    """Patroni polls only every 10 s until the first primary has published its settings."""
    log("the data directory is empty; waiting for a primary to copy")
    # Peers that are all standbys need this node's Patroni to report that it has no data.
    while not all(peers := shard.read_peers()):
        if any(peer and not peer.is_standby for peer in peers):
            return
        time.sleep(POLL_SECONDS * 4)


def run_patroni(shard: Shard, heartbeat_pipe: int) -> None:
    """Runs Patroni with the changes for which it has no settings."""
    # Patroni schedules by wall clock, so a backward step would suspend it for the step's length.
    clock_offset = time.time() - time.monotonic()
    time.time = lambda: clock_offset + time.monotonic()

    import patroni.__main__
    from patroni.api import RestApiHandler
    from patroni.ha import Ha
    from patroni.postgresql import Postgresql
    from patroni.postgresql.bootstrap import Bootstrap
    from patroni.postgresql.config import ConfigHandler
    from patroni.postgresql.rewind import Rewind
    from patroni.request import PatroniRequest

    run_rewind = Rewind.pg_rewind
    run_copy = Bootstrap.clone
    start_server = Postgresql.start
    get_conninfo = ConfigHandler.primary_conninfo_params
    get_status = RestApiHandler.get_postgresql_status
    send_request = PatroniRequest.request
    fetch_statuses = Ha.fetch_nodes_statuses
    run_cycle = Ha.run_cycle

    def run_cycle_with_heartbeat(election: Any) -> Any:
        with suppress(OSError):
            os.write(heartbeat_pipe, b".")
        return run_cycle(election)

    def send_request_with_timeout(*arguments: Any, **options: Any) -> Any:
        """The original 2 s would be added to every failover from a silent primary."""
        options["timeout"] = ELECTION_REQUEST_SECONDS * shard.timeout_factor
        return send_request(*arguments, **options)

    def fetch_current_statuses(election: Any, members: Any) -> list[Any]:
        """Patroni compares LSNs alone, so a diverged former primary could block all others."""
        own_timeline = election.state_handler.get_replica_timeline() or 0
        return [status for status in fetch_statuses(election, members)
                if not status.in_recovery or status.timeline >= own_timeline]

    def replace_data(source: str, operation: Callable[[], Any]) -> bool:
        """Patroni's source holds the leader lock, but may be a standby that is not promoted."""
        # Patroni removes the data after a result of False, but only retries after an exception.
        shard.mark_incomplete(source)
        has_succeeded: bool = operation()
        if has_succeeded:
            shard.mark_unreplayed()
        return has_succeeded

    def run_marked_rewind(rewind: Any, source: dict[str, Any]) -> bool:
        names = {shard.format_address(name): name for name in shard.peers}
        name = names["{host}:{port}".format(**source)]
        return replace_data(name, lambda: run_rewind(rewind, source))

    def run_marked_copy(bootstrap: Any, source: Any) -> bool:
        return replace_data(source.name, lambda: run_copy(bootstrap, source))

    def start_complete_server(*arguments: Any, **options: Any) -> Any:
        """Patroni would start a half-rewound directory."""
        return not shard.incomplete_marker.exists() and start_server(*arguments, **options)

    def get_marked_conninfo(*arguments: Any) -> Any:
        """A marker bounds this node's commits, so it streams under a name that is not counted."""
        conninfo = get_conninfo(*arguments)
        if conninfo and shard.unreplayed_marker.exists():
            conninfo["application_name"] = f"{shard.name}-unreplayed"
        return conninfo

    def get_extended_status(*arguments: Any) -> dict[str, Any]:
        return {**get_status(*arguments), "discarded_position": shard.read_discarded_position()}

    Rewind.pg_rewind = run_marked_rewind
    Bootstrap.clone = run_marked_copy
    Postgresql.start = start_complete_server
    ConfigHandler.primary_conninfo_params = get_marked_conninfo
    RestApiHandler.get_postgresql_status = get_extended_status
    PatroniRequest.request = send_request_with_timeout
    Ha.fetch_nodes_statuses = fetch_current_statuses
    Ha.run_cycle = run_cycle_with_heartbeat
    sys.argv = ["patroni", str(shard.config_file)]
    patroni.__main__.main()


def main() -> None:
    mode, config_file = sys.argv[1:]
    shard = Shard(Path(config_file))
    if mode == "check-promotion":
        os._exit(0 if check_promotion(shard) else 1)
    if not (shard.data_directory / "PG_VERSION").exists():
        wait_for_peers(shard)
    run_patroni(shard, start_watcher(shard))


if __name__ == "__main__":
    main()
