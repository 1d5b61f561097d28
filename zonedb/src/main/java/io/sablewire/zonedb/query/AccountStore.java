package io.sablewire.zonedb.query;

import com.google.common.collect.ImmutableSet;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.runtime.SecretCipher;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Shard;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.sql.Timestamp;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Accounts and their credentials, on shard 0. Methods block. */
public final class AccountStore {
  private static final int MAX_UPDATE_ATTEMPTS = 10;
  private static final String FIND_CREDENTIAL =
      """
      SELECT credentials.*, suspended, max_zones, max_records, max_requests_per_second
      FROM credentials JOIN accounts ON name = account
      """;

  // A separate pool, so that slow zone queries cannot delay authentication.
  // TsigSecrets identifies earlier releases by their name for it, "accounts".
  private final Statements statements = Statements.create("credentials", 4);
  private final Shard shard;
  private final TsigSecrets tsigSecrets;
  private final AccountPolicy defaultPolicy;

  /** Creates a store that can neither add a TSIG key nor find an encrypted one. */
  public AccountStore(ZoneDatabase database) {
    this(database, SecretCipher.WITHOUT_KEYS);
  }

  public AccountStore(ZoneDatabase database, SecretCipher cipher) {
    this(database, cipher, AccountPolicy.UNLIMITED);
  }

  /** {@code defaultPolicy} has the limits of the accounts that this store creates. */
  public AccountStore(ZoneDatabase database, SecretCipher cipher, AccountPolicy defaultPolicy) {
    this.defaultPolicy = defaultPolicy;
    shard = database.getShards().getFirst();
    tsigSecrets = new TsigSecrets(statements, shard, cipher);
  }

  public TsigSecrets getTsigSecrets() {
    return tsigSecrets;
  }

  /** Returns the secret with which API nodes authenticate to each other. */
  public String readApiToken() throws SQLException {
    return statements
        .findRow(shard, "SELECT api_token FROM shard_identity", row -> row.getString(1))
        .orElseThrow(() -> new SQLTransientException("Database shard=0 has no identity yet"));
  }

  /** Returns false if the account already exists. */
  public boolean createAccount(String name) throws SQLException {
    String sql =
        """
        INSERT INTO accounts (name, max_zones, max_records, max_requests_per_second)
        SELECT ?, limits[1], limits[2], limits[3] FROM (SELECT ?::bigint[] AS limits) AS given
        ON CONFLICT DO NOTHING RETURNING name
        """;
    return !writeRows(sql, row -> row.getString(1), name, defaultPolicy.toLimitArray()).isEmpty();
  }

  public Optional<AccountPolicy> findPolicy(String name) throws SQLException {
    return findRow("SELECT * FROM accounts WHERE name = ?", AccountPolicy::readRow, name);
  }

  /**
   * Applies {@code patch} atomically, and returns the result. Empty if there is no such account.
   */
  public Optional<AccountPolicy> updatePolicy(String name, UnaryOperator<AccountPolicy> patch)
      throws SQLException {
    String sql =
        """
        UPDATE accounts SET suspended = ?,
          max_zones = limits[1], max_records = limits[2], max_requests_per_second = limits[3]
        FROM (SELECT ?::bigint[] AS limits) AS given
        WHERE name = ? AND suspended = ? AND ARRAY[max_zones, max_records, max_requests_per_second] = ?::bigint[]
        RETURNING *
        """;
    for (int attempt = 0; attempt < MAX_UPDATE_ATTEMPTS; attempt++) {
      AccountPolicy current = findPolicy(name).orElse(null);
      if (current == null) {
        return Optional.empty();
      }
      AccountPolicy patched = patch.apply(current);
      List<AccountPolicy> rows =
          writeRows(
              sql,
              AccountPolicy::readRow,
              patched.isSuspended(),
              patched.toLimitArray(),
              name,
              current.isSuspended(),
              current.toLimitArray());
      if (!rows.isEmpty()) {
        return Optional.of(rows.getFirst());
      }
    }
    throw new SQLTransientException("Account name=%s keeps changing concurrently".formatted(name));
  }

