# A root forgot nodes that may still answer

- **Found by** a review. After a root's restart, or after 24 hours, a cut-off relay was no longer in `edges_unreachable`.
- **Cause.** The list of sites was in memory, and expired.
- **Fix.** Roots store it until a site is retired, and an emptied root copies a peer's.
- **Test.** `RetireSiteTest`.
- **Limit.** If all roots that knew a cut-off relay lose their disks, it is unknown until it connects.
