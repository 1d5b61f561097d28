"""The process that marks a caught-up server, repairs a standby and stops a deposed primary."""

import os
import select
import signal
import threading
import time
from contextlib import closing, suppress
from pathlib import Path

import psycopg2
from postgres_repair import repair_stuck_standby, repair_unusable_copy
from postgres_shard import (
    CAUGHT_UP_MARKER, PEER_CHECK_SECONDS, POLL_SECONDS, ServerState, Shard, log)
from postgres_writeback import run_writeback

WATCH_SECONDS = 0.1
FREEZE_TIMEOUT_SECONDS = 1
CYCLE_TIMEOUT_SECONDS = 60

FLUSHED_LSN_QUERY = """
SELECT (CASE WHEN pg_is_in_recovery()
        THEN greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn())
        ELSE pg_current_wal_flush_lsn() END - '0/0')::bigint
"""


def has_replayed_local_wal(shard: Shard, own: ServerState, flushed_lsn: int) -> bool:
    """A restarted server takes a damaged record for the end of its WAL, and reports that LSN."""
    with suppress(OSError):
        return own.covers_all_wal and shard.open_wal(own).is_replayed(own.replayed_lsn, flushed_lsn)
    return False


def wait_until_caught_up(shard: Shard, flushed_lsn: int | None) -> None:
    """Returns when this server is the primary, or has replayed its past and counts for commits."""
    target = None
    while True:
        time.sleep(POLL_SECONDS * 2)
        own = shard.read_state(shard.name)
        if own and not own.is_standby:
            return
        if own and (primary := shard.read_upstream_primary(own)):
            if not target or target[0] != primary.position[0]:
                target = primary.position
            is_counted = shard.name in primary.streaming_names
            if is_counted and (own.position[0], own.replayed_lsn) >= target:
                return
        elif own and flushed_lsn and has_replayed_local_wal(shard, own, flushed_lsn):
            return


def maintain_marker(shard: Shard) -> None:
    """Holds a session named CAUGHT_UP_MARKER from catch-up until the node restarts.

    A restart of PostgreSQL alone, as in a demotion, cannot bring back an old disk, so replaying
    the local WAL, at least to the last polled LSN, restores the session. After a rewind or a copy,
    the server accepts no connection until it has replayed the WAL of a primary.
    """
    flushed_lsn: int | None = None
    while True:
        wait_until_caught_up(shard, flushed_lsn)
        if shard.unreplayed_marker.exists():
            continue
        with suppress(psycopg2.Error):
            with closing(shard.connect(shard.name, application_name=CAUGHT_UP_MARKER)) as session:
                log("caught up")
                cursor = session.cursor()
                while True:
                    cursor.execute(FLUSHED_LSN_QUERY)
                    flushed_lsn = cursor.fetchone()[0]
                    # An idle session holds no snapshot, which would stop the pruning of hot rows.
                    time.sleep(WATCH_SECONDS * shard.timeout_factor)


def kill_orphaned_backends(shard: Shard) -> None:
    """A backend that awaits a killed process's lock never ends, and blocks every restart."""
    data_directory = str(shard.data_directory.resolve())

    def is_in_data_directory(pid: str) -> bool:
        with suppress(OSError):
            return os.readlink(f"/proc/{pid}/cwd") == data_directory
        return False

    while True:
        time.sleep(PEER_CHECK_SECONDS * shard.timeout_factor)
        # psutil takes five times as much CPU time for this scan (journal/database-failover.md).
        for pid in filter(is_in_data_directory, filter(str.isdigit, os.listdir("/proc"))):
            with suppress(OSError):
                is_backend = Path(f"/proc/{pid}/cmdline").read_bytes().startswith(b"postgres: ")
                if is_backend and not is_in_data_directory(read_status(int(pid))[1]):
                    log(f"killing pid={pid}, which outlived its postmaster")
                    os.kill(int(pid), signal.SIGKILL)


def stop_postgres(shard: Shard) -> None:
    """Shuts PostgreSQL down immediately, as a failure of the whole machine would."""
    with suppress(OSError, ValueError):
        pid = shard.read_postmaster_pid()
        if Path(f"/proc/{pid}/cwd").resolve() == shard.data_directory.resolve():
            os.kill(pid, signal.SIGQUIT)
            os.kill(pid, signal.SIGCONT)


def stop_deposed_primary(shard: Shard) -> None:
    """Stops this primary once another runs on a later timeline, whatever Patroni is doing."""
    while True:
        time.sleep(PEER_CHECK_SECONDS * shard.timeout_factor)
        own = shard.read_state(shard.name) if shard.is_primary() else None
        if own and not own.is_standby:
            for peer in shard.read_peers():
                if peer and not peer.is_standby and peer.position[0] > own.position[0]:
                    log(f"deposed by a primary on timeline={peer.position[0]}; stopping")
                    stop_postgres(shard)


def read_status(pid: int) -> list[str]:
    """Returns the process's state, its parent's pid and further fields."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()


def is_suspended(pid: int) -> bool:
    with suppress(OSError):
        return read_status(pid)[0] == "T"
    return False


def watch_patroni(shard: Shard, patroni_pid: int, heartbeat_pipe: int) -> None:
    """Without Patroni, a deposed primary would keep accepting connections that can never commit."""
    for target in (maintain_marker, kill_orphaned_backends, repair_stuck_standby,
                   repair_unusable_copy, stop_deposed_primary):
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
            stop_postgres(shard)
        if silent_seconds and silent_seconds > CYCLE_TIMEOUT_SECONDS * shard.timeout_factor:
            log(f"Patroni completed no cycle for {silent_seconds:.0f} s; killing the node")
            os.kill(patroni_pid, signal.SIGKILL)
            break
    stop_postgres(shard)
    # Also ends a pg_basebackup or pg_rewind that Patroni left behind.
    with suppress(OSError):
        os.killpg(patroni_pid, signal.SIGKILL)


def start_watcher(shard: Shard) -> int:
    """Returns a pipe for heartbeats, whose closing tells the watcher that this process ended.

    The watcher is detached, so that it outlives a signal to this process's group or children.
    """
    patroni_pid = os.getpid()
    read_end, write_end = os.pipe()
    if os.fork() == 0:
        os.close(write_end)
        os.setsid()
        if os.fork() == 0:
            watch_patroni(shard, patroni_pid, read_end)
        os._exit(0)
    os.wait()
    os.close(read_end)
    os.set_blocking(write_end, False)
    return write_end
