"""The members of a database shard, and how to read their state."""

import json
import os
import sys
import time
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psycopg2
import psycopg2.extensions
import urllib3
from postgres_wal import WalReader, parse_lsn

CAUGHT_UP_MARKER = "guard-caught-up"
POLL_SECONDS = 0.05
PEER_CHECK_SECONDS = 3

Position = tuple[int, int]
"""A timeline and an LSN."""
EMPTIED: Position = (0, 0)
"""The discarded position of a node that has lost an unknown amount of data."""

STATE_QUERY = """
SELECT pg_is_in_recovery(),
       EXISTS (SELECT FROM pg_stat_activity WHERE application_name = %s),
       (SELECT wait_event FROM pg_stat_activity WHERE backend_type = 'startup'),
       coalesce(pg_last_wal_replay_lsn() - '0/0', 0)::bigint,
       coalesce(pg_last_wal_receive_lsn() - '0/0', 0)::bigint,
       current_setting('primary_conninfo'),
       (SELECT coalesce(sender_host || ':' || sender_port, 'connecting')
        FROM pg_stat_wal_receiver),
       ARRAY (SELECT application_name FROM pg_stat_replication WHERE state = 'streaming'),
       pg_size_bytes(current_setting('wal_segment_size')),
       current_setting('sablewire.untrusted_pages', true) IS NOT DISTINCT FROM 'on'
"""


