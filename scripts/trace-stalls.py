#!/usr/bin/env python3
"""Usage: trace-stalls.py CLUSTER_DIRECTORY COMMAND...

Runs COMMAND beside a local cluster and reports each stall of the database's writes: what the
processes of each PostgreSQL server waited for, the replication lag, and the state of the disk.
With TIMELINE_FILE set, it also writes one line for each half second to that file.
"""
import collections
import json
import os
import re
import subprocess
import sys
import threading
import time

SAMPLE_SECONDS = 0.05
TIMELINE_SECONDS = 0.5
MIN_STALL_SECONDS = 0.1
MAX_REPORTED_STALLS = int(os.environ.get("MAX_REPORTED_STALLS", 4))
QUERY = """
SELECT extract(epoch FROM clock_timestamp()),
  CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_lsn() END - '0/0',
  (SELECT extract(epoch FROM max(clock_timestamp() - xact_start)) FROM pg_stat_activity
    WHERE application_name = 'sablewire-write'),
  (SELECT concat_ws('/', min(pg_current_wal_lsn() - flush_lsn), min(pg_current_wal_lsn() - replay_lsn))
    FROM pg_stat_replication WHERE NOT pg_is_in_recovery()),
  (SELECT string_agg(DISTINCT concat(pid, ':',
      coalesce(substring(application_name FROM 'sablewire-(.*)'), left(backend_type, 7)), ':',
      coalesce(wait_event, 'cpu')), ',')
    FROM pg_stat_activity WHERE pid <> pg_backend_pid()
      AND coalesce(wait_event_type, '') NOT IN ('Activity', 'Client', 'Timeout'))
\\watch %s
""" % SAMPLE_SECONDS

ServerSample = collections.namedtuple("ServerSample", "time wal_bytes transaction_age lag waits")
HostSample = collections.namedtuple("HostSample", "time written_mb discarded_mb dirty_mb busy_seconds")


def read_text(path):
    try:
        with open(path) as file:
            return file.read()
    except OSError:
        return ""


def describe_wait(text):
    """Adds the kernel function in which an uninterruptible process sleeps."""
    pid, _, wait = text.partition(":")
    is_blocked = read_text(f"/proc/{pid}/stat").rpartition(") ")[2].startswith("D")
    return wait + "@" + read_text(f"/proc/{pid}/wchan")[:18] if is_blocked else wait


def sample_server(client, samples):
    for line in client.stdout:
        fields = line.strip().split("|")
        if len(fields) == 5:
            waits = {describe_wait(wait) for wait in fields[4].split(",") if wait}
            samples.append(ServerSample(float(fields[0]), int(fields[1] or 0), float(fields[2] or 0), fields[3], waits))


def sample_host(samples):
    while True:
        disks = [line.split() for line in read_text("/proc/diskstats").splitlines()]
        disks = [disk for disk in disks if re.fullmatch(r"[vs]d[a-z]|nvme\dn\d", disk[2])]
        dirty_kb = re.search(r"Dirty: +(\d+)", read_text("/proc/meminfo"))[1]
        ticks = [int(count) for count in read_text("/proc/stat").split(None, 9)[1:9]]
        samples.append(HostSample(time.time(), sum(int(disk[9]) for disk in disks) >> 11,
                                  sum(int(disk[16]) for disk in disks) >> 11, int(dirty_kb) >> 10,
                                  (sum(ticks) - ticks[3] - ticks[4]) / os.sysconf("SC_CLK_TCK")))
        time.sleep(SAMPLE_SECONDS)


def probe_flushes(directory, samples):
    descriptor = os.open(directory + "/flush-probe", os.O_WRONLY | os.O_CREAT)
    while True:
        start = time.time()
        os.pwrite(descriptor, bytes(512), 0)
        os.fdatasync(descriptor)
        samples.append((start, time.time() - start))
        time.sleep(0.02)


def read_written_gb(nodes):
    """Returns the bytes that the live processes of each role have sent to the disk."""
    totals = collections.Counter()
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            location = os.readlink(f"/proc/{pid}/cwd") + "/"
        except OSError:
            continue
        written = re.search(r"^write_bytes: (\d+)", read_text(f"/proc/{pid}/io"), re.M)
        for node in nodes:
            if written and (int(pid) == node["pid"] or location.startswith(node["data_directory"] + "/")):
                totals[node["role"]] += int(written[1]) / 1e9
    return totals


def find_stalls(primary_samples):
    """Returns [start, end] of each period in which a write transaction was open for too long."""
    stalls = []
    for sample in primary_samples:
        if sample.transaction_age > MIN_STALL_SECONDS:
            start = sample.time - sample.transaction_age
            if stalls and start <= stalls[-1][1] + 2 * SAMPLE_SECONDS:
                stalls[-1][1] = sample.time
            else:
                stalls.append([start, sample.time])
    return stalls


