package io.sablewire.zonedb.query;

import com.google.common.collect.Sets;
import io.sablewire.core.model.Bytes;
import io.sablewire.runtime.EncryptionKeyException;
import io.sablewire.runtime.SecretCipher;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.SqlErrors;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The encryption of the secrets of TSIG keys on shard 0. See journal/secrets-at-rest.md. */
public final class TsigSecrets {
  private static final Logger LOG = LoggerFactory.getLogger(TsigSecrets.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  /** Takes one index probe for each distinct id. */
  private static final String SELECT_KEY_IDS =
      """
      WITH RECURSIVE found(id) AS (
        SELECT min(encryption_key_id) FROM credentials WHERE kind = 'TSIG_KEY'
        UNION ALL
        SELECT (SELECT min(encryption_key_id) FROM credentials WHERE kind = 'TSIG_KEY' AND encryption_key_id > found.id)
        FROM found WHERE id IS NOT NULL)
      SELECT id FROM found WHERE id IS NOT NULL
      """;

  /**
   * An API node of an earlier release would take a ciphertext for the secret. Only those nodes have
   * sessions named sablewire-accounts, so the rows stay readable until the last one has stopped.
   */
  private static final String SELECT_PLAINTEXT_ROWS =
      """
      SELECT id, account, secret FROM credentials
      WHERE kind = 'TSIG_KEY' AND encryption_key_id IS NULL AND NOT EXISTS (
        SELECT FROM pg_stat_activity
        WHERE datname = current_database() AND starts_with(application_name, 'sablewire-accounts'))
      LIMIT 1000
      """;

  /** Skips a row that another node or a restore has changed since it was read. */
  private static final String REPLACE_PLAINTEXT_ROWS =
      """
      UPDATE credentials SET secret = ciphertext, encryption_key_id = ?
      FROM unnest(?::text[], ?::bytea[], ?::bytea[]) AS encrypted(row_id, plaintext, ciphertext)
      WHERE id = row_id AND secret = plaintext AND encryption_key_id IS NULL RETURNING id
      """;

  private record PlaintextRow(String id, String account, Bytes secret) {}

  private final Statements statements;
  private final Shard shard;
  private final SecretCipher cipher;

  TsigSecrets(Statements statements, Shard shard, SecretCipher cipher) {
    this.statements = statements;
    this.shard = shard;
    this.cipher = cipher;
  }

  /** Returns the ids of the encryption keys that the stored secrets need. */
  public Set<String> readKeyIds() throws SQLException {
    return Set.copyOf(statements.readRows(shard, SELECT_KEY_IDS, row -> row.getString(1)));
  }

  /** Runs until interrupted, because the restore of an old backup can add plain-text rows. */
  public void runEncryption() throws InterruptedException {
    String lastProblem = "";
    while (true) {
      String problem = "";
      try {
        int rowCount = encryptPlaintextRows();
        if (rowCount > 0) {
          LOG.info("Encrypted the secrets of {} TSIG keys", rowCount);
        }
      } catch (SQLException e) {
        if (!SqlErrors.isTransient(e)) {
          problem = "Cannot encrypt the secrets of TSIG keys; retrying: " + e;
        }
      } catch (EncryptionKeyException e) {
        problem = String.valueOf(e.getMessage());
      }
      if (!problem.isEmpty() && !problem.equals(lastProblem)) {
        LOG.error("{}", problem);
      }
      lastProblem = problem;
      Thread.sleep(CHECK_INTERVAL);
    }
  }

  /** Returns the number of rows that this call has encrypted. */
  int encryptPlaintextRows() throws SQLException {
    String keyId = requireKeys();
    int rowCount = 0;
    for (List<PlaintextRow> rows = readPlaintextRows();
        !rows.isEmpty();
        rows = readPlaintextRows()) {
      rowCount +=
          statements
              .readRows(
                  shard,
                  REPLACE_PLAINTEXT_ROWS,
                  row -> row.getString(1),
                  keyId,
                  Pipeline.toTexts(rows, PlaintextRow::id),
                  Pipeline.toByteArrays(rows, row -> row.secret().array()),
                  Pipeline.toByteArrays(
                      rows, row -> encryptSecret(row.account(), row.id(), row.secret())))
              .size();
    }
    if (rowCount > 0) {
      // The histogram in pg_stats has samples of the column.
      try (Connection connection = shard.getPrimaryConnection(statements.profile())) {
        new Pipeline().addCommand("ANALYZE credentials").execute(connection);
      }
    }
    return rowCount;
  }

  /**
   * Returns the id of the key that encrypts. Fails if the node lacks the key of a stored secret:
   * its key file is then probably wrong, and other nodes could not decrypt what it writes.
   */
  String requireKeys() throws SQLException {
    Set<String> missingIds = Sets.difference(readKeyIds(), cipher.getKeyIds());
    if (!missingIds.isEmpty()) {
      throw new EncryptionKeyException(
          "Stored TSIG secrets need key_ids=%s, but the node's %s has key_ids=%s."
              + " Add the missing keys to that file and restart the node, or revoke those TSIG keys",
          missingIds, SecretCipher.FLAG, cipher.getKeyIds());
    }
    return cipher.getPrimaryKeyId();
  }

  byte[] encryptSecret(String account, String id, Bytes secret) {
    return cipher.encryptSecret(formatContext(account, id), secret.array());
  }

  /** Returns the plain-text secret of a row of {@code credentials}. */
  Bytes decryptSecret(ResultSet row) throws SQLException {
    byte[] stored = row.getBytes("secret");
    String context = formatContext(row.getString("account"), row.getString("id"));
    return Bytes.wrap(
        row.getString("encryption_key_id") == null
            ? stored
            : cipher.decryptSecret(context, stored));
  }

  private List<PlaintextRow> readPlaintextRows() throws SQLException {
    return statements.readRows(
        shard,
        SELECT_PLAINTEXT_ROWS,
        row -> new PlaintextRow(row.getString(1), row.getString(2), Bytes.wrap(row.getBytes(3))));
  }

  private static String formatContext(String account, String id) {
    return "tsig-key/" + account + "/" + id;
  }
}
