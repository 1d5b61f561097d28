# writes-1: a frozen shard blocked suspensions on the other shards

- **Found by** an independent test (model-run) of the owner locks, which caused it. With one shard frozen while active zones were created,
  20 of 20 suspensions on the healthy shard got 503 after 15 s.
- **Cause.** A suspension was queued with the activations, although an existing owner needs no ancestors. That pool's threads waited for the
  frozen shard, and the error failed their whole batch. The search for stalled sessions also called every shard, with a timeout of 15 s.
  And the second status change of a domain in one batch always asked for the ancestors.
- **Fix.** A status change starts in the ownership pool, and moves to the activation pool only if its domain may have no owner. A call to another shard has a read
  timeout of 1 s, and its failure postpones only the writes that need that shard. A shard is skipped while its probes get no answer, and after a failed call for
  as long as that call took. The second rule is for a primary without a standby, which answers probes but confirms no read.
- **Test.** `OwnerLockProgressTest.changesStatusesWhileOtherActivationsWaitForAShard`, for both faults; both failed without the fix. In the original case, 10 of 10 suspensions now took at most 0.04 s.
- **Cost.** Activating an existing zone takes one more transaction, which writes nothing. An ancestor's shard that needs over 1 s to confirm a read counts as unavailable.
  Activations can still be delayed by a failing call: 1 s, or 5 s if it needs a new connection. Not measured.
