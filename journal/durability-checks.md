# Durability of servers that others configure

## Problem

With `synchronous_commit = off` on the server, an edit that was reported as saved and live was gone after a crash. Nothing checked
the other settings of an external PostgreSQL, or a topic that already existed.

## PostgreSQL

| Setting | Choice | Why |
| --- | --- | --- |
| `synchronous_commit` | Each session sets `on`, or keeps `remote_apply` | A startup option would lower `remote_apply`. Always using `remote_apply` would make commits wait for a foreign standby's readers, 30 s by default |
| `fsync`, `full_page_writes`, `synchronous_standby_names` | Each probe checks them, and the shard is refused | A session cannot set them, and a check at start would miss a reload. Up to one probe interval of commits can still pass after one |

The opt-out is a setting of the database, not a flag, so that all nodes agree and it applies to one shard.

## Kafka

Refusing a wrong topic would stop a deployment at its next restart, so nodes correct it, and refuse only if Kafka does. `min.insync.replicas`
rises only after the added replicas are in sync, because it would otherwise stop the running producers.

Topic creation counted the controllers to see whether all brokers had registered. That is wrong with dedicated controllers, and its
request for fenced brokers failed forever on 3.9. It now uses the bootstrap list and `offsets.topic.replication.factor`, which
a small cluster must lower for any consumer group to work. Creation and a second start were run once against a 3.9.1 broker; the tests use only 4.4.
