# An edge node that lacked the encryption key was noticed only by queries

- **Found by** the [review of DNSSEC](review-of-dnssec.md). With a new first line in the encryption key file and only the API node restarted, `dnssec enable --wait`
  succeeded, and Unbound then got SERVFAIL for a zone that had worked. A wrongly derived `--dnssec-key-file` does the same. In a ZSK rollover it would show two hours later.
- **Cause.** An edge node decrypts a key when it first signs with it, and reported its key ids to no one.

| Option | Verdict |
| --- | --- |
| `/ready` fails after a failed decryption | One zone would withdraw every site |
| Answer unsigned | Bogus once the parent has a DS, and cached |
| Encrypt under the first key that all nodes report | It would silently keep using a key that the operator is retiring |
| **Nodes report their key ids, and an API node generates no key unless all have its first one** | Built: 503, and a log line that names the sites. A site's report grows by 8 bytes for each key |

An unreachable node counts with its last report, which roots also store. A node of an earlier release reports no id, so DNSSEC cannot be enabled in mid-upgrade.
The check cannot cover a node that later starts with another file: it answers SERVFAIL to signed queries, and logs the id.

**Tests.** `EdgeKeyCheckTest`, and `DnssecTest.createsNoKeyUntilTheEdgeNodeHasTheNewEncryptionKey`, which replaces the expected failure.