  /**
   * Creates the accounts that have zones on {@code shards}, which may be newer than shard 0's data.
   */
  public void addZoneAccounts(List<Shard> shards) throws SQLException {
    String selectSql =
        "SELECT DISTINCT account FROM zones WHERE NOT deleted AND account > ? ORDER BY 1 LIMIT 10000";
    String insertSql =
        "INSERT INTO accounts (name) SELECT unnest(?::text[]) ON CONFLICT DO NOTHING RETURNING name";
    for (Shard source : shards) {
      List<String> page = List.of("");
      while (!page.isEmpty()) {
        page = statements.readRows(source, selectSql, row -> row.getString(1), page.getLast());
        statements.readRows(
            shard, insertSql, row -> row.getString(1), Pipeline.toTexts(page, name -> name));
      }
    }
  }

  public List<String> listAccounts(String afterName, int limit) throws SQLException {
    String sql = "SELECT name FROM accounts WHERE name > ? ORDER BY name LIMIT ?";
    return readRows(sql, row -> row.getString(1), afterName, limit);
  }

  /**
   * Stores {@code credential} and creates its account if necessary. Returns false if its key name
   * is in use.
   */
  public boolean addCredential(Credential credential) throws SQLException {
    boolean isTsigKey = credential.kind() == Credential.Kind.TSIG_KEY;
    String encryptionKeyId = isTsigKey ? tsigSecrets.requireKeys() : "";
    createAccount(credential.account());
    return !writeRows(
            """
        INSERT INTO credentials (id, account, kind, secret, encryption_key_id, description, created_at,
          read_only, zone_ids, expires_at, names, types, transfer_only, key_name, algorithm)
        VALUES (?, ?, ?, ?, nullif(?::text, ''), ?, ?, ?, ?::bigint[], nullif(?::text, '')::timestamptz,
          ?::text[], ?::int[], ?, nullif(?::text, ''), ?)
        ON CONFLICT (coalesce(key_name, id COLLATE "C")) WHERE kind = 'TSIG_KEY' DO NOTHING RETURNING id
        """,
            row -> row.getString(1),
            credential.id(),
            credential.account(),
            credential.kind().name(),
            isTsigKey
                ? tsigSecrets.encryptSecret(
                    credential.account(), credential.id(), credential.secret())
                : credential.secret().array(),
            encryptionKeyId,
            credential.description(),
            Timestamp.from(credential.createdAt()),
            credential.scope().isReadOnly(),
            Pipeline.toLongs(credential.scope().zoneIds(), zoneId -> zoneId),
            Objects.toString(credential.scope().expiresAt(), ""),
            Pipeline.toTexts(credential.scope().names(), name -> name),
            Pipeline.toInts(credential.scope().types(), type -> type),
            credential.scope().isTransferOnly(),
            Objects.toString(credential.identity().name(), ""),
            credential.identity().algorithm())
        .isEmpty();
  }

  public List<Credential> listCredentials(
      String account, Credential.Kind kind, String afterId, int limit) throws SQLException {
    String sql =
        "SELECT * FROM credentials WHERE account = ? AND kind = ? AND id > ? ORDER BY id LIMIT ?";
    return readRows(sql, AccountStore::readCredential, account, kind.name(), afterId, limit);
  }

  /** Records a revocation. Deletes the credential and returns it, if the account has it. */
  public Optional<Credential> revokeCredential(String account, Credential.Kind kind, String id)
      throws SQLException {
    String sql =
        """
        WITH recorded AS (INSERT INTO revocations VALUES (?) ON CONFLICT DO NOTHING)
        DELETE FROM credentials WHERE account = ? AND kind = ? AND id = ? RETURNING *
        """;
    String key = RevocationKeys.formatKey(account, kind, id);
    return writeRows(sql, AccountStore::readCredential, key, account, kind.name(), id).stream()
        .findFirst();
  }

