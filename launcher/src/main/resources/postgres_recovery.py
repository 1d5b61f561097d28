"""Changes how Patroni recovers, rewinds, copies and starts a data directory.

Only a promoted server, or one that carries the incomplete marker, writes WAL. Any other writer
would fork a timeline without changing its id, which neither Patroni nor pg_rewind detects.
"""

import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from patroni.ha import Ha
from patroni.postgresql import Postgresql
from patroni.postgresql.bootstrap import Bootstrap
from patroni.postgresql.config import ConfigHandler
from patroni.postgresql.misc import parse_history
from patroni.postgresql.postmaster import PostmasterProcess
from patroni.postgresql.rewind import Rewind
from postgres_pages import CrashState, read_crash_state
from postgres_shard import EMPTIED, POLL_SECONDS, ServerState, Shard, flush_directory, log
from postgres_stop import RunHistory, kill_orphaned_backends, stop_postgres
from postgres_wal import parse_lsn

PRIMARY_ROLES = ("master", "primary")
# Clients do not read a standby that has this setting; see Server.java.
UNTRUSTED_OPTION = "--sablewire.untrusted_pages=on"


def remove_unreachable_timelines(shard: Shard, server: Any) -> None:
    """PostgreSQL does not start if it has replayed past the fork of a timeline that it knows."""
    _, timeline, lsn = Rewind(server)._get_local_timeline_lsn_from_controldata()
    for path in sorted(shard.data_directory.glob("pg_wal/*.history"), reverse=True):
        switchpoints = {parent: end for parent, end, _ in parse_history(path.read_text())}
        # PostgreSQL reads only the newest file, but finds it only if none before it is missing.
        if lsn is None or int(path.stem, 16) <= timeline or switchpoints.get(timeline, 0) >= lsn:
            return
        log(f"removing {path.name}, which forks before timeline={timeline} lsn={lsn}")
        path.unlink()


def can_stream(own: ServerState | None, source: ServerState | None) -> bool:
    """Streaming starts at a segment's beginning, and so overwrites WAL that own already has.

    A candidate's unreplayed WAL may be damaged, and own may hold the last intact copy of it.
    """
    if not source or not source.is_standby:
        return source is not None
    if not own or not own.covers_all_wal:
        return False
    is_source_replayed = source.replayed_lsn == source.position[1]
    return own.position < source.position or own.position == source.position and is_source_replayed


def is_restored_backup(shard: Shard) -> bool:
    """The incomplete marker is outside the data directory, and so outlives a restore.

    pg_basebackup writes backup_manifest last, and PostgreSQL's first start renames backup_label.
    """
    return shard.config_file.with_name("force-promotion").exists() and all(
        (shard.data_directory / name).exists() for name in ("backup_label", "backup_manifest"))


def mark_damaged_data(shard: Shard, waldump: Path, control: dict[str, str]) -> None:
    state = read_crash_state(waldump, shard.data_directory, control)
    if state == CrashState.CHECKPOINT_LOST:
        log("the WAL ends before its last checkpoint; this node counts as emptied")
        shard.write_incomplete_marker(EMPTIED)
    elif state != CrashState.NO_CRASHED_PRIMARY:
        shard.untrusted_marker.touch()
        if state == CrashState.CONSISTENT:
            log("this primary crashed; it needs a new copy unless only it can be promoted")
            shard.scan_marker.touch()
        else:
            log("data pages are ahead of the WAL; this node needs a new copy")
            shard.scan_marker.unlink(missing_ok=True)
        flush_directory(shard.data_directory)


