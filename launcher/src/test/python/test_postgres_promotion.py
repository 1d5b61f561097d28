"""Checks when the promotion check consults the candidate's WAL."""

import unittest
from dataclasses import replace
from unittest.mock import Mock

from postgres_promotion import Peer, are_pages_acceptable, check_promotion, has_replayed_all
from postgres_shard import ServerState

RESTARTED = ServerState(
    is_standby=True, is_caught_up=False, upstreams=frozenset(), streaming_names=frozenset(),
    position=(2, 8192), covers_all_wal=True, received_lsn=0, replayed_lsn=8192,
    is_retrying_replay=True, wal_segment_bytes=1 << 21)
EMPTIED = (0, 0)


def is_replay_complete(own: ServerState, peers: list[Peer], is_damaged: bool) -> bool:
    shard = Mock()
    shard.open_wal.return_value.has_records_after.return_value = is_damaged
    shard.open_wal.return_value.is_partial_record.return_value = not is_damaged
    return has_replayed_all(shard, own, peers)


class PromotionTest(unittest.TestCase):
    def test_refuses_damage_after_a_restart_if_a_peer_was_emptied(self) -> None:
        self.assertFalse(is_replay_complete(RESTARTED, [RESTARTED, EMPTIED], is_damaged=True))
        self.assertTrue(is_replay_complete(RESTARTED, [RESTARTED, EMPTIED], is_damaged=False))

    def test_forces_only_a_node_without_untrusted_pages(self) -> None:
        for is_untrusted in (False, True):
            shard = Mock()
            shard.has_failed_page_scan.return_value = is_untrusted
            self.assertEqual(not is_untrusted, check_promotion(shard))
            shard.config_file.with_name.return_value.unlink.assert_called_once()

    def test_refuses_a_crashed_primary_while_an_unmarked_peer_has_its_position(self) -> None:
        shard = Mock()
        shard.untrusted_marker.exists.return_value = True
        shard.has_failed_page_scan.return_value = False
        marked = replace(RESTARTED, is_untrusted=True)
        behind = replace(RESTARTED, replayed_lsn=8000)
        self.assertFalse(are_pages_acceptable(shard, marked, [behind, RESTARTED]))
        self.assertTrue(are_pages_acceptable(shard, marked, [behind, marked]))
        shard.has_failed_page_scan.return_value = True
        self.assertFalse(are_pages_acceptable(shard, marked, [behind, marked]))

    def test_accepts_a_torn_write_if_all_nodes_are_compared(self) -> None:
        self.assertTrue(is_replay_complete(RESTARTED, [RESTARTED, RESTARTED], is_damaged=True))

    def test_accepts_unreplayed_wal_only_as_a_partial_record_that_no_peer_replayed(self) -> None:
        own = replace(RESTARTED, is_caught_up=True, replayed_lsn=8000)
        self.assertTrue(is_replay_complete(own, [own, None], is_damaged=False))
        self.assertFalse(is_replay_complete(own, [own, None], is_damaged=True))
        self.assertFalse(is_replay_complete(own, [RESTARTED, None], is_damaged=False))
