# Damage outside a batch's checksum

Found by a test (model-run). Kafka's CRC does not cover a batch's base offset, length or magic byte. A wrong magic byte stalled the builder, and a wrong offset stopped the followers.

| Option | Result |
| --- | --- |
| Match more consumer errors | Kept for other brokers, but a wrong offset raises none, and followers and group coordinators are not our consumers |
| **Check the headers in the broker's `LocalLog.read`** | Chosen: no reader gets the batch, and the broker gives up the partition itself |

The first version accepted an empty read of a compacted topic as a gap. A damaged length in `sablewire.revocations` then kept the API node from becoming ready, which `DamagedBatchTest` showed.

**Cost.** One read of 27 bytes from the page cache for each fetched batch; not measured.

**Limits.** The metadata log is not checked. In a compacted topic, a wrong offset that stays in order and within the log looks like a gap. The damaged copy is not repaired.
