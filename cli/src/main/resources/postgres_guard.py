"""Makes Patroni's failover safe with quorum commit on a primary and two standbys.

A commit is on the primary and on at least one standby, so any two nodes hold every commit,
unless one of them restarted with an old disk. Patroni elects a candidate; this script decides
whether that candidate provably holds every commit.

run CONFIG              Becomes Patroni. A watcher process stops PostgreSQL if Patroni dies
                        or freezes, and marks the server once it has caught up with a primary.
check-promotion CONFIG  Patroni's pre_promote hook. Exits with 0 if promotion loses no commit.
"""

import json
import os
import select
import signal
import sys
import threading
import time
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psycopg2
import psycopg2.extensions
import urllib3
from postgres_writeback import run_writeback

CAUGHT_UP_MARKER = "guard-caught-up"
POLL_SECONDS = 0.05
WATCH_SECONDS = 0.1
PROMOTION_TIMEOUT_SECONDS = 5
FREEZE_TIMEOUT_SECONDS = 1
PRIMARY_FREEZE_TIMEOUT_SECONDS = 2.5
ELECTION_REQUEST_SECONDS = 0.5
PEER_CHECK_SECONDS = 3
CYCLE_TIMEOUT_SECONDS = 60

STATE_QUERY = """
SELECT pg_is_in_recovery(),
       EXISTS (SELECT FROM pg_stat_activity WHERE application_name = %s),
       EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'startup'
               AND wait_event IN ('RecoveryRetrieveRetryInterval', 'RecoveryWalStream')),
       current_setting('primary_conninfo'),
       (SELECT coalesce(sender_host || ':' || sender_port, 'connecting')
        FROM pg_stat_wal_receiver)
"""


@dataclass(frozen=True)
class ServerState:
    is_standby: bool
    is_caught_up: bool
    has_replayed_all: bool
    upstreams: frozenset[str]
    """The configured primary and the connected one, as HOST:PORT."""
    position: tuple[int, int]
    """The timeline and the LSN of the end of the flushed WAL."""


class Shard:
    """The members of one shard, seen from the member that CONFIG describes."""

    def __init__(self, config_file: Path) -> None:
        self.config_file = config_file
        self.config: dict[str, Any] = json.loads(config_file.read_text())
        self.name: str = self.config["name"]
        self.members: dict[str, dict[str, Any]] = self.config["guard"]["members"]
        self.peers = [name for name in self.members if name != self.name]
        self.timeout_factor: int = self.config["guard"]["timeout_factor"]
        self.data_directory = Path(self.config["postgresql"]["data_dir"])
        # Exists from the start of pg_rewind until it succeeds or the data directory is removed.
        self.rewind_marker = config_file.with_name("unfinished-rewind")

    def format_address(self, name: str) -> str:
        return "{host}:{port}".format(**self.members[name])

    def is_primary(self) -> bool:
        return not (self.data_directory / "standby.signal").exists()

    def connect(self, name: str, **options: Any) -> Any:
        credentials = dict(self.config["postgresql"]["authentication"]["superuser"])
        credentials["user"] = credentials.pop("username")
        connection = psycopg2.connect(
            dbname="postgres", connect_timeout=2, tcp_user_timeout=2000, keepalives_idle=1,
            **self.members[name], **credentials, **options)
        connection.autocommit = True
        return connection

    def read_state(self, name: str) -> ServerState | None:
        try:
            with closing(self.connect(name, replication="database")) as connection:
                cursor = connection.cursor()
                cursor.execute(STATE_QUERY, (CAUGHT_UP_MARKER,))
                is_standby, is_caught_up, has_replayed_all, conninfo, sender = cursor.fetchone()
                # Read last: once a server has no upstream, its position is final.
                cursor.execute("IDENTIFY_SYSTEM")
                _, timeline, lsn, _ = cursor.fetchone()
        except psycopg2.Error:
            return None
        upstreams = {sender} - {None, "connecting"}
        if conninfo:
            upstreams.add("{host}:{port}".format(**psycopg2.extensions.parse_dsn(conninfo)))
        high, low = lsn.split("/")
        position = (int(timeline), int(high, 16) << 32 | int(low, 16))
        return ServerState(
            is_standby, is_caught_up, has_replayed_all, frozenset(upstreams), position)


def log(message: str) -> None:
    print(time.strftime("%Y-%m-%d %H:%M:%S"), "GUARD:", message, file=sys.stderr, flush=True)


