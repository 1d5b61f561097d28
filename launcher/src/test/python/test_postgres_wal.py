"""Checks the WAL parser on WAL that PostgreSQL writes, against the records of pg_waldump."""

import os
import re
import struct
import tempfile
import unittest
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import NamedTuple

from postgres_wal import PAGE_BYTES, WalReader, is_length_confirmed, round_up
from single_user_database import SingleUserDatabase

SEGMENT_BYTES = 1 << 20
RECORD_LINE = re.compile(r"rmgr: (\w+) +len \(rec/tot\): *\d+/ *(\d+),.*? lsn: 0/(\w+),")
# Adds compressed images, subtransactions, commits near page ends, and records that span segments.
WORKLOAD = """
CREATE TABLE items AS SELECT generate_series(1, 20000) AS id
CREATE INDEX ON items (id)
CHECKPOINT
BEGIN; SAVEPOINT first; UPDATE items SET id = -id WHERE id % 20 = 0; COMMIT
VACUUM items
SELECT pg_switch_wal()
SELECT pg_logical_emit_message(true, '', repeat('x', 3000000))
DO $$ BEGIN FOR i IN 1..3000 LOOP INSERT INTO items VALUES (i); COMMIT; END LOOP; END $$
"""


class Record(NamedTuple):
    resource_manager: str
    total_length: int
    lsn: int


def write_wal(directory: Path) -> list[Record]:
    """Creates a database cluster in directory, and returns the records of its WAL."""
    database = SingleUserDatabase(directory)
    database.run_sql(WORKLOAD)
    end_lsn = database.read_control_data()["Latest checkpoint location"]
    first_segment = min(directory.glob("pg_wal/0*")).name
    start_lsn = f"0/{int(first_segment[16:], 16) * SEGMENT_BYTES:X}"
    dump = database.run_program(
        "pg_waldump", "--path=pg_wal", f"--start={start_lsn}", f"--end={end_lsn}")
    return [Record(name, int(length), int(lsn, 16))
            for name, length, lsn in RECORD_LINE.findall(dump)]