def format_waits(samples, limit):
    counts = collections.Counter(wait for sample in samples for wait in sample.waits)
    return " ".join(f"{wait}={100 * count // len(samples)}" for wait, count in counts.most_common(limit))


def report_stalls(start_time, servers, host, flushes):
    servers.sort(key=lambda samples: -sum(sample.transaction_age for sample in samples))
    stalls = find_stalls(servers[0])
    durations = sorted(duration for _, duration in flushes)
    print(f"stalls={len(stalls)} stalled_s={sum(end - start for start, end in stalls):.1f}",
          f"flush_p99_ms={1000 * durations[len(durations) * 99 // 100]:.0f} flush_max_ms={1000 * durations[-1]:.0f}",
          f"wal_mb={(servers[0][-1].wal_bytes - servers[0][0].wal_bytes) >> 20}")
    for start, end in sorted(stalls, key=lambda stall: stall[0] - stall[1])[:MAX_REPORTED_STALLS]:
        during = [[sample for sample in samples if start <= sample.time <= end] for samples in servers]
        disk = [sample for sample in host if start - 0.1 <= sample.time <= end + 0.1] or host[:1]
        flush = max((length for time_, length in flushes if start - length <= time_ <= end), default=0)
        lag = "/".join(str(int(size) >> 20) for size in during[0][len(during[0]) // 2].lag.split("/") if size)
        print(f"t={start - start_time:.0f} {end - start:.2f}s flush={1000 * flush:.0f}ms",
              f"disk={disk[-1].written_mb - disk[0].written_mb}MB discard={disk[-1].discarded_mb - disk[0].discarded_mb}",
              f"dirty={disk[0].dirty_mb}>{disk[-1].dirty_mb} wal={(during[0][-1].wal_bytes - during[0][0].wal_bytes) >> 20}",
              f"lag={lag}")
        print(" P", format_waits(during[0], 4), "\n S", format_waits(sum(during[1:], []), 3))


def sample_written_bytes(nodes, samples):
    while True:
        samples.append((time.time(), read_written_gb(nodes)))
        time.sleep(TIMELINE_SECONDS)


def write_timeline(path, servers, host, flushes, written):
    with open(path, "w") as file:
        for (start, before), (end, after) in zip(written, written[1:]):
            during = [[sample for sample in samples if start <= sample.time <= end] for samples in servers]
            disk = [sample for sample in host if start - SAMPLE_SECONDS <= sample.time <= end]
            if len(disk) < 2 or not during[0]:
                continue
            flush = max((length for time_, length in flushes if start <= time_ <= end), default=0)
            print(f"{start:.1f} txn={1000 * max(sample.transaction_age for sample in during[0]):.0f}",
                  f"flush={1000 * flush:.0f}",
                  f"cores={(disk[-1].busy_seconds - disk[0].busy_seconds) / (disk[-1].time - disk[0].time):.0f}",
                  f"disk={disk[-1].written_mb - disk[0].written_mb} discard={disk[-1].discarded_mb - disk[0].discarded_mb}",
                  f"dirty={disk[-1].dirty_mb} wal={(during[0][-1].wal_bytes - during[0][0].wal_bytes) >> 20}",
                  *(f"{role}={1000 * size:.0f}" for role, size in (after - before).items() if size > 0.005),
                  "P", format_waits(during[0], 3), "S", format_waits(sum(during[1:], []), 3), file=file)


def main():
    directory = sys.argv[1]
    cluster = json.loads(read_text(directory + "/cluster.json"))
    databases = [node for node in cluster["nodes"] if node["role"] == "database"]
    prefix = cluster["database_urls"][0].partition("@")[0]
    clients = [subprocess.Popen(["psql", "-XAtq", f"{prefix}@{node['address']}/sablewire"], text=True,
                                stdin=subprocess.PIPE, stdout=subprocess.PIPE) for node in databases]
    servers, host, flushes = [[] for _ in clients], [], []
    tasks = [(sample_host, (host,)), (probe_flushes, (directory, flushes))]
    timeline_path, written = os.environ.get("TIMELINE_FILE"), []
    if timeline_path:
        tasks.append((sample_written_bytes, (cluster["nodes"], written)))
    for client, samples in zip(clients, servers):
        client.stdin.write(QUERY)
        client.stdin.flush()
        tasks.append((sample_server, (client, samples)))
    for function, arguments in tasks:
        threading.Thread(target=function, args=arguments, daemon=True).start()
    start_time = time.time()
    exit_code = subprocess.call(sys.argv[2:])
    for client in clients:
        client.kill()
    print("written_gb", *(f"{role}={size:.1f}" for role, size in read_written_gb(cluster["nodes"]).items()))
    report_stalls(start_time, servers, host, flushes)
    if timeline_path:
        write_timeline(timeline_path, servers, host, flushes, written)
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
