"""Decides whether Patroni's candidate provably holds every commit.

A commit is on the primary and on at least one standby, so any two nodes hold every commit,
unless one of them has lost data.
"""

import threading
import time
from contextlib import closing, suppress

import psycopg2
from postgres_shard import EMPTIED, POLL_SECONDS, Position, ServerState, Shard, log

PROMOTION_TIMEOUT_SECONDS = 5

Peer = ServerState | Position | None
"""A peer's state; or, if it has no usable data, its discarded position; or no answer."""


def is_promotion_safe(address: str, own: ServerState, peers: list[Peer]) -> bool:
    """Returns whether the standby at address holds every commit, and no other can be made."""
    # A witness can no longer acknowledge the old primary's commits, and has none that own lacks.
    witnesses = [
        peer for peer in peers
        if isinstance(peer, ServerState) and peer.is_standby and peer.upstreams <= {address}
        and peer.covers_all_wal and peer.position <= own.position
    ]
    if own.is_caught_up and any(witness.is_caught_up for witness in witnesses):
        return True
    # A node that has not caught up since it started may have an old disk, so all must be compared.
    # A node without usable data can copy only a primary, so waiting for it would never end. The
    # candidate must have what it discarded, and at most one may have lost an unknown amount.
    covered = [peer for peer in peers if isinstance(peer, tuple) and peer <= own.position]
    compared_count = len(witnesses) + len(covered) - max(0, covered.count(EMPTIED) - 1)
    return compared_count == len(peers)


def has_replayed_all(shard: Shard, own: ServerState, peers: list[Peer]) -> bool:
    """Returns whether replay has reached own.position, or only a partial record is left.

    Raises OSError if the WAL is unreadable, which fails the check.
    """
    timeline, lsn = own.position
    if not own.covers_all_wal:
        return False
    wal = shard.open_wal(own)
    if own.replayed_lsn == lsn:
        # A restarted server takes a damaged record for the end of its WAL. The comparison of all
        # nodes tolerates that as one loss of data, but not together with an emptied peer.
        return own.is_caught_up or EMPTIED not in peers or not wal.has_records_after(lsn)
    # No peer can have replayed a record that is partial here.
    if any(isinstance(peer, ServerState) and peer.position <= own.position
           and (peer.position[0], peer.replayed_lsn) > (timeline, own.replayed_lsn)
           for peer in peers):
        return False
    # A stuck replay also waits for WAL, so only the WAL itself tells the two apart.
    return wal.is_partial_record(own.replayed_lsn, lsn)


def are_pages_acceptable(shard: Shard, own: ServerState, peers: list[Peer]) -> bool:
    """A crashed primary is promoted only if no unmarked peer has replayed the same WAL."""
    return not shard.untrusted_marker.exists() or not shard.has_failed_page_scan() and not any(
        isinstance(peer, ServerState) and not peer.is_untrusted
        and (peer.position[0], peer.replayed_lsn) == (own.position[0], own.replayed_lsn)
        for peer in peers)


def resume_replay(shard: Shard) -> None:
    """Patroni ends a pause of replay only on a standby that does not hold the leader lock."""
    with suppress(psycopg2.Error), closing(shard.connect(shard.name)) as connection:
        connection.cursor().execute("SELECT pg_wal_replay_resume()")


def read_peer(shard: Shard, name: str) -> Peer:
    if state := shard.read_state(name):
        return state
    position = shard.call_patroni(name, "GET", "/patroni").get("discarded_position")
    return (position[0], position[1]) if position else None


def check_promotion(shard: Shard) -> bool:
    override_file = shard.config_file.with_name("force-promotion")
    if override_file.exists():
        override_file.unlink()
        if shard.has_failed_page_scan():
            log(f"promotion refused, and {override_file} removed: force another node or, to accept"
                f" pages that may be corrupt, first delete {shard.untrusted_marker}")
            return False
        shard.trust_pages()
        shard.remove_marker(shard.incomplete_marker)
        log(f"promotion allowed by {override_file}")
        return True
    if shard.incomplete_marker.exists():
        log("promotion refused: a rewind or a copy of this node has not finished")
        return False
    states: dict[str, Peer] = dict.fromkeys(shard.peers)

    def poll_peer(name: str) -> None:
        while True:
            states[name] = read_peer(shard, name)
            time.sleep(POLL_SECONDS)

    # One thread per peer: the failed primary may take the whole connection timeout.
    for peer in shard.peers:
        threading.Thread(target=poll_peer, args=(peer,), daemon=True).start()
    deadline = time.monotonic() + PROMOTION_TIMEOUT_SECONDS * shard.timeout_factor
    own = None
    while time.monotonic() < deadline:
        peers = list(states.values())
        own = shard.read_state(shard.name)
        # An untrusted candidate keeps the lock until the deadline, so that others stream its WAL.
        if (own and are_pages_acceptable(shard, own, peers)
                and is_promotion_safe(shard.format_address(shard.name), own, peers)):
            if has_replayed_all(shard, own, peers):
                shard.trust_pages()
                shard.remove_marker(shard.unreplayed_marker)
                log(f"promotion allowed: own={own} peers={peers}")
                return True
            resume_replay(shard)
        time.sleep(POLL_SECONDS)
    log(f"promotion refused: own={own} peers={states} untrusted={shard.untrusted_marker.exists()}")
    return False