class WalReaderTest(unittest.TestCase):
    wal: WalReader
    records: list[Record]

    @classmethod
    def setUpClass(cls) -> None:
        directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        cls.records = write_wal(directory)
        cls.wal = WalReader(directory / "pg_wal", 1, SEGMENT_BYTES)

    def get_replay_lsn(self, record: Record) -> int:
        """Returns the replay position before record, which precedes a page header if it can."""
        page_lsn = record.lsn - record.lsn % PAGE_BYTES
        is_first = record.lsn == page_lsn + self.wal.get_header_bytes(page_lsn)
        return page_lsn if is_first else record.lsn

    def list_extents(self) -> list[tuple[Record, int, int]]:
        """Returns each record, except switches, with the replay positions before and after it."""
        return [(record, self.get_replay_lsn(record), self.get_replay_lsn(successor))
                for record, successor in zip(self.records[1:], self.records[2:])
                if record.total_length > 24]

    def list_records_before_commit(self) -> list[tuple[Record, int, int]]:
        """Returns the records that are or precede the last commit in their page, and its end."""
        extents = self.list_extents()
        last_commits = {
            record.lsn // PAGE_BYTES: record.lsn for record, _, end_lsn in extents
            if record.resource_manager == "Transaction"
            and end_lsn <= round_up(record.lsn, PAGE_BYTES)}
        return [(record, start_lsn, round_up(record.lsn, PAGE_BYTES))
                for record, start_lsn, _ in extents
                if record.lsn <= last_commits.get(record.lsn // PAGE_BYTES, 0)]

    def find_largest_record(self) -> tuple[Record, int, int]:
        """Returns the record, the replay position before it, and the last page boundary in it."""
        record, start_lsn, end_lsn = max(self.list_extents(), key=lambda row: row[0].total_length)
        return record, start_lsn, round_up(end_lsn, PAGE_BYTES) - PAGE_BYTES

    @contextmanager
    def overwrite_bytes(self, lsn: int, data: bytes) -> Iterator[None]:
        path, offset = self.wal.locate_byte(lsn)
        original = self.wal.read_bytes(lsn, len(data))
        with path.open("r+b", buffering=0) as file:
            os.pwrite(file.fileno(), data, offset)
            try:
                yield
            finally:
                os.pwrite(file.fileno(), original, offset)

    def test_accepts_each_record_that_crosses_a_page_boundary(self) -> None:
        page_offsets = set()
        for record, start_lsn, end_lsn in self.list_extents():
            boundaries = range(round_up(record.lsn, PAGE_BYTES), end_lsn, PAGE_BYTES)
            for boundary in {*boundaries[:2], *boundaries[-1:]}:
                self.assertTrue(self.wal.is_partial_record(start_lsn, boundary), record)
                page_offsets.add(record.lsn % PAGE_BYTES)
        # After a segment switch, and with each split of the record's header.
        self.assertLessEqual({40, *range(PAGE_BYTES - 48, PAGE_BYTES, 8)}, page_offsets)

    def test_confirms_the_length_of_each_record_and_no_other(self) -> None:
        for record, _, end_lsn in self.list_extents():
            if end_lsn <= round_up(record.lsn, PAGE_BYTES):
                data = self.wal.read_bytes(record.lsn, record.total_length)
                self.assertTrue(is_length_confirmed(data, record.total_length), record)
                self.assertFalse(is_length_confirmed(data, record.total_length - 1), record)

    def test_confirms_cut_headers_only_if_no_commit_fits_after_a_possible_end(self) -> None:
        # Blocks without data, after each of which the record could end.
        blocks = [struct.pack("=BBH16x", block_id, 0, 0) for block_id in range(3)]
        self.assertTrue(is_length_confirmed(bytes(24) + b"".join(blocks[:2]), 1000))
        self.assertFalse(is_length_confirmed(bytes(24) + b"".join(blocks), 1000))

    def test_refuses_each_complete_record(self) -> None:
        for record, start_lsn, end_lsn in self.list_extents():
            boundary = round_up(end_lsn, PAGE_BYTES)
            self.assertFalse(self.wal.is_partial_record(start_lsn, boundary), record)

    def test_refuses_an_end_within_a_page(self) -> None:
        _, start_lsn, end_lsn = self.find_largest_record()
        self.assertFalse(self.wal.is_partial_record(start_lsn, end_lsn - 8))

    def test_refuses_a_damaged_length_in_the_last_page(self) -> None:
        cases = self.list_records_before_commit()
        self.assertGreater(len(cases), 5000)
        for record, start_lsn, end_lsn in cases:
            for length in (0, end_lsn - record.lsn + 1, record.total_length | 1 << 20):
                with self.overwrite_bytes(record.lsn, struct.pack("=I", length)):
                    self.assertFalse(self.wal.is_partial_record(start_lsn, end_lsn), record)

    def test_refuses_a_well_formed_record_from_a_recycled_segment(self) -> None:
        stale_record, _, _ = self.find_largest_record()
        record, start_lsn, end_lsn = self.list_records_before_commit()[-1]
        with self.overwrite_bytes(
                record.lsn, self.wal.read_bytes(stale_record.lsn, end_lsn - record.lsn)):
            self.assertFalse(self.wal.is_partial_record(start_lsn, end_lsn))

    def test_refuses_a_continuation_page_with_a_damaged_header(self) -> None:
        _, start_lsn, end_lsn = self.find_largest_record()
        for page_lsn in (start_lsn + PAGE_BYTES, start_lsn + SEGMENT_BYTES, end_lsn - PAGE_BYTES):
            # xlp_info, xlp_pageaddr and xlp_rem_len.
            for lsn in (page_lsn + 2, page_lsn + 8, page_lsn + 16):
                with self.overwrite_bytes(lsn, bytes([self.wal.read_bytes(lsn, 1)[0] ^ 1])):
                    self.assertFalse(self.wal.is_partial_record(start_lsn, end_lsn), lsn)
        self.assertTrue(self.wal.is_partial_record(start_lsn, end_lsn))

    @contextmanager
    def truncate_wal(self, end_lsn: int) -> Iterator[None]:
        """Replaces the WAL from end_lsn with that of earlier segments, as recycling leaves it."""
        with ExitStack() as stack:
            lsn = end_lsn
            while lsn < end_lsn + 3 * SEGMENT_BYTES and self.wal.locate_byte(lsn)[0].exists():
                byte_count = SEGMENT_BYTES - lsn % SEGMENT_BYTES
                stale_data = self.wal.read_bytes(lsn - SEGMENT_BYTES, byte_count)
                stack.enter_context(self.overwrite_bytes(lsn, stale_data))
                lsn += byte_count
            yield

    def test_finds_no_record_after_the_end_of_the_wal(self) -> None:
        _, switch_end_lsn, _ = self.find_largest_record()
        extents = self.list_extents()
        for lsn in (switch_end_lsn, *(end_lsn for _, _, end_lsn in extents[-5000::100])):
            with self.truncate_wal(lsn):
                self.assertFalse(self.wal.has_records_after(lsn), lsn)

    def test_is_not_replayed_if_the_flushed_end_was_erased(self) -> None:
        _, start_lsn, end_lsn = self.list_extents()[-100]
        with self.truncate_wal(start_lsn):
            self.assertTrue(self.wal.is_replayed(start_lsn, start_lsn))
            self.assertFalse(self.wal.is_replayed(start_lsn, end_lsn))

    def test_is_replayed_if_the_flushed_end_is_within_a_partial_record(self) -> None:
        _, start_lsn, end_lsn = self.find_largest_record()
        with self.truncate_wal(end_lsn):
            self.assertTrue(self.wal.is_replayed(start_lsn, end_lsn))
            self.assertFalse(self.wal.is_replayed(start_lsn, end_lsn + 8))

    def test_finds_no_record_after_a_partial_one(self) -> None:
        _, start_lsn, end_lsn = self.find_largest_record()
        with self.truncate_wal(end_lsn):
            self.assertFalse(self.wal.has_records_after(start_lsn))

    def test_finds_a_commit_after_a_damaged_record_in_the_last_page(self) -> None:
        for record, start_lsn, end_lsn in self.list_records_before_commit()[-5000::100]:
            # xl_tot_len, xl_crc, and the whole header if a record follows.
            header_ranges = [(0, 4), (20, 4)] + [(0, 24)] * (end_lsn - record.lsn > 200)
            with self.truncate_wal(end_lsn):
                for offset, byte_count in header_ranges:
                    with self.overwrite_bytes(record.lsn + offset, b"\xff" * byte_count):
                        self.assertTrue(self.wal.has_records_after(start_lsn), record)

    def test_finds_records_after_zeroed_pages(self) -> None:
        _, start_lsn, _ = self.list_extents()[-5000]
        with self.overwrite_bytes(start_lsn, bytes(-start_lsn % PAGE_BYTES + 3 * PAGE_BYTES)):
            self.assertTrue(self.wal.has_records_after(start_lsn))

    def test_raises_for_a_missing_segment(self) -> None:
        _, start_lsn, end_lsn = self.find_largest_record()
        other_timeline = WalReader(self.wal.directory, 2, SEGMENT_BYTES)
        self.assertRaises(OSError, other_timeline.is_partial_record, start_lsn, end_lsn)
