"""Repairs a standby that cannot replay, which Patroni never does by itself."""

import re
import time
from contextlib import closing, suppress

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


def advance_primary(shard: Shard, own: ServerState) -> None:
    """Has the primary write WAL beyond own.received_lsn.

    If the old timeline ends within a record at a segment boundary, PostgreSQL requests the next
    segment from the new primary, and returns to the record's start only after it has received it.
    """
    log(f"advancing the primary's WAL past lsn={own.received_lsn}")
    if primary := shard.find_upstream(own):
        with suppress(psycopg2.Error), closing(shard.connect(primary)) as connection:
            connection.cursor().execute(ADVANCE_WAL_STATEMENT, (own.received_lsn,))


def repair_stuck_replay(shard: Shard) -> None:
    """Acts when replay keeps failing at one LSN that the primary has passed.

    The primary may have removed that WAL, or this node's WAL may have diverged.
    """
    replayed_lsn = failure_count = 0
    while True:
        time.sleep(REPLAY_CHECK_SECONDS * shard.timeout_factor)
        own = None if shard.is_primary() else shard.read_state(shard.name)
        if not own or own.replayed_lsn != replayed_lsn:
            replayed_lsn, failure_count = own.replayed_lsn if own else 0, 0
        elif own.is_retrying_replay:
            primary = shard.read_upstream_primary(own)
            if not primary or primary.position <= (own.position[0], replayed_lsn):
                failure_count = 0
            elif (failure_count := failure_count + 1) >= MAX_REPLAY_FAILURE_COUNT:
                reinitialize(shard, f"replay is stuck at lsn={replayed_lsn}")
            elif replayed_lsn < primary.position[1] <= own.received_lsn:
                advance_primary(shard, own)


def read_startup_progress(shard: Shard) -> tuple[float, str] | None:
    """Returns the startup process's start time and WAL segment, if that process is sleeping."""
    with suppress(OSError, ValueError, psutil.Error):
        for process in psutil.Process(shard.read_postmaster_pid()).children():
            if title := STARTUP_TITLE.search(" ".join(process.cmdline())):
                is_sleeping = process.status() == psutil.STATUS_SLEEPING
                return (process.create_time(), title[1]) if is_sleeping else None
    return None


def repair_stuck_startup(shard: Shard) -> None:
    """Acts when a server that accepts no connection yet keeps waiting for one WAL segment.

    The source of a rewind may lack the segment in which the timelines forked.
    """
    last_progress, wait_count = (0.0, ""), 0
    while True:
        time.sleep(REPLAY_CHECK_SECONDS * shard.timeout_factor)
        if shard.is_primary() or shard.read_state(shard.name):
            wait_count = 0
        elif progress := read_startup_progress(shard):
            has_primary = any(peer and not peer.is_standby for peer in shard.read_peers())
            wait_count = wait_count + 1 if has_primary and progress <= last_progress else 0
            last_progress = max(progress, last_progress)
            if wait_count >= MAX_STARTUP_WAIT_COUNT:
                reinitialize(shard, f"startup is stuck in segment={progress[1]}")
                wait_count = 0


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
        elif is_replay_overtaken(shard):
            reinitialize(shard, "the primary changed before this node had replayed its copy")
