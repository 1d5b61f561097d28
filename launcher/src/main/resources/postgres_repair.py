"""Repairs a standby that cannot replay, which Patroni never does by itself."""

import re
import time
from contextlib import closing, suppress
from dataclasses import dataclass

import psutil
import psycopg2
from postgres_shard import PEER_CHECK_SECONDS, ServerState, Shard, log

REPLAY_CHECK_SECONDS = 0.5
MAX_REPLAY_FAILURE_COUNT = 10
MAX_STARTUP_WAIT_COUNT = 20
STARTUP_TITLE = re.compile(r"startup (?:recovering|waiting for) [0-9A-F]{8}([0-9A-F]{16})")

ADVANCE_WAL_STATEMENT = """
DO $$ BEGIN
  WHILE pg_current_wal_lsn() - '0/0' <= %s LOOP
    PERFORM pg_logical_emit_message(false, '', ''), pg_switch_wal();
  END LOOP;
END $$
"""


def reinitialize(shard: Shard, reason: str) -> None:
    """Has Patroni copy the primary. It refuses without a leader, or during a rewind or a copy."""
    log(f"{reason}; reinitializing")
    shard.call_patroni(shard.name, "POST", "/reinitialize")


def has_running_primary(shard: Shard) -> bool:
    return any(peer and not peer.is_standby for peer in shard.read_peers())


def advance_primary(shard: Shard, own: ServerState) -> None:
    """Has the primary write WAL beyond own.received_lsn.

    If the old timeline ends within a record at a segment boundary, PostgreSQL requests the next
    segment from the new primary, and returns to the record's start only after it has received it.
    """
    log(f"advancing the primary's WAL past lsn={own.received_lsn}")
    if primary := shard.find_upstream(own):
        with suppress(psycopg2.Error), closing(shard.connect(primary)) as connection:
            connection.cursor().execute(ADVANCE_WAL_STATEMENT, (own.received_lsn,))


@dataclass
class ReplayMonitor:
    """Acts when replay keeps failing at one LSN that the primary has passed.

    The primary may have removed that WAL, or this node's WAL may have diverged.
    """

    shard: Shard
    replayed_lsn: int = 0
    failure_count: int = 0

    def check_progress(self, own: ServerState | None) -> None:
        if not own or own.replayed_lsn != self.replayed_lsn:
            self.replayed_lsn, self.failure_count = own.replayed_lsn if own else 0, 0
        elif own.is_retrying_replay:
            primary = self.shard.read_upstream_primary(own)
            if not primary or primary.position <= (own.position[0], own.replayed_lsn):
                self.failure_count = 0
                return
            self.failure_count += 1
            if self.failure_count >= MAX_REPLAY_FAILURE_COUNT:
                reinitialize(self.shard, f"replay is stuck at lsn={own.replayed_lsn}")
            elif own.replayed_lsn < primary.position[1] <= own.received_lsn:
                advance_primary(self.shard, own)


def read_startup_progress(shard: Shard) -> tuple[float, str] | None:
    """Returns the startup process's start time and WAL segment, if that process is sleeping."""
    with suppress(OSError, ValueError, psutil.Error):
        for process in psutil.Process(shard.read_postmaster_pid()).children():
            if title := STARTUP_TITLE.search(" ".join(process.cmdline())):
                is_sleeping = process.status() == psutil.STATUS_SLEEPING
                return (process.create_time(), title[1]) if is_sleeping else None
    return None


@dataclass
class StartupMonitor:
    """Acts when a server that accepts no connection yet keeps waiting for one WAL segment.

    The source of a rewind may lack the segment in which the timelines forked.
    """

    shard: Shard
    last_progress: tuple[float, str] = (0.0, "")
    wait_count: int = 0

    def check_progress(self, is_starting: bool) -> None:
        if not is_starting:
            self.wait_count = 0
        elif progress := read_startup_progress(self.shard):
            is_waiting = has_running_primary(self.shard) and progress <= self.last_progress
            self.wait_count = self.wait_count + 1 if is_waiting else 0
            self.last_progress = max(progress, self.last_progress)
            if self.wait_count >= MAX_STARTUP_WAIT_COUNT:
                reinitialize(self.shard, f"startup is stuck in segment={progress[1]}")
                self.wait_count = 0


def repair_stuck_standby(shard: Shard) -> None:
    replay, startup = ReplayMonitor(shard), StartupMonitor(shard)
    while True:
        time.sleep(REPLAY_CHECK_SECONDS * shard.timeout_factor)
        is_standby = not shard.is_primary()
        own = shard.read_state(shard.name) if is_standby else None
        replay.check_progress(own)
        startup.check_progress(is_starting=is_standby and not own)


def is_replay_overtaken(shard: Shard) -> bool:
    """Returns whether a later timeline may have forked before the WAL that this node awaits."""
    position = shard.read_discarded_position() if shard.unreplayed_marker.exists() else None
    return position is not None and any(
        peer and not peer.is_standby and peer.position[0] > position[0]
        for peer in shard.read_peers())


def repair_unusable_copy(shard: Shard) -> None:
    while True:
        time.sleep(PEER_CHECK_SECONDS * shard.timeout_factor)
        if shard.incomplete_marker.exists():
            reinitialize(shard, "a rewind or a copy is running or was interrupted")
        elif shard.untrusted_marker.exists() and has_running_primary(shard):
            reinitialize(shard, "this node crashed as a primary")
        elif is_replay_overtaken(shard):
            reinitialize(shard, "the primary changed before this node had replayed its copy")
