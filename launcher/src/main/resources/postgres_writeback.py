"""Starts the write-back of the pages that PostgreSQL appends to large tables.

A standby extends a table with zeros that no setting flushes before its next restartpoint. After an
import that flush is a gigabyte, and every commit waits behind it (journal/disk-stalls.md).
"""

import os
import time
from contextlib import suppress
from pathlib import Path

STEP_BYTES = 1 << 20
POLL_SECONDS = 0.02
IDLE_SECONDS = 1


def read_sizes(data_directory: Path) -> dict[str, int]:
    """Returns the sizes of the files of at least STEP_BYTES in the sablewire database."""
    sizes = {}
    # Objects that initdb creates have ids of fewer than five digits.
    for directory in data_directory.glob("base/?????*"):
        with suppress(OSError), os.scandir(directory) as entries:
            sizes.update({entry.path: entry.stat().st_size for entry in entries})
    return {path: size for path, size in sizes.items() if size >= STEP_BYTES}


def start_writeback(path: str, offset: int) -> int:
    """Starts writing path from offset if that is at least STEP_BYTES. Returns the next offset."""
    with suppress(OSError), open(path, "rb") as file:
        size = os.fstat(file.fileno()).st_size
        if size - offset >= STEP_BYTES:
            # Unlike fsync, this consumes no write error that PostgreSQL must see.
            os.posix_fadvise(file.fileno(), offset, size - offset, os.POSIX_FADV_DONTNEED)
            return size
    return offset


def run_writeback(data_directory: Path) -> None:
    offsets = read_sizes(data_directory)
    while True:
        sizes = read_sizes(data_directory)
        offsets = {path: min(offsets.get(path, 0), size) for path, size in sizes.items()}
        growing_paths = [path for path, size in sizes.items() if size - offsets[path] >= STEP_BYTES]
        for _ in range(round(IDLE_SECONDS / POLL_SECONDS) if growing_paths else 0):
            for path in growing_paths:
                offsets[path] = start_writeback(path, offsets[path])
            time.sleep(POLL_SECONDS)
        if not growing_paths:
            time.sleep(IDLE_SECONDS)
