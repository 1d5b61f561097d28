"""Stops PostgreSQL, and remembers the LSN up to which it has acknowledged commits.

A disk may lose the end of its WAL without a trace. Only that LSN shows whether it has.
"""

import multiprocessing
import os
import signal
import threading
import time
from contextlib import closing, suppress
from pathlib import Path

import psutil
import psycopg2
from postgres_shard import CAUGHT_UP_MARKER, Position, Shard, log

FENCE_TIMEOUT_SECONDS = 1

OTHER_PIDS_QUERY = """
SELECT pid FROM pg_stat_activity WHERE backend_type NOT IN ('walsender', 'walreceiver')
"""
FLUSHED_LSN_QUERY = """
SELECT (CASE WHEN NOT pg_is_in_recovery() THEN pg_current_wal_flush_lsn()
             WHEN EXISTS (SELECT FROM pg_stat_activity WHERE application_name = %s)
             THEN greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) END - '0/0')::bigint
"""


class RunHistory:
    """Shared by Patroni and the watcher. It is only in memory, so no old disk can restore it."""

    def __init__(self) -> None:
        self.stop_lock = multiprocessing.Lock()
        self.run_number = multiprocessing.RawValue("q")
        self.caught_up_run_number = multiprocessing.RawValue("q")
        self.caught_up_position = multiprocessing.RawArray("q", 2)
        self.ended_run_number = multiprocessing.RawValue("q")
        self.final_lsn = multiprocessing.RawValue("q")

    def record_start(self) -> None:
        self.run_number.value += 1

    def record_end(self, run_number: int, final_lsn: int) -> None:
        self.final_lsn.value = final_lsn
        self.ended_run_number.value = run_number

    def record_catch_up(self, run_number: int, position: Position) -> None:
        self.caught_up_position[:] = position
        self.caught_up_run_number.value = run_number

    def record_shutdown_checkpoint(self, position: Position) -> None:
        """A checkpoint that precedes this run's catch-up may be that of an old disk."""
        if (self.caught_up_run_number.value == self.run_number.value
                and position >= tuple(self.caught_up_position)):
            self.record_end(self.run_number.value, position[1])

    def get_previous_final_lsn(self) -> int | None:
        """Returns None if the previous run crashed, was not caught up, or had another Patroni."""
        is_previous = 0 < self.ended_run_number.value == self.run_number.value - 1
        return self.final_lsn.value if is_previous else None


def find_postmaster(shard: Shard) -> psutil.Process | None:
    with suppress(OSError, ValueError, psutil.Error):
        process = psutil.Process(shard.read_postmaster_pid())
        if Path(process.cwd()) == shard.data_directory.resolve():
            return process
    return None


def kill_postgres(shard: Shard) -> None:
    """Shuts PostgreSQL down immediately, as a failure of the whole machine would."""
    if postmaster := find_postmaster(shard):
        with suppress(psutil.Error):
            postmaster.send_signal(signal.SIGQUIT)
            postmaster.resume()


def read_status(pid: int) -> list[str]:
    """Returns the process's state, its parent's pid and further fields."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()


def kill_orphaned_backends(shard: Shard) -> bool:
    """Returns whether any backend had outlived its postmaster.

    Such a backend may still write pages, or await a killed process's lock and block every restart.
    """
    data_directory = str(shard.data_directory.resolve())

    def is_in_data_directory(pid: str) -> bool:
        with suppress(OSError):
            return os.readlink(f"/proc/{pid}/cwd") == data_directory
        return False

    has_orphan = False
    # psutil takes five times as much CPU time for this scan (journal/database-failover.md).
    for pid in filter(is_in_data_directory, filter(str.isdigit, os.listdir("/proc"))):
        with suppress(OSError):
            is_backend = Path(f"/proc/{pid}/cmdline").read_bytes().startswith(b"postgres: ")
            if is_backend and not is_in_data_directory(read_status(int(pid))[1]):
                log(f"killing pid={pid}, which outlived its postmaster")
                os.kill(int(pid), signal.SIGKILL)
                has_orphan = True
    return has_orphan


def fence_replication(shard: Shard, postmaster: psutil.Process) -> int | None:
    """Ends all acknowledgements of commits, and returns the flushed LSN of a caught-up server.

    Leaves postmaster suspended, so that it starts no further WAL sender or receiver.
    """
    for process in (postmaster, *postmaster.children()):
        with suppress(psutil.NoSuchProcess):
            process.resume()
    with closing(shard.connect(shard.name)) as session:
        postmaster.suspend()
        while postmaster.status() not in (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE):
            time.sleep(0.001)
        cursor = session.cursor()
        cursor.execute(OTHER_PIDS_QUERY)
        other_pids = {pid for pid, in cursor.fetchall()}
        # This includes the processes that are starting, whose type is still unknown.
        for process in postmaster.children():
            with suppress(psutil.NoSuchProcess):
                if process.pid not in other_pids:
                    process.kill()
                    # One that waits for the disk may exit late, but runs none of its code again.
                    while process.status() == psutil.STATUS_RUNNING:
                        time.sleep(0.001)
        cursor.execute(FLUSHED_LSN_QUERY, (CAUGHT_UP_MARKER,))
        flushed_lsn: int | None = cursor.fetchone()[0]
        return flushed_lsn


def stop_postgres(shard: Shard, history: RunHistory) -> None:
    """As kill_postgres, but first records the final LSN if the server answers in time."""
    run_number = history.run_number.value
    postmaster = find_postmaster(shard)
    if postmaster and history.stop_lock.acquire(block=False):
        watchdog = threading.Timer(
            FENCE_TIMEOUT_SECONDS * shard.timeout_factor, kill_postgres, (shard,))
        watchdog.start()
        try:
            if final_lsn := fence_replication(shard, postmaster):
                history.record_end(run_number, final_lsn)
                log(f"stopping PostgreSQL at final_lsn={final_lsn}")
        except (psutil.Error, psycopg2.Error) as error:
            log(f"stopping PostgreSQL without its final LSN: {error}")
        finally:
            watchdog.cancel()
            kill_postgres(shard)
            history.stop_lock.release()
    else:
        kill_postgres(shard)
