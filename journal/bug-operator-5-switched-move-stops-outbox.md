# A switched move stopped the source's outbox

Found by an independent test (model-run). A change without an event was not served while a move stayed `switched`, and the outbox's alert stayed silent.

Expiry deleted changes of the moved partitions, which the capture trigger refused. Each failure opened a new session, whose first pass scans nothing and still set the metric.
Expiry now skips a move's partitions, and a first pass no longer sets the metric.

`PartitionMoverTest.expiresNoChangeOfASwitchedPartitionOnTheSource` failed before the fix.
