"""Marks a running server that provably holds every commit that this node has acknowledged."""

import time
from contextlib import closing, suppress

import psycopg2
from postgres_shard import CAUGHT_UP_MARKER, POLL_SECONDS, Position, ServerState, Shard, log
from postgres_stop import RunHistory


def has_replayed_previous_run(shard: Shard, own: ServerState, history: RunHistory) -> bool:
    """A restarted server takes a damaged record for the end of its WAL, and reports that LSN."""
    final_lsn = history.get_previous_final_lsn()
    if final_lsn and own.covers_all_wal:
        with suppress(OSError):
            return shard.open_wal(own).is_replayed(own.replayed_lsn, final_lsn)
    return False


def wait_until_caught_up(shard: Shard, history: RunHistory) -> Position:
    """Returns when this server is the primary, or has replayed its past and counts for commits."""
    target = None
    while True:
        own = shard.read_state(shard.name)
        if own and not own.is_standby:
            return own.position
        if own and (primary := shard.read_upstream_primary(own)):
            if not target or target[0] != primary.position[0]:
                target = primary.position
            is_counted = shard.name in primary.streaming_names
            if is_counted and (own.position[0], own.replayed_lsn) >= target:
                return own.position
        elif own and has_replayed_previous_run(shard, own, history):
            return own.position
        time.sleep(POLL_SECONDS * 2)


def maintain_marker(shard: Shard, history: RunHistory) -> None:
    """Holds a session named CAUGHT_UP_MARKER from catch-up until PostgreSQL stops."""
    while True:
        time.sleep(POLL_SECONDS * 2)
        # The session precedes the check, so that the result cannot mark a later run.
        with suppress(psycopg2.Error), closing(shard.connect(shard.name)) as session:
            position = wait_until_caught_up(shard, history)
            if shard.unreplayed_marker.exists():
                continue
            cursor = session.cursor()
            run_number = history.run_number.value
            cursor.execute("SET application_name = %s", (CAUGHT_UP_MARKER,))
            history.record_catch_up(run_number, position)
            log("caught up")
            while True:
                # An idle session holds no snapshot, which would stop the pruning of hot rows.
                time.sleep(POLL_SECONDS * 2 * shard.timeout_factor)
                cursor.execute("SELECT")
