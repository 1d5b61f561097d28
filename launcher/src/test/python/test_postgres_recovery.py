"""Checks from which servers a standby may stream."""

import unittest
from dataclasses import replace

from postgres_recovery import can_stream
from test_postgres_promotion import RESTARTED

UNREPLAYED = replace(RESTARTED, replayed_lsn=8000)
BEHIND = replace(RESTARTED, position=(2, 4000), replayed_lsn=4000)


class StreamingTest(unittest.TestCase):
    def test_streams_from_a_primary_in_any_state(self) -> None:
        self.assertTrue(can_stream(None, replace(BEHIND, is_standby=False)))

    def test_streams_from_a_candidate_that_is_ahead_or_has_replayed_the_same_wal(self) -> None:
        self.assertTrue(can_stream(BEHIND, UNREPLAYED))
        self.assertTrue(can_stream(RESTARTED, RESTARTED))

    def test_keeps_wal_that_a_candidate_lacks_or_has_not_replayed(self) -> None:
        self.assertFalse(can_stream(RESTARTED, BEHIND))
        self.assertFalse(can_stream(RESTARTED, UNREPLAYED))

    def test_keeps_wal_while_either_position_is_unknown(self) -> None:
        self.assertFalse(can_stream(None, RESTARTED))
        self.assertFalse(can_stream(BEHIND, None))
        self.assertFalse(can_stream(replace(BEHIND, covers_all_wal=False), RESTARTED))
