#!/usr/bin/env python3
"""Times an incoming AXFR, outgoing AXFRs and setting flips of one large zone on a local cluster.

Usage: scripts/bench-transfers.py CLUSTER_DIRECTORY RECORD_COUNT

The primary is this process. It generates A records with random names in no order, and holds
29 bytes for each in memory.
"""

import base64
import hmac
import json
import os
import socket
import socketserver
import struct
import sys
import threading
import time
import urllib.request
import uuid
from pathlib import Path

TYPE_A, TYPE_NS, TYPE_SOA, TYPE_TSIG, TYPE_AXFR = 1, 2, 6, 250, 252
CLASS_IN, CLASS_ANY = 1, 255
HEADER_BYTES = 12
LABEL_BYTES = 12
RECORDS_PER_MESSAGE = 2000
TRANSFER_COUNT = 3
TIMEOUT_SECONDS = 600
APEX_POINTER = b"\xc0\x0c"
LABEL_ALPHABET = b"abcdefghijklmnopqrstuvwxyz234567" * 8


def encode_name(name):
    labels = name.rstrip(".").encode().split(b".")
    return b"".join(bytes([len(label)]) + label for label in labels) + b"\0"


def encode_record(owner, record_type, rdata, record_class=CLASS_IN, ttl=300):
    return owner + struct.pack("!HHIH", record_type, record_class, ttl, len(rdata)) + rdata


def encode_query(name, query_type, additional_count=0):
    header = struct.pack("!6H", 1, 0, 1, 0, 0, additional_count)
    return header + encode_name(name) + struct.pack("!HH", query_type, CLASS_IN)


def encode_signed_query(name, query_type, key):
    """Adds a TSIG record (RFC 8945) to a query."""
    key_name, algorithm = encode_name(key["name"]), encode_name("hmac-sha256")
    timers = struct.pack("!HIH", 0, int(time.time()), 300)
    variables = key_name + struct.pack("!HI", CLASS_ANY, 0) + algorithm + timers + bytes(4)
    signed_bytes = encode_query(name, query_type) + variables
    mac = hmac.digest(base64.b64decode(key["secret"]), signed_bytes, "sha256")
    rdata = algorithm + timers + struct.pack("!H", len(mac)) + mac + struct.pack("!3H", 1, 0, 0)
    signature = encode_record(key_name, TYPE_TSIG, rdata, CLASS_ANY, 0)
    return encode_query(name, query_type, 1) + signature


def read_message(stream):
    return stream.read(struct.unpack("!H", stream.read(2))[0])


def write_message(connection, message):
    connection.sendall(struct.pack("!H", len(message)) + message)


def get_answer_count(message):
    return struct.unpack_from("!H", message, 6)[0]


def parse_address(address):
    host, port = address.rsplit(":", 1)
    return host, int(port)


def generate_sections(record_count):
    """Yields the record count and the bytes of each message's answer section."""
    owner = bytes([LABEL_BYTES]) + bytes(LABEL_BYTES) + APEX_POINTER
    record = encode_record(owner, TYPE_A, bytes([10, 0, 0, 0]))
    for start_index in range(0, record_count, RECORDS_PER_MESSAGE):
        count = min(RECORDS_PER_MESSAGE, record_count - start_index)
        section = bytearray(record * count)
        for offset in range(1, 1 + LABEL_BYTES):
            section[offset::len(record)] = os.urandom(count).translate(LABEL_ALPHABET)
        for offset in range(len(record) - 3, len(record)):
            section[offset::len(record)] = os.urandom(count)
        yield count, section


def start_primary(domain, sections):
    """Serves SOA queries and transfers over TCP, and returns the port."""
    server_name = encode_name("ns.invalid")
    soa_rdata = 2 * server_name + struct.pack("!5I", 1, 7200, 3600, 1209600, 300)
    soa = (1, encode_record(APEX_POINTER, TYPE_SOA, soa_rdata))
    nameserver = (1, encode_record(APEX_POINTER, TYPE_NS, server_name))

    class TransferHandler(socketserver.StreamRequestHandler):
        def handle(self):
            while self.rfile.peek(1):
                query = read_message(self.rfile)
                question = query[HEADER_BYTES:HEADER_BYTES + len(encode_name(domain)) + 4]
                is_soa_query = struct.unpack("!HH", question[-4:])[0] == TYPE_SOA
                for count, section in [soa] if is_soa_query else [soa, nameserver, *sections, soa]:
                    header = query[:2] + struct.pack("!5H", 0x8400, 1, count, 0, 0)
                    write_message(self.connection, header + question + section)

    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), TransferHandler)
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_address[1]


