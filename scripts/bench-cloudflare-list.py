#!/usr/bin/env python3
"""Times pages of the Cloudflare record list on a local cluster.

Usage: scripts/bench-cloudflare-list.py CLUSTER_DIRECTORY [RECORD_COUNT...]
"""

import http.client
import json
import statistics
import sys
import threading
import time
import urllib.parse
import uuid
from pathlib import Path

PAGE_SIZE = 100
SAMPLE_COUNT = 100
WRITE_INTERVAL_SECONDS = 0.015


class Client:
    def __init__(self, cluster):
        address = urllib.parse.urlsplit(cluster["api_urls"][0]).netloc
        self.connection = http.client.HTTPConnection(address, timeout=300)
        self.headers = {"Authorization": "Bearer " + cluster["operator_token"]}

    def send_request(self, method, path, body=None):
        text = json.dumps(body) if isinstance(body, dict) else body
        self.connection.request(method, path, text, self.headers)
        response = self.connection.getresponse()
        content = response.read()
        if response.status >= 300:
            raise RuntimeError(f"{method} {path}: status={response.status} body={content}")
        return content


def measure_pages(client, path, label, query, pages):
    latencies_ms = []
    for page in pages:
        start = time.monotonic()
        client.send_request("GET", f"{path}?per_page={PAGE_SIZE}&page={page}&{query}")
        latencies_ms.append(1000 * (time.monotonic() - start))
    first, *later = latencies_ms
    print(f"| {label} | {first:.0f} | {statistics.median(later):.0f} | {max(later):.0f} |", flush=True)


def write_records(client, path, record_count, is_stopped):
    write_count = 0
    while not is_stopped.wait(WRITE_INTERVAL_SECONDS):
        write_count += 1
        name = f"h{write_count * 7919 % record_count}x{write_count}"
        client.send_request("POST", path, {"type": "A", "name": name, "content": "192.0.2.2"})


def measure_zone(cluster, record_count):
    client = Client(cluster)
    zone = {"name": f"{uuid.uuid4()}.test", "account": "bench"}
    zone_id = int(json.loads(client.send_request("POST", "/v1/zones", zone))["id"])
    zone_file = f"$TTL 300\n$GENERATE 1-{record_count - 1} h$ A 192.0.2.1\none TXT x\n"
    client.send_request("PUT", f"/v1/zones/{zone_id}/zonefile", zone_file)
    path = f"/client/v4/zones/{zone_id:032x}/dns_records"
    spread_pages = [1 + index * record_count // PAGE_SIZE // SAMPLE_COUNT for index in range(SAMPLE_COUNT)]
    first_pages = range(1, SAMPLE_COUNT + 1)

    print(f"\n| {record_count} records | First page, ms | Later: median | Later: maximum |\n| --- | --- | --- | --- |")
    measure_pages(client, path, "No filter, assigning ids", "", spread_pages)
    measure_pages(client, path, "type=TXT", "type=TXT", [1] * SAMPLE_COUNT)
    measure_pages(client, path, "comment.absent", "comment.absent", spread_pages)
    measure_pages(client, path, "order=name", "order=name", first_pages)
    is_stopped = threading.Event()
    writer = threading.Thread(target=write_records, args=(Client(cluster), path, record_count, is_stopped))
    writer.start()
    try:
        measure_pages(client, path, "No filter, beside writes", "", spread_pages)
        measure_pages(client, path, "order=name, beside writes", "order=name", first_pages)
    finally:
        is_stopped.set()
        writer.join()
    client.send_request("DELETE", f"/v1/zones/{zone_id}")


def main():
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    cluster = json.loads(Path(sys.argv[1], "cluster.json").read_text())
    for record_count in sys.argv[2:] or [10_000, 1_000_000]:
        measure_zone(cluster, int(record_count))


if __name__ == "__main__":
    main()