def patch_recovery(shard: Shard, history: RunHistory) -> None:
    run_rewind = Rewind.pg_rewind
    run_copy = Bootstrap.clone
    start_server = Postgresql.start
    start_postmaster = PostmasterProcess.start
    stop_server = Postgresql.stop
    get_conninfo = ConfigHandler.primary_conninfo_params
    run_cycle = Ha.run_cycle

    def replace_data(source: str, operation: Callable[[], Any]) -> bool:
        """Patroni's source holds the leader lock, but may be a standby that is not promoted."""
        # Patroni removes the data after a result of False, but only retries after an exception.
        shard.mark_incomplete(source)
        has_succeeded: bool = operation()
        if has_succeeded:
            shard.mark_unreplayed()
        return has_succeeded

    def recover_and_rewind(rewind: Any, source: dict[str, Any]) -> Any:
        """pg_rewind's own crash recovery fails on a standby."""
        if shard.untrusted_marker.exists():
            return False
        if not rewind._postgresql.controldata()["Database cluster state"].startswith("shut down"):
            rewind.ensure_clean_shutdown()
        return run_rewind(rewind, source)

    def run_marked_rewind(rewind: Any, source: dict[str, Any]) -> bool:
        names = {shard.format_address(name): name for name in shard.peers}
        name = names["{host}:{port}".format(**source)]
        return replace_data(name, lambda: recover_and_rewind(rewind, source))

    def run_marked_copy(bootstrap: Any, source: Any) -> bool:
        return replace_data(source.name, lambda: run_copy(bootstrap, source))

    def start_complete_server(server: Any, *arguments: Any, **options: Any) -> Any:
        """Patroni would start a half-rewound directory, or one with changes that its WAL lacks."""
        if server.is_running():
            return start_server(server, *arguments, **options)
        while kill_orphaned_backends(shard):
            time.sleep(POLL_SECONDS)
        if not shard.read_discarded_position():
            control = server.controldata()
            if control.get("Database cluster state") == "shut down":
                history.record_shutdown_checkpoint((
                    int(control["Latest checkpoint's TimeLineID"]),
                    parse_lsn(control["Latest checkpoint location"])))
            elif shard.is_primary():
                log("not starting a crashed server as a primary")
                return False
            mark_damaged_data(shard, Path(server.pgcommand("pg_waldump")), control)
        if shard.incomplete_marker.exists() and not is_restored_backup(shard):
            return False
        remove_unreachable_timelines(shard, server)
        history.record_start()
        if shard.untrusted_marker.exists():
            # Patroni has selected the upstream before the page check.
            server.config.write_recovery_conf(server.config.build_recovery_params(None))
        return start_server(server, *arguments, **options)

    def start_marked_postmaster(
            program: str, data_directory: str, config_file: str, options: list[str]) -> Any:
        marker_options = [UNTRUSTED_OPTION] if shard.untrusted_marker.exists() else []
        return start_postmaster(program, data_directory, config_file, options + marker_options)

    def stop_and_record(server: Any, mode: str = "fast", *arguments: Any, **options: Any) -> Any:
        if mode == "immediate":
            stop_postgres(shard, history)
        return stop_server(server, mode, *arguments, **options)

    def select_conninfo(config: Any, source: Any) -> Any:
        """Returns None if this node must not stream from source.

        A marker bounds this node's commits, so it streams under a name that is not counted.
        """
        conninfo = None if shard.untrusted_marker.exists() else get_conninfo(config, source)
        if conninfo and source.data.get("role") not in PRIMARY_ROLES and not can_stream(
                shard.read_state(shard.name), shard.read_state(source.name)):
            return None
        if conninfo and shard.unreplayed_marker.exists():
            conninfo["application_name"] = f"{shard.name}-unreplayed"
        return conninfo

    def run_cycle_after_unmarking(election: Any) -> Any:
        """The removal is durable before the cycle, in the same thread, acts on it."""
        if shard.unreplayed_marker.exists() and shard.read_state(shard.name):
            shard.remove_marker(shard.unreplayed_marker)
        return run_cycle(election)

    # The previous process may have ended between a removal and its flush.
    flush_directory(shard.config_file.parent)
    # A crashed primary recovers as a standby, which writes no WAL, not in single-user mode.
    Ha._handle_crash_recovery = lambda _: None
    Ha.run_cycle = run_cycle_after_unmarking
    Rewind.pg_rewind = run_marked_rewind
    Bootstrap.clone = run_marked_copy
    Postgresql.start = start_complete_server
    PostmasterProcess.start = staticmethod(start_marked_postmaster)
    Postgresql.stop = stop_and_record
    ConfigHandler.primary_conninfo_params = select_conninfo
