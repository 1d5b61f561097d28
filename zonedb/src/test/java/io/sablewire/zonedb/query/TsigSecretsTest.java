package io.sablewire.zonedb.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.core.model.Bytes;
import io.sablewire.runtime.SecretCipher;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.ZoneDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TsigSecretsTest {
  private static final Bytes SECRET = Bytes.parseHex("ab".repeat(32));

  @AutoClose private ZoneDatabase database;
  @AutoClose private Connection connection;
  private AccountStore accounts;

  @BeforeEach
  void openDatabase() throws Exception {
    database = TestPostgres.openDatabase(1);
    connection = database.getShard(0).getPrimaryConnection();
    accounts = createStoreWithNewKey();
    accounts.createAccount("acme");
  }

  @Test
  void storesNoPlaintext() throws Exception {
    addKey(accounts, "new");

    assertThat(readTable()).doesNotContain(SECRET.toHex());
    assertThat(accounts.findTsigKey("new").orElseThrow().secret()).isEqualTo(SECRET);
  }

  @Test
  void encryptsExistingRowsAfterTheLastNodeOfAnEarlierReleaseStops() throws Exception {
    insertPlaintextRow();
    executeSql("SET application_name = 'sablewire-accounts'");
    assertThat(accounts.getTsigSecrets().encryptPlaintextRows()).isZero();
    assertThat(accounts.findTsigKey("old").orElseThrow().secret()).isEqualTo(SECRET);

    executeSql("RESET application_name");

    assertThat(accounts.getTsigSecrets().encryptPlaintextRows()).isOne();
    assertThat(readTable()).doesNotContain(SECRET.toHex());
    assertThat(accounts.findTsigKey("old").orElseThrow().secret()).isEqualTo(SECRET);
  }

  @Test
  void writesNothingUnderAWrongKey() throws Exception {
    addKey(accounts, "new");
    insertPlaintextRow();
    String expectedTable = readTable();
    AccountStore misconfigured = createStoreWithNewKey();

    assertThatThrownBy(() -> misconfigured.findTsigKey("new"))
        .hasMessageContaining("needs key_id=");
    assertThatThrownBy(() -> addKey(misconfigured, "other")).hasMessageContaining("need key_ids=");
    assertThatThrownBy(misconfigured.getTsigSecrets()::encryptPlaintextRows)
        .hasMessageContaining("need key_ids=");
    assertThat(readTable()).isEqualTo(expectedTable);

    assertThat(misconfigured.revokeCredential("acme", Credential.Kind.TSIG_KEY, "new")).isPresent();
    addKey(misconfigured, "other");
    assertThat(misconfigured.findTsigKey("other")).isPresent();
  }

  private AccountStore createStoreWithNewKey() {
    return new AccountStore(
        database, SecretCipher.parseKeyFile("key", SecretCipher.generateKeyFile()));
  }

  private static void addKey(AccountStore store, String id) throws SQLException {
    store.addCredential(
        new Credential(
            id, "acme", Credential.Kind.TSIG_KEY, SECRET, "", Instant.EPOCH, TokenScope.UNLIMITED));
  }

  private void insertPlaintextRow() throws SQLException {
    executeSql(
        "INSERT INTO credentials (id, account, kind, secret, description) VALUES ('old', 'acme', 'TSIG_KEY', decode('%s', 'hex'), '')"
            .formatted(SECRET.toHex()));
  }

  private String readTable() throws SQLException {
    return Pipeline.queryRows(
            connection,
            "SELECT credentials::text FROM credentials ORDER BY id",
            row -> row.getString(1))
        .toString();
  }

  private void executeSql(String sql) throws SQLException {
    new Pipeline().addCommand(sql).execute(connection);
  }
}