@dataclass(frozen=True)
class ServerState:
    is_standby: bool
    is_caught_up: bool
    upstreams: frozenset[str]
    """The configured primary and the connected one, as HOST:PORT."""
    streaming_names: frozenset[str]
    """The application names of the standbys that stream from this server."""
    position: Position
    """The end of the flushed WAL, as far as the server knows it on the timeline of its replay."""
    covers_all_wal: bool
    """False if a standby may hold WAL after position: from an earlier run, or a later timeline."""
    received_lsn: int
    """The end of the WAL received in this run, or the start of the last request for WAL."""
    replayed_lsn: int
    is_retrying_replay: bool
    """Whether the last attempt to get the next record has failed."""
    wal_segment_bytes: int
    is_untrusted: bool = False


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
        # Exists from the start of a rewind or a copy until one succeeds. Holds a position.
        self.incomplete_marker = config_file.with_name("incomplete-data")
        # The same file from then until the server has replayed enough WAL to accept a connection.
        self.unreplayed_marker = config_file.with_name("unreplayed-data")
        # Marks every crashed primary. Its WAL counts in elections, but its pages may be ahead.
        self.untrusted_marker = self.data_directory / "untrusted-pages"
        # The scan after the crash found no such page, so the node is a candidate of last resort.
        self.scan_marker = self.data_directory / "page-scan-passed"

    def has_failed_page_scan(self) -> bool:
        return self.untrusted_marker.exists() and not self.scan_marker.exists()

    def trust_pages(self) -> None:
        if self.untrusted_marker.exists():
            self.remove_marker(self.untrusted_marker)
            self.remove_marker(self.scan_marker)

    def format_address(self, name: str) -> str:
        return "{host}:{port}".format(**self.members[name])

    def is_primary(self) -> bool:
        return not (self.data_directory / "standby.signal").exists()

    def read_postmaster_pid(self) -> int:
        return int((self.data_directory / "postmaster.pid").read_text().split("\n")[0])

    def open_wal(self, own: ServerState) -> WalReader:
        return WalReader(self.data_directory / "pg_wal", own.position[0], own.wal_segment_bytes)

    def read_discarded_position(self) -> Position | None:
        """Returns None if the data is usable, or else a bound on the commits that it held."""
        for marker in (self.incomplete_marker, self.unreplayed_marker):
            with suppress(FileNotFoundError):
                timeline, lsn = json.loads(marker.read_text())
                return timeline, lsn
        return None if (self.data_directory / "PG_VERSION").exists() else EMPTIED

    def mark_incomplete(self, source: str) -> None:
        """Durably records that source's data will replace ours. Raises unless it is a primary."""
        state = self.read_state(source)
        if not state or state.is_standby:
            raise ConnectionError(f"source={source} is not a running primary")
        self.write_incomplete_marker(max(state.position, self.read_discarded_position() or EMPTIED))

    def write_incomplete_marker(self, position: Position) -> None:
        new_marker = self.incomplete_marker.with_suffix(".new")
        with new_marker.open("w") as file:
            json.dump(position, file)
            file.flush()
            os.fsync(file.fileno())
        new_marker.replace(self.incomplete_marker)
        flush_directory(self.config_file.parent)

    def mark_unreplayed(self) -> None:
        self.incomplete_marker.replace(self.unreplayed_marker)
        flush_directory(self.config_file.parent)

    def remove_marker(self, marker: Path) -> None:
        marker.unlink(missing_ok=True)
        flush_directory(marker.parent)

    def call_patroni(self, name: str, method: str, path: str) -> dict[str, Any]:
        """Returns the reply of a member's Patroni, or an empty one if it is not JSON."""
        rest = self.config["restapi"]
        address = self.config["guard"]["managers"][name]
        headers = urllib3.make_headers(
            basic_auth="{username}:{password}".format(**rest["authentication"]))
        url = f"{'https' if 'certfile' in rest else 'http'}://{address}{path}"
        authority = self.config.get("ctl", {}).get("cacert")
        with suppress(urllib3.exceptions.HTTPError, ValueError):
            with urllib3.PoolManager(ca_certs=authority, timeout=2, retries=False) as pool:
                return dict(json.loads(pool.request(method, url, headers=headers).data))
        return {}

    def connect(self, name: str, **options: Any) -> Any:
        credentials = dict(self.config["postgresql"]["authentication"]["superuser"])
        credentials["user"] = credentials.pop("username")
        connection = psycopg2.connect(
            dbname="postgres", connect_timeout=2, tcp_user_timeout=2000, keepalives_idle=1,
            **self.members[name], **credentials, **options)
        connection.autocommit = True
        return connection

    def find_upstream(self, own: ServerState) -> str | None:
        names = (name for name in self.peers if own.upstreams == {self.format_address(name)})
        return next(names, None)

    def read_upstream_primary(self, own: ServerState) -> ServerState | None:
        """Returns the state of the server that own follows, if that is a running primary."""
        name = self.find_upstream(own)
        state = self.read_state(name) if name else None
        return state if state and not state.is_standby else None

    def read_peers(self) -> list[ServerState | None]:
        return [self.read_state(name) for name in self.peers]

    def read_state(self, name: str) -> ServerState | None:
        try:
            with closing(self.connect(name, replication="database")) as connection:
                cursor = connection.cursor()
                cursor.execute(STATE_QUERY, (CAUGHT_UP_MARKER,))
                (is_standby, is_caught_up, wait_event, replayed_lsn, received_lsn, conninfo, sender,
                 streaming_names, wal_segment_bytes, is_untrusted) = cursor.fetchone()
                # Read last: once a server has no upstream, its position is final.
                cursor.execute("IDENTIFY_SYSTEM")
                _, timeline, lsn, _ = cursor.fetchone()
        except psycopg2.Error:
            return None
        upstreams = {sender} - {None, "connecting"}
        if conninfo:
            upstreams.add("{host}:{port}".format(**psycopg2.extensions.parse_dsn(conninfo)))
        position = (int(timeline), parse_lsn(lsn))
        is_retrying_replay = wait_event == "RecoveryRetrieveRetryInterval"
        # A standby starts to receive only after it has replayed all WAL of earlier runs.
        covers_all_wal = received_lsn == position[1] or (
            received_lsn < position[1] == replayed_lsn
            and (is_retrying_replay or wait_event == "RecoveryWalStream"))
        return ServerState(
            is_standby, is_caught_up, frozenset(upstreams), frozenset(streaming_names), position,
            covers_all_wal, received_lsn, replayed_lsn, is_retrying_replay, wal_segment_bytes,
            is_untrusted)


def flush_directory(path: Path) -> None:
    """Importing Patroni's fsync_dir would add 35 ms to the promotion check."""
    directory = os.open(path, os.O_RDONLY)
    try:
        os.fsync(directory)
    finally:
        os.close(directory)


def log(message: str) -> None:
    print(time.strftime("%Y-%m-%d %H:%M:%S"), "GUARD:", message, file=sys.stderr, flush=True)
