"""Makes Patroni's failover safe with quorum commit on a primary and two standbys.

run CONFIG              Becomes Patroni, beside a watcher process.
check-promotion CONFIG  Patroni's pre_promote hook. Exits with 0 if promotion loses no commit.
"""

import os
import sys
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

from postgres_promotion import check_promotion
from postgres_shard import POLL_SECONDS, Shard, log
from postgres_stop import RunHistory
from postgres_watcher import start_watcher


def wait_for_peers(shard: Shard) -> None:
    """Patroni polls only every 10 s until the first primary has published its settings."""
    log("the data directory is empty; waiting for a primary to copy")
    # Peers that are all standbys need this node's Patroni to report that it has no data.
    while not all(peers := shard.read_peers()):
        if any(peer and not peer.is_standby for peer in peers):
            return
        time.sleep(POLL_SECONDS * 4)


def run_patroni(shard: Shard, history: RunHistory, heartbeat_pipe: int) -> None:
    """Runs Patroni with the changes for which it has no settings."""
    # Patroni schedules by wall clock, so a backward step would suspend it for the step's length.
    clock_offset = time.time() - time.monotonic()
    time.time = lambda: clock_offset + time.monotonic()

    import patroni.__main__
    from patroni.ha import Ha
    from postgres_election import patch_election
    from postgres_recovery import patch_recovery
    from postgres_timeline import patch_succession, patch_timeline_selection

    patch_election(shard, patch_succession(shard))
    patch_recovery(shard, history)
    patch_timeline_selection(shard)
    run_cycle = Ha.run_cycle

    def run_cycle_with_heartbeat(election: Any) -> Any:
        with suppress(OSError):
            os.write(heartbeat_pipe, b".")
        return run_cycle(election)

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
    history = RunHistory()
    run_patroni(shard, history, start_watcher(shard, history))


if __name__ == "__main__":
    main()
