# An edge node that lacks the encryption key is noticed only by queries

- **Found by** the [review of DNSSEC](review-of-dnssec.md). With a new first line in the encryption key file and only the API node restarted, `dnssec enable --wait`
  succeeded, and Unbound then got SERVFAIL for a zone that had worked. A wrongly derived `--dnssec-key-file` does the same. In a ZSK rollover it would show two hours later.
- **Cause.** An edge node decrypts a key when it first signs with it, and reports its key ids to no one.
- **Open.** `DnssecTest.keepsAnsweringIfOnlyTheApiNodeHasTheNewEncryptionKey` is the expected failure.

| Option | Verdict |
| --- | --- |
| `/ready` fails after a failed decryption | One zone would withdraw every site |
| Answer unsigned | Bogus once the parent has a DS, and cached |
| Nodes report their key ids up the tree, and API nodes encrypt only under a key that all have | The fix. It changes the report format, and was not built |
