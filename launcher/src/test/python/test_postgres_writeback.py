"""Checks which byte ranges the write-back passes to the kernel."""

import os
import tempfile
import unittest
from pathlib import Path
from unittest.mock import patch

from postgres_writeback import STEP_BYTES, run_writeback


class WritebackTest(unittest.TestCase):
    def list_ranges(self, path: str, sizes: list[int | None]) -> list[tuple[int, int]]:
        """Gives the file the next size at each sleep, and returns the offsets and lengths written.

        The first size precedes the start, and None removes the file.
        """
        data_directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        file = data_directory / path
        file.parent.mkdir(parents=True)
        file.touch()
        remaining_sizes = iter(sizes)

        def resize_file(_: float = 0) -> None:
            size = next(remaining_sizes)
            if size is None:
                file.unlink()
            else:
                os.truncate(file, size)

        resize_file()
        with patch("time.sleep", resize_file), patch("os.posix_fadvise") as fadvise:
            self.assertRaises(StopIteration, run_writeback, data_directory)
        return [(call.args[1], call.args[2]) for call in fadvise.call_args_list]

    def test_writes_each_appended_step_once(self) -> None:
        step = STEP_BYTES
        ranges = self.list_ranges("base/16384/1", [2 * step, 3 * step, 4 * step - 1, 5 * step])
        self.assertEqual(ranges, [(2 * step, step), (3 * step, 2 * step)])

    def test_continues_from_the_end_of_a_truncated_file(self) -> None:
        step = STEP_BYTES
        ranges = self.list_ranges("base/16384/1", [5 * step, step, 2 * step])
        self.assertEqual(ranges, [(step, step)])

    def test_tolerates_removal_of_a_growing_file(self) -> None:
        self.assertEqual(self.list_ranges("base/16384/1", [0, STEP_BYTES, None]), [(0, STEP_BYTES)])

    def test_ignores_databases_of_initdb(self) -> None:
        self.assertEqual(self.list_ranges("base/5/1", [0, STEP_BYTES, STEP_BYTES]), [])