def send_request(cluster, method, path, body=None):
    request = urllib.request.Request(
        cluster["api_urls"][0] + "/v1" + path,
        None if body is None else json.dumps(body).encode(),
        {"Authorization": "Bearer " + cluster["operator_token"]},
        method=method,
    )
    with urllib.request.urlopen(request, timeout=TIMEOUT_SECONDS) as response:
        return json.load(response)


def list_addresses(cluster, field):
    return [parse_address(node[field]) for node in cluster["nodes"] if field in node]


def wait_until_served(cluster, name):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    for address in list_addresses(cluster, "dns_address"):
        with socket.create_connection(address, TIMEOUT_SECONDS) as connection:
            stream = connection.makefile("rb")
            write_message(connection, encode_query(name, TYPE_A))
            while get_answer_count(read_message(stream)) == 0:
                if time.monotonic() > deadline:
                    raise TimeoutError(f"{address} does not serve {name} after {TIMEOUT_SECONDS} s")
                time.sleep(0.1)
                write_message(connection, encode_query(name, TYPE_A))


def time_outgoing_transfer(cluster, domain, key, expected_count):
    """Counts the records, without decoding them or checking signatures."""
    address = list_addresses(cluster, "dns_update_address")[0]
    with socket.create_connection(address, TIMEOUT_SECONDS) as connection:
        stream = connection.makefile("rb", 1 << 20)
        start_time = time.monotonic()
        write_message(connection, encode_signed_query(domain, TYPE_AXFR, key))
        received_count, first_message_seconds = 0, None
        while received_count < expected_count:
            message = read_message(stream)
            if message[3] & 15:
                raise RuntimeError(f"AXFR: rcode={message[3] & 15} after {received_count} records")
            received_count += get_answer_count(message)
            first_message_seconds = first_message_seconds or time.monotonic() - start_time
        seconds = time.monotonic() - start_time
    if received_count != expected_count:
        raise RuntimeError(f"AXFR: received {received_count} records, expected {expected_count}")
    print(
        f"outgoing: first_message_ms={1000 * first_message_seconds:.0f} total_s={seconds:.1f}"
        f" records_per_s={received_count / seconds:.0f}"
    )


def time_setting_flip(cluster, zone_path, settings):
    start_time = time.monotonic()
    version = send_request(cluster, "PATCH", zone_path, {"settings": settings})["version"]
    change = send_request(cluster, "GET", f"{zone_path}/changes/{version}?wait_ms=300000")
    elapsed_ms = 1000 * (time.monotonic() - start_time)
    # The build history can lag behind the change.
    time.sleep(1)
    build = send_request(cluster, "GET", zone_path + "/builds")["builds"][0]
    print(
        f"flip {json.dumps(settings)}: {change['status']} after_ms={elapsed_ms:.0f}"
        f" version={version}/{build['to_version']}"
        f" keys_written={build['keys_written']} rows_read={build['rows_read']}"
    )


def main():
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    cluster = json.loads(Path(sys.argv[1], "cluster.json").read_text())
    record_count = int(sys.argv[2])
    account = "transfers-" + uuid.uuid4().hex[:8]
    domain = account + ".test"
    sections = list(generate_sections(record_count))
    primaries = [{"address": f"127.0.0.1:{start_primary(domain, sections)}"}]

    start_time = time.monotonic()
    zone = {"name": domain, "account": account, "status": "active", "primaries": primaries}
    zone_path = f"/zones/{send_request(cluster, 'POST', '/zones', zone)['id']}"
    wait_until_served(cluster, f"{sections[-1][1][1:1 + LABEL_BYTES].decode()}.{domain}")
    print(f"incoming: visible_s={time.monotonic() - start_time:.1f}")

    key = send_request(cluster, "POST", f"/accounts/{account}/tsig-keys", {"transfer_only": True})
    for _ in range(TRANSFER_COUNT):
        # The transfer adds one NS record, and the SOA record at both ends.
        time_outgoing_transfer(cluster, domain, key, record_count + 3)

    send_request(cluster, "PATCH", zone_path, {"primaries": []})
    for settings in [{"min_ttl": 60}, {"dnssec": True}, {"min_ttl": 0}, {"soa_minimum": 60}]:
        time_setting_flip(cluster, zone_path, settings)


if __name__ == "__main__":
    main()
