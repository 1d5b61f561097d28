"""Exercises python3-cloudflare and certbot's Cloudflare plug-in.

Usage: python_clients.py BASE_URL TOKEN ZONE_NAME
"""

import io
import os
import sys
from typing import Any

import CloudFlare
from certbot_dns_cloudflare._internal.dns_cloudflare import _CloudflareClient


def check_library(client: Any, zone_name: str) -> None:
    zone_id = client.zones.post(data={"name": zone_name})["id"]
    (zone,) = client.zones.get(params={"name": zone_name})
    assert (zone["id"], zone["status"]) == (zone_id, "pending"), zone

    records = client.zones.dns_records
    created = records.post(zone_id, data={"name": "www", "type": "A", "content": "192.0.2.1"})
    assert (created["name"], created["ttl"]) == (f"www.{zone_name}", 1), created
    replacement = {"name": "web", "type": "A", "content": "192.0.2.2", "ttl": 60}
    assert records.put(zone_id, created["id"], data=replacement)["id"] == created["id"]
    try:
        records.post(zone_id, data=replacement)
    except CloudFlare.exceptions.CloudFlareAPIError as error:
        assert int(error) == 81058, error
    else:
        raise AssertionError("A duplicate record was accepted")

    zone_file = io.BytesIO(b"@ 1 IN MX 10 mail\r\nweb 60 IN A 192.0.2.2\r\n")
    result = records.import_.post(zone_id, files={"file": zone_file})
    assert result == {"recs_added": 1, "total_records_parsed": 2}, result
    assert f"300\tIN\tMX\t10 mail.{zone_name}.\n" in records.export.get(zone_id)
    assert records.delete(zone_id, created["id"]) == {"id": created["id"]}
    assert [record["type"] for record in records.get(zone_id)] == ["MX"]


def check_certbot(client: Any, token: str, zone_name: str) -> None:
    zone_id = client.zones.get(params={"name": zone_name})[0]["id"]
    host = f"host.{zone_name}"
    challenge = f"_acme-challenge.{host}"
    with_token = _CloudflareClient(api_token=token)
    with_key = _CloudflareClient(email="user@example.com", api_key=token)
    with_token.add_txt_record(host, challenge, "first-Token", 120)
    with_key.add_txt_record(host, challenge, "first-token", 120)
    with_token.del_txt_record(host, challenge, "first-token")
    remaining = client.zones.dns_records.get(zone_id, params={"type": "TXT"})
    assert [record["content"] for record in remaining] == ["first-Token"], remaining


def main() -> None:
    base_url, token, zone_name = sys.argv[1:]
    assert base_url.startswith("http://127.0.0.1:"), base_url
    # Every client, the plug-in's included, reads this variable when it is created.
    os.environ["CLOUDFLARE_API_URL"] = base_url
    client = CloudFlare.CloudFlare(token=token)
    assert client._base.base_url == base_url
    check_library(client, zone_name)
    check_certbot(client, token, zone_name)


if __name__ == "__main__":
    main()
