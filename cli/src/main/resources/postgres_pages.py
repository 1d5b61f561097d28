"""Finds what a crashed primary wrote to its files for WAL that it can no longer read.

Neither recovery nor pg_rewind sees those changes, so they would stay as rows that no peer has.
"""

import os
import re
import struct
import subprocess
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field, replace
from enum import Enum, auto
from itertools import chain, count, takewhile
from pathlib import Path

from postgres_wal import PAGE_BYTES, WalReader, parse_lsn

PAGE_LSN = struct.Struct(f"=II{PAGE_BYTES - 8}x")
READ_BYTES = 128 * PAGE_BYTES
RELATION_FILE_NAME = re.compile(r"\d+(_vm)?(\.\d+)?")
RECORD_LINE = re.compile(r"tx: +(\d+), .*? desc: (\w+)(?:.*?xacts:([ \d]+))?")
"""The list holds the subtransactions of a commit, or the transactions that are running."""
END_OF_WAL_ERROR = re.compile(
    r"error in WAL record at (\w+/\w+)|could not find a valid record|WAL segment size")
XID_COUNT = 1 << 32
XIDS_PER_FILE = 1 << 20
TRANSACTION_STATUS_COMMITTED = 1


class CrashState(Enum):
    CONSISTENT = auto()
    PAGES_AHEAD = auto()
    """Also the result for an unfinished index, whose pages do not wait for their WAL."""
    CHECKPOINT_LOST = auto()


@dataclass
class WalSummary:
    end_lsn: int
    """The LSN up to which the WAL is valid."""
    mentioned_xids: set[int] = field(default_factory=set)
    committed_xids: set[int] = field(default_factory=set)


def summarize_wal(waldump: Path, wal: WalReader, start_lsn: str, filters: list[str]) -> WalSummary:
    """Raises ChildProcessError if pg_waldump fails for another reason than an invalid record."""
    summary = WalSummary(parse_lsn(start_lsn))
    segments_end_lsn = wal.find_last_segment_end(summary.end_lsn)
    if segments_end_lsn <= summary.end_lsn:
        return summary
    # Given only the directory, pg_waldump may take the segment size from a zeroed file.
    segments = [str(wal.locate_byte(lsn)[0]) for lsn in (summary.end_lsn, segments_end_lsn - 1)]
    with subprocess.Popen(
            [waldump, *filters, f"--start={start_lsn}", *segments], encoding="latin-1",
            env={"LC_ALL": "C", "TZ": "UTC"}, stdout=subprocess.PIPE, stderr=subprocess.PIPE
    ) as process:
        for record in filter(None, map(RECORD_LINE.search, process.stdout or ())):
            xid, kind, listed_xids = record.groups("")
            xids = summary.committed_xids if kind == "COMMIT" else summary.mentioned_xids
            xids.update(map(int, (xid + listed_xids).split()))
        _, message = process.communicate()
    if process.returncode == 0:
        return replace(summary, end_lsn=segments_end_lsn)
    error = END_OF_WAL_ERROR.search(message)
    if error and not error[1]:
        return summary
    if error and (record_end_lsn := wal.find_record_end(parse_lsn(error[1]))):
        return replace(summary, end_lsn=record_end_lsn)
    raise ChildProcessError(f"pg_waldump failed with code={process.returncode}: {message}")


def read_commit_status(data_directory: Path, xid: int) -> int | None:
    """Returns the two bits of xid in pg_xact, or None if that ends before xid."""
    file_number, index = divmod(xid, XIDS_PER_FILE)
    path = data_directory / "pg_xact" / f"{file_number:04X}"
    with suppress(FileNotFoundError), path.open("rb") as file:
        if data := os.pread(file.fileno(), 1, index // 4):
            return data[0] >> index % 4 * 2 & 3
    return None


def has_unlogged_commit(data_directory: Path, summary: WalSummary, next_xid: int | None) -> bool:
    """Checks the xids in summary, and all from next_xid on, for a commit without a WAL record."""
    later_xids = (xid % XID_COUNT for xid in count(next_xid)) if next_xid else ()

    def read_statuses(xids: Iterable[int]) -> Iterator[int | None]:
        return (read_commit_status(data_directory, xid) for xid in xids
                if xid not in summary.committed_xids)

    return TRANSACTION_STATUS_COMMITTED in chain(
        read_statuses(summary.mentioned_xids),
        takewhile(lambda status: status is not None, read_statuses(later_xids)))


def has_page_after(data_directory: Path, lsn: int) -> bool:
    for path in (*data_directory.glob("base/*/*"), *data_directory.glob("global/*")):
        if RELATION_FILE_NAME.fullmatch(path.name):
            with path.open("rb") as file:
                while data := file.read(READ_BYTES):
                    pages = PAGE_LSN.iter_unpack(data[:len(data) - len(data) % PAGE_BYTES])
                    if any(high << 32 | low > lsn for high, low in pages):
                        return True
    return False


def read_crash_state(waldump: Path, data_directory: Path, control: dict[str, str]) -> CrashState:
    """Reads every data page, because WAL whose end was erased looks intact.

    control is the output of pg_controldata. PostgreSQL itself checks a standby or a backup.
    """
    if (data_directory / "backup_label").exists() or control.get("Database cluster state") not in (
            "in production", "shutting down", "in crash recovery"):
        return CrashState.CONSISTENT
    timeline = int(control["Latest checkpoint's TimeLineID"])
    start_lsn = control["Latest checkpoint's REDO location"]
    promoted_timeline = int(control["Min recovery ending loc's timeline"])
    has_own_checkpoint = promoted_timeline <= timeline
    if not has_own_checkpoint:
        timeline, start_lsn = promoted_timeline, control["Minimum recovery ending location"]
    wal = WalReader(data_directory / "pg_wal", timeline, int(control["Bytes per WAL segment"]))
    # A checkpoint lists the running transactions. Without one, only their own records show them.
    filters = ["--rmgr=Transaction", "--rmgr=Standby"] if has_own_checkpoint else []
    summary = summarize_wal(waldump, wal, start_lsn, filters)
    next_xid = None
    if has_own_checkpoint:
        checkpoint_end_lsn = wal.find_record_end(parse_lsn(control["Latest checkpoint location"]))
        if not checkpoint_end_lsn or summary.end_lsn < checkpoint_end_lsn:
            return CrashState.CHECKPOINT_LOST
        next_xid = int(control["Latest checkpoint's NextXID"].split(":")[1])
    is_ahead = (has_unlogged_commit(data_directory, summary, next_xid)
                or has_page_after(data_directory, summary.end_lsn))
    return CrashState.PAGES_AHEAD if is_ahead else CrashState.CONSISTENT