def is_promotion_safe(address: str, own: ServerState, peers: list[ServerState | None]) -> bool:
    """Returns whether the standby at address holds every commit, and no other can be made."""
    # A witness can no longer acknowledge the old primary's commits, and has none that own lacks.
    witnesses = [
        peer for peer in peers
        if peer and peer.is_standby and peer.upstreams <= {address}
        and peer.position <= own.position
    ]
    if own.is_caught_up and any(witness.is_caught_up for witness in witnesses):
        return True
    # A node that has not caught up since it started may have an old disk, so all must be compared.
    return len(witnesses) == len(peers) and all(peer.has_replayed_all for peer in witnesses)


def check_promotion(shard: Shard) -> bool:
    override_file = shard.config_file.with_name("force-promotion")
    if override_file.exists():
        override_file.unlink()
        log(f"promotion allowed by {override_file}")
        return True
    states: dict[str, ServerState | None] = dict.fromkeys(shard.peers)

    def poll_peer(name: str) -> None:
        while True:
            states[name] = shard.read_state(name)
            time.sleep(POLL_SECONDS)

    # One thread per peer: the failed primary may take the whole connection timeout.
    for peer in shard.peers:
        threading.Thread(target=poll_peer, args=(peer,), daemon=True).start()
    deadline = time.monotonic() + PROMOTION_TIMEOUT_SECONDS * shard.timeout_factor
    own = None
    while time.monotonic() < deadline:
        peers = list(states.values())
        own = shard.read_state(shard.name)
        if own and is_promotion_safe(shard.format_address(shard.name), own, peers):
            log(f"promotion allowed: own={own} peers={peers}")
            return True
        time.sleep(POLL_SECONDS)
    log(f"promotion refused: own={own} peers={states}")
    return False


def wait_until_caught_up(shard: Shard) -> None:
    """Returns when this server is the primary or has all WAL that its primary had at one time."""
    target = None
    while True:
        time.sleep(POLL_SECONDS * 2)
        own = shard.read_state(shard.name)
        if own and (not own.is_standby or (target and own.position >= target)):
            return
        for peer in shard.peers:
            if own and own.upstreams == {shard.format_address(peer)}:
                primary = shard.read_state(peer)
                if primary and not primary.is_standby:
                    if not target or target[0] != primary.position[0]:
                        target = primary.position


def maintain_marker(shard: Shard) -> None:
    """Holds a session named CAUGHT_UP_MARKER from catch-up until the node restarts.

    A restart of PostgreSQL alone, as in a demotion, cannot bring back an old disk. After a rewind
    or a copy, the server accepts no connection until it has replayed its source's WAL.
    """
    wait_until_caught_up(shard)
    while True:
        time.sleep(POLL_SECONDS * 2)
        with suppress(psycopg2.Error):
            with closing(shard.connect(shard.name, application_name=CAUGHT_UP_MARKER)) as session:
                log("caught up")
                while True:
                    # An idle session holds no snapshot, which would stop the pruning of hot rows.
                    select.select([session], [], [])
                    session.poll()


def has_lost_wal(shard: Shard) -> bool:
    """Returns whether this standby needs WAL that its primary has already removed."""
    own = shard.read_state(shard.name)
    if not own or not own.is_standby or not own.has_replayed_all:
        return False
    for peer in shard.peers:
        if own.upstreams == {shard.format_address(peer)}:
            with suppress(psycopg2.Error), closing(shard.connect(peer)) as connection:
                cursor = connection.cursor()
                cursor.execute(
                    "SELECT min(substr(name, 9)) > substr(pg_walfile_name('0/1'::pg_lsn + %s), 9)"
                    " FROM pg_ls_waldir() WHERE name ~ '^[0-9A-F]{24}$'"
                    " HAVING NOT pg_is_in_recovery()", (own.position[1],))
                return bool(cursor.fetchall() == [(True,)])
    return False


def reinitialize_broken_standby(shard: Shard) -> None:
    """Has Patroni copy the primary again, which it never decides by itself.

    Patroni refuses while there is no primary, or while a rewind or a copy is running.
    """
    # Imported here to keep it off the promotion path.
    from patroni.request import PatroniRequest

    rest = shard.config["restapi"]
    url = f"{'https' if 'certfile' in rest else 'http'}://{rest['connect_address']}/reinitialize"
    credentials = "{username}:{password}".format(**rest["authentication"])
    config = {**shard.config, "restapi": {"auth": credentials}}
    while True:
        time.sleep(PEER_CHECK_SECONDS * shard.timeout_factor)
        if shard.rewind_marker.exists():
            log("pg_rewind has not finished; reinitializing unless it is running")
        elif has_lost_wal(shard):
            log("the primary has removed WAL that this standby needs; reinitializing")
        else:
            continue
        with suppress(urllib3.exceptions.HTTPError):
            PatroniRequest(config).request("POST", url, {})


