# Review of sites and of slow disks on most brokers

## Finds

| Find | Evidence | Change |
| --- | --- | --- |
| `DegradedBrokerTest` had come to allow an isolation below 3 s, and watched for 5 s | Its history | It allows none for 60 s again. The probes are now blocked together, because a broker that is slow alone should leave |
| When all disks become slow at once, a broker can isolate itself after 0.7 s, and learn of the others only after 0.85 s | From the code. **Not reproduced:** 14 simultaneous faults caused no isolation, with or without the change, at load averages of 38 to 100 | It polls again before it isolates itself. Fast brokers reply too, so that this takes one round trip, or 200 ms if one is silent |
| With half of the brokers in the lost site, as with 2, 1 and 1, the other sites' API nodes would refuse clients, reads included, until the shard had a new primary | From the code; not staged, and no test covers it | A node that reaches some broker counts as cut off only if it reaches a minority of every shard |
| The need for UDP was missing from the changelog's upgrade steps | | Moved there |

## Without a find

| Subject | Method | Result |
| --- | --- | --- |
| Datagrams | Code | Anyone may ask, and the reply is no larger than the request. A reply is never answered. It counts only with the poll's random nonce of 64 bits, so forging takes sight of the requests, and can only lengthen timeouts |
| Blocked UDP | Code, and a unit test with a silent socket | Brokers count as fast, so the timeouts stay short |
| Topics on the first three of six brokers | Code, `ReplicaRacksTest` | Creation waits for three racks, so no site gets two copies. The later brokers stay without those topics |
| Host lists without sites, with one and two shards | `deploy generate`, against a build without sites | The same `layout.json`. Adding `site=` to them is accepted |
| Two sites; a fourth database node; two shards; CRLF and capitals | `deploy generate` | The first two are refused, with the shard named. The others are accepted |
| One broker or shard down, load, `--small` | Code | No refusal as cut off: that takes connection timeouts to half of the brokers |
| A write after the client's timeout | `ApiClientTest`, HTTP/1.1 | Repeated only with an idempotency key. The HTTP/2 connection with a full socket still has no test |
