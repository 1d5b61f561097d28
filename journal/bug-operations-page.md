# Six faults of the operations page

| Fault | Cause | Fix | Rejected |
| --- | --- | --- | --- |
| All stages were `ok` while an import waited for a stopped builder | The stage knew only waiting events, and a job has none | A partition without a builder is a stall | Reading the jobs: a database read for each refresh, and held zones would still be missed |
| One edit counted as five saved changes | The outbox repeats events | The stage counts partitions | A count from the database, which hangs when the page is needed most |
| A build that waited 16 s for the edge log showed 5 ms | The builder's time precedes the append | `applied_at`, from the root's clock. A root that catches up reports its own later time | The broker's time, which frames do not carry |
| A stopped root vanished once all that knew it had restarted | Only roots name each other | The API lists a configured root that no report names, by its address | |
| Late replies refilled the page after a sign-out; a failed sign-in showed an empty page | Replies were not tied to a sign-in | Replies of an earlier sign-in are discarded, and the first failure signs out | |
| The active zone was missing among twelve; the search field kept the previous name; a refresh cleared the selection | One page of ten; whole sections were replaced | All pages, the active zone first; only differing nodes are replaced | Not refreshing during a selection, which shows old figures |

`OperationsPageTest` and `RetireSiteTest` have the cases. They were written with the fixes, and not run against the old code.
