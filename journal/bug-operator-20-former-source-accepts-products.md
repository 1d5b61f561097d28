# A former source accepted products' writes until `accept-map` (partly open)

A lead of an independent test (model-run). Nodes merge the maps of all shards, but `update_zone_settings` reads only its own shard's. After a source went back to before a move,
it saved writes to its old copy of a zone, which nothing ever served.

## Fix

Every 500 ms each API node compares each shard's map with the merged one, and marks the moved partitions in `partition_fences`. `get_zone_shard` then names the successor, and
`update_zone_settings` raises `55M00`, as after any move. A mark holds for one epoch, and a node removes one only after it has read every shard.

| Option | Why not |
| --- | --- |
| Nodes write the merged map | An operator who puts all shards back, one after another, would leave the moved rows without an owner |
| Refuse products after each start or promotion until an API node has confirmed the map | It closes the remaining window, but products could not write after an ordinary failover while no API node runs. Not built |

## Tests and what is open

`PartitionMoverTest.redirectsProductsFromASourceThatWentBackUntilTheTargetGoesBackToo` failed without the marks. Each API node makes four more small reads a second on each shard.

A server cannot tell by itself that it has gone back, so it accepts such writes until an API node reaches it: `refusesProductsOnASourceThatWentBackBeforeAnyNodeHasReadIt` is expected to fail.

No rule on the shard alone can close that window without refusing correct writes. The copy that went back has the same bytes as the shard had before the move, so it must treat a product's write as
that shard would after an ordinary restart. Only another shard or an API node knows the difference. Any fix therefore makes products wait for one of those after every start, which is the second option above.
Going back is an operator's act, and its procedure says to stop products first.