  /** Returns the stored {@link RevocationKeys}, even while the shard awaits a restore. */
  public Set<String> readRevocations() throws SQLException {
    return Set.copyOf(
        statements.readRows(shard, "SELECT key FROM revocations", row -> row.getString(1)));
  }

  public int countRevocations() throws SQLException {
    return statements
        .readRows(shard, "SELECT count(*) FROM revocations", row -> row.getInt(1))
        .getFirst();
  }

  /** Stores {@code keys}, and deletes the credentials that they name. */
  public void addRevocations(Set<String> keys) throws SQLException {
    statements.readRows(
        shard,
        """
        WITH added AS (
          INSERT INTO revocations SELECT unnest(?::text[]) ORDER BY 1 ON CONFLICT DO NOTHING RETURNING key)
        DELETE FROM credentials USING added
        WHERE id = split_part(key, '/', 3) AND key = concat_ws('/', account, kind, id) RETURNING id
        """,
        row -> row.getString(1),
        Pipeline.toTexts(keys, key -> key));
  }

  public Optional<Credential> findToken(Bytes tokenHash) throws SQLException {
    String sql = FIND_CREDENTIAL + "WHERE secret = ? AND kind = 'TOKEN'";
    return findRow(
        sql, row -> readCredential(row).withPolicy(AccountPolicy.readRow(row)), tokenHash.array());
  }

  /** Returns the key with its decrypted secret. The other methods return the stored bytes. */
  public Optional<Credential> findTsigKey(String keyName) throws SQLException {
    String sql =
        FIND_CREDENTIAL + "WHERE coalesce(key_name, id COLLATE \"C\") = ? AND kind = 'TSIG_KEY'";
    return findRow(
        sql,
        row ->
            readCredential(row, tsigSecrets.decryptSecret(row))
                .withPolicy(AccountPolicy.readRow(row)),
        keyName);
  }

  /** Like {@link #readRows}, and fails afterward if a server setting can lose the commit. */
  private <T> List<T> writeRows(String sql, Pipeline.RowMapper<T> mapper, Object... parameters)
      throws SQLException {
    List<T> rows = readRows(sql, mapper, parameters);
    try (Connection connection = shard.getUnconfirmedConnection(statements.profile())) {
      shard.addDurabilityCheck(new Pipeline()).execute(connection);
    }
    return rows;
  }

  /** Fails while the shard awaits a restore. */
  private <T> List<T> readRows(String sql, Pipeline.RowMapper<T> mapper, Object... parameters)
      throws SQLException {
    return statements.readFencedRows(shard, IntStream.empty(), sql, mapper, parameters);
  }

  private <T> Optional<T> findRow(String sql, Pipeline.RowMapper<T> mapper, Object... parameters)
      throws SQLException {
    return readRows(sql, mapper, parameters).stream().findFirst();
  }

  private static Credential readCredential(ResultSet row) throws SQLException {
    return readCredential(row, Bytes.wrap(row.getBytes("secret")));
  }

  private static Credential readCredential(ResultSet row, Bytes secret) throws SQLException {
    Timestamp expiresAt = row.getTimestamp("expires_at");
    return new Credential(
            row.getString("id"),
            row.getString("account"),
            Credential.Kind.valueOf(row.getString("kind")),
            secret,
            row.getString("description"),
            row.getTimestamp("created_at").toInstant(),
            new TokenScope(
                row.getBoolean("read_only"),
                ImmutableSet.copyOf((Long[]) row.getArray("zone_ids").getArray()),
                expiresAt == null ? null : expiresAt.toInstant(),
                Stream.of((String[]) row.getArray("names").getArray())
                    .map(DnsName::parse)
                    .collect(ImmutableSet.toImmutableSet()),
                ImmutableSet.copyOf((Integer[]) row.getArray("types").getArray()),
                row.getBoolean("transfer_only")))
        .withIdentity(new TsigIdentity(row.getString("key_name"), row.getString("algorithm")));
  }
}
