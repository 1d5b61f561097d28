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

CAUGHT_UP_MARKER = "guard-caught-up"
POLL_SECONDS = 0.05

Position = tuple[int, int]
"""A timeline and an LSN."""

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
    position: Position
    """The end of the flushed WAL."""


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

    def format_address(self, name: str) -> str:
        return "{host}:{port}".format(**self.members[name])

    def is_primary(self) -> bool:
        return not (self.data_directory / "standby.signal").exists()

    def read_discarded_position(self) -> Position | None:
        """Returns None if the data is usable, or else a bound on the commits that it held."""
        for marker in (self.incomplete_marker, self.unreplayed_marker):
            with suppress(FileNotFoundError):
                timeline, lsn = json.loads(marker.read_text())
                return timeline, lsn
        return None if (self.data_directory / "PG_VERSION").exists() else (0, 0)

    def mark_incomplete(self, source: str) -> None:
        """Durably records that source's data will replace ours. Raises unless it is a primary."""
        state = self.read_state(source)
        if not state or state.is_standby:
            raise ConnectionError(f"source={source} is not a running primary")
        new_marker = self.incomplete_marker.with_suffix(".new")
        with new_marker.open("w") as file:
            json.dump(max(state.position, self.read_discarded_position() or (0, 0)), file)
            file.flush()
            os.fsync(file.fileno())
        new_marker.replace(self.incomplete_marker)
        self.flush_directory()

    def mark_unreplayed(self) -> None:
        self.incomplete_marker.replace(self.unreplayed_marker)
        self.flush_directory()

    def remove_marker(self, marker: Path) -> None:
        marker.unlink(missing_ok=True)
        self.flush_directory()

    def flush_directory(self) -> None:
        directory = os.open(self.incomplete_marker.parent, os.O_RDONLY)
        try:
            os.fsync(directory)
        finally:
            os.close(directory)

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

    def read_peers(self) -> list[ServerState | None]:
        return [self.read_state(name) for name in self.peers]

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
