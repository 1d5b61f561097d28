"""The process that marks a caught-up server, repairs a standby and stops a deposed primary."""

import os
import select
import signal
import threading
import time
from contextlib import suppress

from postgres_catchup import maintain_marker
from postgres_repair import repair_stuck_standby, repair_unusable_copy
from postgres_shard import PEER_CHECK_SECONDS, Shard, log
from postgres_stop import (
    RunHistory, kill_orphaned_backends, kill_postgres, read_status, stop_postgres)
from postgres_writeback import run_writeback

WATCH_SECONDS = 0.1
FREEZE_TIMEOUT_SECONDS = 1
CYCLE_TIMEOUT_SECONDS = 60


def monitor_orphaned_backends(shard: Shard) -> None:
    while True:
        time.sleep(PEER_CHECK_SECONDS * shard.timeout_factor)
        kill_orphaned_backends(shard)


def stop_deposed_primary(shard: Shard) -> None:
    """Stops this primary once another runs on a later timeline, whatever Patroni is doing."""
    while True:
        time.sleep(PEER_CHECK_SECONDS * shard.timeout_factor)
        own = shard.read_state(shard.name) if shard.is_primary() else None
        if own and not own.is_standby:
            for peer in shard.read_peers():
                if peer and not peer.is_standby and peer.position[0] > own.position[0]:
                    log(f"deposed by a primary on timeline={peer.position[0]}; stopping")
                    kill_postgres(shard)


def is_suspended(pid: int) -> bool:
    with suppress(OSError):
        return read_status(pid)[0] == "T"
    return False


def watch_patroni(shard: Shard, history: RunHistory, patroni_pid: int, heartbeat_pipe: int) -> None:
    """Without Patroni, a deposed primary would keep accepting connections that can never commit."""
    threading.Thread(target=maintain_marker, args=(shard, history), daemon=True).start()
    for target in (monitor_orphaned_backends, repair_stuck_standby, repair_unusable_copy,
                   stop_deposed_primary):
        threading.Thread(target=target, args=(shard,), daemon=True).start()
    threading.Thread(target=run_writeback, args=(shard.data_directory,), daemon=True).start()
    # A freeze of the whole machine adds to neither sum.
    suspended_seconds = 0.0
    # Counts only the time in which both processes ran, from Patroni's first cycle on.
    silent_seconds: float | None = None
    poll_seconds = WATCH_SECONDS * shard.timeout_factor
    while True:
        if select.select([heartbeat_pipe], [], [], poll_seconds)[0]:
            if not os.read(heartbeat_pipe, 4096):
                break
            silent_seconds = 0
        if is_suspended(patroni_pid):
            suspended_seconds += poll_seconds
        else:
            suspended_seconds = 0
            silent_seconds = None if silent_seconds is None else silent_seconds + poll_seconds
        if suspended_seconds > FREEZE_TIMEOUT_SECONDS * shard.timeout_factor:
            stop_postgres(shard, history)
        if silent_seconds and silent_seconds > CYCLE_TIMEOUT_SECONDS * shard.timeout_factor:
            log(f"Patroni completed no cycle for {silent_seconds:.0f} s; killing the node")
            os.kill(patroni_pid, signal.SIGKILL)
            break
    kill_postgres(shard)
    # Also ends a pg_basebackup or pg_rewind that Patroni left behind.
    with suppress(OSError):
        os.killpg(patroni_pid, signal.SIGKILL)


def start_watcher(shard: Shard, history: RunHistory) -> int:
    """Returns a pipe for heartbeats, whose closing tells the watcher that this process ended.

    The watcher is detached, so that it outlives a signal to this process's group or children.
    """
    patroni_pid = os.getpid()
    read_end, write_end = os.pipe()
    if os.fork() == 0:
        os.close(write_end)
        os.setsid()
        if os.fork() == 0:
            watch_patroni(shard, history, patroni_pid, read_end)
        os._exit(0)
    os.wait()
    os.close(read_end)
    os.set_blocking(write_end, False)
    return write_end