def stop_postgres(shard: Shard) -> None:
    """Shuts PostgreSQL down immediately, as a failure of the whole machine would."""
    with suppress(OSError, ValueError):
        pid = int((shard.data_directory / "postmaster.pid").read_text().split("\n")[0])
        if Path(f"/proc/{pid}/cwd").resolve() == shard.data_directory.resolve():
            os.kill(pid, signal.SIGQUIT)
            os.kill(pid, signal.SIGCONT)


def stop_deposed_primary(shard: Shard) -> None:
    """Stops this primary once another runs on a later timeline, whatever Patroni is doing."""
    while True:
        time.sleep(PEER_CHECK_SECONDS * shard.timeout_factor)
        own = shard.read_state(shard.name) if shard.is_primary() else None
        if own and not own.is_standby:
            for peer in map(shard.read_state, shard.peers):
                if peer and not peer.is_standby and peer.position[0] > own.position[0]:
                    log(f"deposed by a primary on timeline={peer.position[0]}; stopping")
                    stop_postgres(shard)


def is_suspended(pid: int) -> bool:
    with suppress(OSError):
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] == "T"
    return False


def watch_patroni(shard: Shard, patroni_pid: int, heartbeat_pipe: int) -> None:
    """Without Patroni, a deposed primary would keep accepting connections that can never commit."""
    for target in (maintain_marker, reinitialize_broken_standby, stop_deposed_primary):
        threading.Thread(target=target, args=(shard,), daemon=True).start()
    threading.Thread(target=run_writeback, args=(shard.data_directory,), daemon=True).start()
    last_running_time = time.monotonic()
    # Counts only the time in which both processes ran, from Patroni's first cycle on.
    silent_seconds: float | None = None
    poll_seconds = WATCH_SECONDS * shard.timeout_factor
    while True:
        if select.select([heartbeat_pipe], [], [], poll_seconds)[0]:
            if not os.read(heartbeat_pipe, 4096):
                break
            silent_seconds = 0
        frozen_seconds = (time.monotonic() - last_running_time) / shard.timeout_factor
        # After the whole machine was frozen, the leader lock may belong to another node.
        if shard.is_primary() and frozen_seconds > PRIMARY_FREEZE_TIMEOUT_SECONDS:
            stop_postgres(shard)
        if not is_suspended(patroni_pid):
            last_running_time = time.monotonic()
            silent_seconds = None if silent_seconds is None else silent_seconds + poll_seconds
        elif frozen_seconds > FREEZE_TIMEOUT_SECONDS:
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


def wait_for_primary(shard: Shard) -> None:
    """Patroni polls only every 10 s until the first primary has published its settings."""
    log("the data directory is empty; waiting for a primary to copy")
    while not any(state and not state.is_standby for state in map(shard.read_state, shard.peers)):
        time.sleep(POLL_SECONDS * 4)


def run_patroni(shard: Shard, heartbeat_pipe: int) -> None:
    """Runs Patroni with the changes for which it has no settings."""
    # Patroni schedules by wall clock, so a backward step would suspend it for the step's length.
    clock_offset = time.time() - time.monotonic()
    time.time = lambda: clock_offset + time.monotonic()

    import patroni.__main__
    from patroni.ha import Ha
    from patroni.postgresql import Postgresql
    from patroni.postgresql.rewind import Rewind
    from patroni.request import PatroniRequest

    run_rewind = Rewind.pg_rewind
    remove_data = Postgresql.remove_data_directory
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

    def run_marked_rewind(rewind: Any, source: Any) -> bool:
        """If the primary becomes unreachable, Patroni starts a half-rewound directory."""
        shard.rewind_marker.touch()
        has_succeeded: bool = run_rewind(rewind, source)
        if has_succeeded:
            shard.rewind_marker.unlink(missing_ok=True)
        return has_succeeded

    def remove_data_and_marker(server: Any) -> None:
        remove_data(server)
        shard.rewind_marker.unlink(missing_ok=True)

    Rewind.pg_rewind = run_marked_rewind
    Postgresql.remove_data_directory = remove_data_and_marker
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
        wait_for_primary(shard)
    run_patroni(shard, start_watcher(shard))


if __name__ == "__main__":
    main()
