# The DNS responder

**Problem.** No edge key depends on another name, so wildcards, zone cuts, DNAME and empty
non-terminals are resolved per query. The target is 100,000 queries/s on 4 cores: 40 µs of CPU per
query, including the kernel.

## Decisions

- **Own query decoder and response encoder.** dnsjava's `Message` would parse stored wire-format
  RDATA into objects only to write the same bytes again. That alternative was not built or timed.
  The tests decode every response with dnsjava, so the encoder has an independent check.
- **Case-sensitive name compression.** With case-insensitive pointers, a mixed-case query changes
  the case of names in RDATA. The cost is one uncompressed name in some responses to such queries.
- **Wildcard get before encloser seek.** A stored `*.parent` proves that `parent` exists, so the
  usual wildcard answer needs one seek, for the query name. A test fixes the read counts.
- **A seek that reaches its tombstone limit is SERVFAIL.** Either guess (NXDOMAIN or NODATA) can be
  wrong, and resolvers cache it; after SERVFAIL they try another server. See also dns-tombstones.md.
- **A chain stops at a hosted child zone.** The parent has no keys for the child's names, so
  following the chain would give NXDOMAIN for a name that exists.
- **No response cache.** It would need invalidation on every applied batch, and the measured rate
  does not call for it.

## Measurements

dnsperf over loopback, `-c 32 -T 4 -q 500 -l 8`; the server pinned to 4 of 32 shared AMD EPYC
cores; 10,000 zones of 10 names; 90% answers and 10% NXDOMAIN. One run each, after a warm-up.

| Store | Offered load | Queries/s | Mean latency | Lost |
| --- | --- | --- | --- | --- |
| In-memory maps | unlimited | 264,000 | 1.8 ms | 0 |
| In-memory maps | 100,000/s | 100,000 | 0.21 ms | 0 |

At saturation a query took 5.8 µs of user time and 8.5 µs of kernel time.

## What failed

The first TCP handler resumed reading whenever its request queue became empty. After a client's
half-close, Netty's epoll transport fails that call (`epoll_ctl` returns ENOENT), and the connection
closed with replies outstanding. The test of 2,000 pipelined requests found it.

## Replies on a wildcard address

The route to the client chooses the source of a wildcard socket's reply, and the example configuration
listens on `0.0.0.0`. A warning in the docs was no fix. The server now also binds each address that the host
has at start-up. Choosing the source for each datagram would cover addresses that are added later, and was
built later (dns-udp-socket.md).
