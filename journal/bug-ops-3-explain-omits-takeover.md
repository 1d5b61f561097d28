# `explain` accepted an activation that the write refuses

- **Found by** an independent test (model-run), as a [lead](bug-writes-5-small-leads.md).
- **How it showed.** `explain` answered 200 for an activation at or below another account's zone, and the same body got 409 as a write.
- **Cause.** The takeover check needs the owner locks, which a dry run does not take. The body also had no `allow_takeover`.
- **Fix.** The route reads the owners of the domain and its ancestors after the dry run, and answers with the write's error. It and `explain status` accept the write's confirmation.
  Taking the locks in a dry run was rejected: it would store activation intents on other shards and delay real writes.
- **Test.** `ExplainTest.refusesAnUnconfirmedTakeoverAsTheWriteDoes` failed without the fix.
- **Cost.** Explaining an unconfirmed activation needs the shards of the domain's ancestors.
