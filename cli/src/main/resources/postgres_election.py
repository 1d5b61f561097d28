"""Changes how Patroni's members compete for the leader lock."""

from typing import Any

from patroni.api import RestApiHandler
from patroni.ha import Ha
from patroni.request import PatroniRequest
from postgres_shard import Shard

ELECTION_REQUEST_SECONDS = 0.5


def patch_election(shard: Shard) -> None:
    get_status = RestApiHandler.get_postgresql_status
    send_request = PatroniRequest.request
    fetch_statuses = Ha.fetch_nodes_statuses

    def get_extended_status(*arguments: Any) -> dict[str, Any]:
        return {**get_status(*arguments), "discarded_position": shard.read_discarded_position()}

    def send_request_with_timeout(*arguments: Any, **options: Any) -> Any:
        """The original 2 s would be added to every failover from a silent primary."""
        options["timeout"] = ELECTION_REQUEST_SECONDS * shard.timeout_factor
        return send_request(*arguments, **options)

    def fetch_current_statuses(election: Any, members: Any) -> list[Any]:
        """Patroni compares LSNs alone, so a diverged former primary could block all others."""
        own_timeline = election.state_handler.get_replica_timeline() or 0
        return [status for status in fetch_statuses(election, members)
                if not status.in_recovery or status.timeline >= own_timeline]

    RestApiHandler.get_postgresql_status = get_extended_status
    PatroniRequest.request = send_request_with_timeout
    Ha.fetch_nodes_statuses = fetch_current_statuses
