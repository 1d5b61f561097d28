"""Finds data pages that a crashed primary wrote for WAL that it can no longer read.

Neither recovery nor pg_rewind sees those changes, so they would stay as rows that no peer has.
"""

import re
import struct
import subprocess
from pathlib import Path

from postgres_wal import PAGE_BYTES, WalReader

PAGE_LSN = struct.Struct(f"=II{PAGE_BYTES - 8}x")
READ_BYTES = 1024 * PAGE_BYTES
RELATION_FILE_NAME = re.compile(r"\d+(_vm)?(\.\d+)?")
LAST_RECORD_LSN = re.compile(r"error in WAL record at ([0-9A-F]+)/([0-9A-F]+)")


def find_wal_end(waldump: Path, wal: WalReader, start_lsn: str) -> int | None:
    """Returns the end of the last valid record, or None if no invalid one follows it."""
    result = subprocess.run(
        [waldump, "--quiet", f"--path={wal.directory}", f"--timeline={wal.timeline}",
         f"--start={start_lsn}"], env={"LC_ALL": "C"}, capture_output=True, text=True)
    match = LAST_RECORD_LSN.search(result.stderr)
    return wal.find_record_end(int(match[1], 16) << 32 | int(match[2], 16)) if match else None


def has_page_after(data_directory: Path, lsn: int) -> bool:
    for path in (*data_directory.glob("base/*/*"), *data_directory.glob("global/*")):
        if RELATION_FILE_NAME.fullmatch(path.name):
            with path.open("rb") as file:
                while data := file.read(READ_BYTES):
                    pages = PAGE_LSN.iter_unpack(data[:len(data) - len(data) % PAGE_BYTES])
                    if any(high << 32 | low > lsn for high, low in pages):
                        return True
    return False


def has_pages_ahead_of_wal(waldump: Path, data_directory: Path, control: dict[str, str]) -> bool:
    """control is the output of pg_controldata. On a standby, PostgreSQL checks this itself."""
    if control.get("Database cluster state") != "in production":
        return False
    # Until the first checkpoint after a promotion, only the second pair is on the new timeline.
    timeline, start_lsn = max(
        (int(control["Latest checkpoint's TimeLineID"]),
         control["Latest checkpoint's REDO location"]),
        (int(control["Min recovery ending loc's timeline"]),
         control["Minimum recovery ending location"]), key=lambda position: position[0])
    wal = WalReader(data_directory / "pg_wal", timeline, int(control["Bytes per WAL segment"]))
    end_lsn = find_wal_end(waldump, wal, start_lsn)
    # Only the slow scan tells damage from a torn write, for which no page was written.
    return (end_lsn is not None and wal.has_records_after(end_lsn)
            and has_page_after(data_directory, end_lsn))
