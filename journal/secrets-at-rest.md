# TSIG secrets were stored in plain text

Found by reading the schema (model-run): a reader of the database or of a backup could sign updates for every account.

**Design.** `SecretCipher` is AES-256-GCM from the JDK with a random nonce. The ciphertext names its key, and its associated data names its owner, so that a
copy into another account's row fails. A key file may have several keys, which lets a new deployment read another one's backup.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where to encrypt | In the API node | `pgcrypto` sends the key to the server, whose logs can record it |
| When to encrypt existing rows | In the background, once no session of an old API node exists | In the migration: old nodes would answer BADSIG for the rest of a rolling upgrade, and a restored old backup would stay plain |
| A node with a wrong key | Serves all else, and encrypts nothing while a stored secret has an unknown key | Refusing to start: a lost key would stop all writes, and the revocations that repair it |
| A restore without the key | Keeps the ciphertexts, and names the key id | Refusing would hold back every zone for some credentials |
| `generate` without the key file | Refuses while a node's copy exists | Generating, as for tokens, would overwrite the last copies |

**Limits.** Old row versions stay in WAL and in pages until they are reused. Nothing re-encrypts under a new first key, because the TSIG keys
under a leaked key must be replaced anyway. Before the first secret is stored, nothing detects API nodes with different files.

**Tests.** `SecretCipherTest`, `TsigSecretsTest`, `SecretsAtRestTest`, `GenerateCommandTest.neverReplacesTheEncryptionKey`.
