# `notify_targets` is refused on a busy giant zone

Found by a model's review of the code. The setting needs a zone without an ALIAS. No index finds those, so an API node scans the zone, and the transaction then checks the changes since the scan.
It reads at most 10,000 of them, because it holds the domain's lock, and otherwise answers 429. By calculation, a zone of 60M records reaches that at about 170 changes a second. Nothing is lost, and a retry succeeds at a lower rate.

**Not fixed.** The API node could read the history page by page after the scan, without the lock, and leave only the last page to the transaction.
