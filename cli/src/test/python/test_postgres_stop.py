"""Checks for which run of PostgreSQL a final LSN is valid."""

import unittest

from postgres_stop import RunHistory


class RunHistoryTest(unittest.TestCase):
    def test_final_lsn_is_valid_for_the_next_run_only(self) -> None:
        history = RunHistory()
        history.record_start()
        history.record_end(1, 8000)
        final_lsns = []
        for _ in range(3):
            final_lsns.append(history.get_previous_final_lsn())
            history.record_start()
        self.assertEqual([None, 8000, None], final_lsns)

    def test_clean_shutdown_before_the_first_run_may_be_an_old_disk(self) -> None:
        history = RunHistory()
        history.record_end(0, 8000)
        history.record_start()
        self.assertIsNone(history.get_previous_final_lsn())
