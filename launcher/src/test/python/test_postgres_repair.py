"""Checks when a standby that accepts no connection is copied again."""

import unittest
from unittest.mock import Mock, patch

from postgres_repair import MAX_STARTUP_WAIT_COUNT, StartupMonitor

Progress = tuple[float, str]


def list_segments(start_time: float, segment_count: int) -> list[Progress]:
    return [(start_time, f"{segment:016X}") for segment in range(segment_count)]


class StartupMonitorTest(unittest.TestCase):
    def count_copies(self, samples: list[Progress], has_primary: bool = True) -> int:
        shard = Mock()
        shard.read_peers.return_value = [None, Mock(is_standby=not has_primary)]
        monitor = StartupMonitor(shard)
        with patch("postgres_repair.read_startup_progress", side_effect=samples):
            with patch("postgres_repair.reinitialize") as reinitialize:
                for _ in samples:
                    monitor.check_progress(is_starting=True)
        return reinitialize.call_count

    def test_copies_a_server_that_stays_in_one_segment(self) -> None:
        samples = list_segments(1, 1)
        self.assertEqual(self.count_copies(samples * MAX_STARTUP_WAIT_COUNT), 0)
        self.assertEqual(self.count_copies(samples * (MAX_STARTUP_WAIT_COUNT + 1)), 1)

    def test_copies_a_server_that_alternates_between_segments(self) -> None:
        self.assertEqual(self.count_copies(list_segments(1, 2) * MAX_STARTUP_WAIT_COUNT), 1)

    def test_keeps_a_restarted_server_that_replays_earlier_segments(self) -> None:
        segment_count = 2 * MAX_STARTUP_WAIT_COUNT
        samples = list_segments(1, segment_count) + list_segments(2, segment_count)
        self.assertEqual(self.count_copies(samples), 0)

    def test_keeps_a_waiting_server_while_no_primary_runs(self) -> None:
        samples = list_segments(1, 1) * 2 * MAX_STARTUP_WAIT_COUNT
        self.assertEqual(self.count_copies(samples, has_primary=False), 0)
