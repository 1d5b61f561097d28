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

    def test_accepts_only_the_shutdown_checkpoint_of_a_caught_up_run(self) -> None:
        history = RunHistory()
        for _ in range(3):
            history.record_shutdown_checkpoint((1, 8000))
            history.record_start()
            self.assertIsNone(history.get_previous_final_lsn())
        history.record_catch_up(3, (1, 8500))
        history.record_shutdown_checkpoint((1, 9000))
        history.record_shutdown_checkpoint((1, 8000))
        history.record_start()
        self.assertEqual(9000, history.get_previous_final_lsn())
