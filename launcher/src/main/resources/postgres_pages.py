"""Finds what a crashed primary wrote to its files for WAL that it can no longer read.

Neither recovery nor pg_rewind sees those changes, so they would stay as rows that no peer has.
"""

import re
import struct
import subprocess
from collections.abc import Iterator
from contextlib import suppress
from enum import Enum, auto
from itertools import count
from pathlib import Path

from postgres_wal import PAGE_BYTES, WalReader, parse_lsn

PAGE_LSN = struct.Struct(f"=II{PAGE_BYTES - 8}x")
READ_BYTES = 128 * PAGE_BYTES
RELATION_FILE_NAME = re.compile(r"\d+(_vm)?(\.\d+)?")
COMMIT_LINE = re.compile(r"tx: +(\d+), .* desc: COMMIT (?:.*subxacts:([ \d]+))?")
END_OF_WAL_ERROR = re.compile(
    r"error in WAL record at (\w+/\w+)|could not find a valid record|WAL segment size")
XID_COUNT = 1 << 32
XIDS_PER_FILE = 1 << 20
TRANSACTION_STATUS_COMMITTED = 1


class CrashState(Enum):
    NO_CRASHED_PRIMARY = auto()
    CONSISTENT = auto()
    """No proof: pg_xact has no LSNs, so it may still hold a commit whose record was erased."""
    PAGES_AHEAD = auto()
    """Also the result for an unfinished index, whose pages do not wait for their WAL."""
    CHECKPOINT_LOST = auto()


def read_commits(waldump: Path, wal: WalReader, start_lsn: str) -> tuple[set[int], int]:
    """Returns the xids that the WAL from start_lsn commits, and the LSN up to which it is valid.

    Raises ChildProcessError if pg_waldump fails for another reason than an invalid record.
    """
    end_lsn = parse_lsn(start_lsn)
    segments_end_lsn = wal.find_last_segment_end(end_lsn)
    if segments_end_lsn <= end_lsn:
        return set(), end_lsn
    # Given only the directory, pg_waldump may take the segment size from a zeroed file.
    command = [
        waldump, "--rmgr=Transaction", f"--start={start_lsn}", wal.locate_byte(end_lsn)[0],
        wal.locate_byte(segments_end_lsn - 1)[0]]
    with subprocess.Popen(
            list(map(str, command)), env={"LC_ALL": "C", "TZ": "UTC"}, stdout=subprocess.PIPE,
            stderr=subprocess.PIPE, encoding="latin-1") as process:
        xids = {int(xid) for match in map(COMMIT_LINE.search, process.stdout or ()) if match
                for xid in "".join(match.groups("")).split()}
        _, message = process.communicate()
    if process.returncode == 0:
        return xids, segments_end_lsn
    error = END_OF_WAL_ERROR.search(message)
    if error and not error[1]:
        return xids, end_lsn
    if error and (record_end_lsn := wal.find_record_end(parse_lsn(error[1]))):
        return xids, record_end_lsn
    raise ChildProcessError(f"pg_waldump failed with code={process.returncode}: {message}")


def list_committed_xids(data_directory: Path, first_xid: int) -> Iterator[int]:
    """Yields the xids from first_xid on that pg_xact, with two bits for each, has as committed."""
    first_file_number, start_index = divmod(first_xid, XIDS_PER_FILE)
    with suppress(FileNotFoundError):
        for file_number in count(first_file_number):
            file_number %= XID_COUNT // XIDS_PER_FILE
            data = (data_directory / "pg_xact" / f"{file_number:04X}").read_bytes()
            for index in range(start_index, len(data) * 4):
                if data[index // 4] >> index % 4 * 2 & 3 == TRANSACTION_STATUS_COMMITTED:
                    yield file_number * XIDS_PER_FILE + index
            start_index = 0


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
        return CrashState.NO_CRASHED_PRIMARY
    timeline = int(control["Latest checkpoint's TimeLineID"])
    start_lsn = control["Latest checkpoint's REDO location"]
    promoted_timeline = int(control["Min recovery ending loc's timeline"])
    has_own_checkpoint = promoted_timeline <= timeline
    if not has_own_checkpoint:
        timeline, start_lsn = promoted_timeline, control["Minimum recovery ending location"]
    wal = WalReader(data_directory / "pg_wal", timeline, int(control["Bytes per WAL segment"]))
    xids, end_lsn = read_commits(waldump, wal, start_lsn)
    checkpoint_end_lsn = wal.find_record_end(parse_lsn(control["Latest checkpoint location"]))
    if has_own_checkpoint and (not checkpoint_end_lsn or end_lsn < checkpoint_end_lsn):
        return CrashState.CHECKPOINT_LOST
    # No transaction from first_xid on has committed before start_lsn.
    first_xid = (int(control["Latest checkpoint's NextXID"].split(":")[1]) if has_own_checkpoint
                 else min(xids, default=0))
    if first_xid and not xids.issuperset(list_committed_xids(data_directory, first_xid)):
        return CrashState.PAGES_AHEAD
    is_ahead = has_page_after(data_directory, end_lsn)
    return CrashState.PAGES_AHEAD if is_ahead else CrashState.CONSISTENT
