"""Checks the files of a crashed PostgreSQL before and after the end of its WAL is erased."""

import os
import re
import subprocess
import tempfile
import unittest
from pathlib import Path

from postgres_pages import CrashState, read_crash_state
from postgres_wal import WalReader, parse_lsn
from single_user_database import SingleUserDatabase

CRASH_STATEMENT = "COPY (SELECT) TO PROGRAM 'kill -KILL $PPID'\n"


class PageCheckTest(unittest.TestCase):
    def setUp(self) -> None:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.database = SingleUserDatabase(directory)
        self.database.run_sql("CREATE TABLE items (id int)\nVACUUM FREEZE\n")
        # The state in which a crash during the next checkpoint leaves the control file.
        self.control = {
            **self.database.read_control_data(), "Database cluster state": "in production"}
        self.wal = WalReader(directory / "pg_wal", 1, int(self.control["Bytes per WAL segment"]))
        self.waldump = self.database.bin_directory / "pg_waldump"

    def run_until_crash(self, *statements: str) -> None:
        with self.assertRaises(subprocess.CalledProcessError) as caught:
            self.database.run_sql("\n".join([*statements, "CHECKPOINT", CRASH_STATEMENT]))
        self.assertEqual(-9, caught.exception.returncode, caught.exception.stderr)

    def locate_last_record(self, resource_manager: str) -> tuple[Path, int]:
        start_lsn = self.control["Latest checkpoint location"]
        dump = subprocess.run(
            [self.waldump, f"--rmgr={resource_manager}", f"--start={start_lsn}",
             self.wal.locate_byte(parse_lsn(start_lsn))[0], max(self.wal.directory.glob("0*"))],
            capture_output=True, text=True).stdout
        return self.wal.locate_byte(parse_lsn(re.findall(r"lsn: (\S+),", dump)[-1]))

    def erase_wal_from_last(self, resource_manager: str) -> None:
        path, offset = self.locate_last_record(resource_manager)
        os.truncate(path, offset)
        os.truncate(path, self.wal.segment_bytes)

    def check_pages(self) -> CrashState:
        return read_crash_state(self.waldump, self.database.directory, self.control)

    def test_finds_a_row_whose_record_was_erased(self) -> None:
        self.run_until_crash("BEGIN; INSERT INTO items VALUES (1); ROLLBACK")
        self.assertEqual(CrashState.CONSISTENT, self.check_pages())
        self.erase_wal_from_last("Heap")
        self.assertEqual(CrashState.PAGES_AHEAD, self.check_pages())

    def test_finds_a_commit_status_whose_record_was_erased(self) -> None:
        self.run_until_crash(
            "BEGIN; SAVEPOINT first; INSERT INTO items VALUES (1); COMMIT",
            "INSERT INTO items VALUES (2)")
        self.assertEqual(CrashState.CONSISTENT, self.check_pages())
        self.erase_wal_from_last("Transaction")
        self.assertEqual(CrashState.PAGES_AHEAD, self.check_pages())

    def test_finds_rows_only_if_a_removed_segment_had_their_records(self) -> None:
        statements = ("INSERT INTO items VALUES (1)", "SELECT pg_switch_wal()")
        self.run_until_crash(*statements, *statements)
        row_segment, _ = self.locate_last_record("Heap")
        for segment in self.wal.directory.glob("0*"):
            if segment > row_segment:
                segment.unlink()
        self.assertEqual(CrashState.CONSISTENT, self.check_pages())
        row_segment.unlink()
        self.assertEqual(CrashState.PAGES_AHEAD, self.check_pages())

    def test_ignores_preallocated_segments_in_any_directory_order(self) -> None:
        self.run_until_crash("INSERT INTO items VALUES (1)")
        for number in range(100, 200):
            path, _ = self.wal.locate_byte(number * self.wal.segment_bytes)
            path.touch()
            os.truncate(path, self.wal.segment_bytes)
        self.assertEqual(CrashState.CONSISTENT, self.check_pages())

    def test_finds_an_erased_checkpoint_record(self) -> None:
        self.assertEqual(CrashState.CONSISTENT, self.check_pages())
        self.erase_wal_from_last("XLOG")
        self.assertEqual(CrashState.CHECKPOINT_LOST, self.check_pages())

    def test_raises_if_the_wal_cannot_be_dumped(self) -> None:
        self.waldump = Path("/bin/false")
        self.assertRaises(ChildProcessError, self.check_pages)
