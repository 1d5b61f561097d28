package io.sablewire.api.write;

import static io.sablewire.api.write.WriteFixture.createEdit;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import io.sablewire.api.write.WriteRequest.DeleteZone;
import io.sablewire.changelog.EventCodec;
import io.sablewire.core.model.Change;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.Pipeline;
import io.sablewire.zonedb.Rows;
import io.sablewire.zonedb.SettingDefaults;
import io.sablewire.zonedb.TestPostgres;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The SQL function {@code update_zone_settings}. */
class ProductInterfaceTest {
  private static final String UPDATE =
      "SELECT update_zone_settings(zone_id => ?, patch => ?::jsonb)";
  private static WriteFixture fixture;

  @BeforeAll
  static void openFixture() throws Exception {
    fixture = new WriteFixture(TestPostgres.openDatabase(1));
  }

  @AfterAll
  static void closeFixture() {
    fixture.close();
  }

  @Test
  void returnsTheStoredChangeAndKeepsUnknownSettings() throws Exception {
    Zone zone = fixture.createZone("product.test");
    fixture.queryTexts(zone, UPDATE, zone.id(), "{\"ns_ttl\": 5, \"min_ttl\": 6}");
    String event =
        fixture.queryTexts(zone, UPDATE, zone.id(), "{\"ns_ttl\": null, \"new\": [1]}").getFirst();
    try (Connection connection = fixture.database.getShard(0).getPrimaryConnection()) {
      List<Change> stored =
          Pipeline.queryRows(
              connection,
              "SELECT * FROM changes WHERE zone_id = ? AND version = 3",
              row -> Rows.readChange(row, zone.domain()),
              zone.id());
      assertThat(stored).containsExactly(EventCodec.decode(event.getBytes(UTF_8)));
    }
    assertThat(fixture.execute(createEdit(zone, "www", 1)).zone().settings())
        .hasToString("{\"new\":[1],\"min_ttl\":6}");
    fixture.assertHistory(zone, 4);
  }

  @Test
  void resetsToTheDeploymentsDefaultAndConvertsAnEmailAddress() throws Exception {
    Zone zone = fixture.createZone("defaults.test");
    new SettingDefaults(fixture.database, "{\"nameservers\": [\"ns.host.test.\"]}").storeDefaults();
    fixture.queryTexts(
        zone, UPDATE, zone.id(), "{\"nameservers\": null, \"soa_rname\": \"a.b@host.test\"}");
    JsonNode stored = fixture.execute(createEdit(zone, "www", 1)).zone().settings().toStoredJson();
    assertThat(stored.at("/nameservers/0").asText()).isEqualTo("ns.host.test.");
    assertThat(stored.get("soa_rname").asText()).isEqualTo("a\\.b.host.test");
  }

  @Test
  void refusesInvalidPatchesAndMissingZones() throws Exception {
    Zone zone = fixture.createZone("invalid.test");
    for (String patch :
        List.of("[]", "null", "{\"min_ttl\": -1}", "{\"nameservers\": []}", "{\"new\": 1e5000}")) {
      assertThatThrownBy(() -> fixture.queryTexts(zone, UPDATE, zone.id(), patch))
          .hasMessageMatching("(?s)ERROR: (Invalid setting|patch must).*");
    }
    fixture.execute(new DeleteZone(new ZoneTarget(zone.id(), null)));
    for (long zoneId : List.of(zone.id(), 1L)) {
      assertThatThrownBy(() -> fixture.queryTexts(zone, UPDATE, zoneId, "{}"))
          .hasMessageContaining("does not exist");
    }
    fixture.assertHistory(zone, 2);
  }

  @Test
  void raisesSynchronousCommitAgainWhenAProductCommits() throws Exception {
    Zone zone = fixture.createZone("lowered.test");
    try (Connection connection = fixture.database.getShard(0).getPrimaryConnection()) {
      connection.setAutoCommit(false);
      new Pipeline()
          .addCommand("SET LOCAL ROLE sablewire_product")
          .addCommand("SET LOCAL application_name = 'product'")
          .addCommand(UPDATE, zone.id(), "{}")
          .addCommand("SET LOCAL synchronous_commit = off")
          // The first step of a commit, whose level is not visible afterward.
          .addCommand("SET CONSTRAINTS ALL IMMEDIATE")
          .execute(connection);
      assertThat(Pipeline.queryRows(connection, "SHOW synchronous_commit", row -> row.getString(1)))
          .containsExactly("on");
    }
  }

  @Test
  void letsTheProductRoleCallTheFunctionAndTouchNoTable() throws Exception {
    Zone zone = fixture.createZone("role.test");
    try (Connection connection = fixture.database.getShard(0).getPrimaryConnection()) {
      connection.setAutoCommit(false);
      new Pipeline()
          .addCommand("SET LOCAL ROLE sablewire_product")
          .addCommand("SET LOCAL synchronous_commit = off")
          .addCommand(UPDATE, zone.id(), "{}")
          .execute(connection);
      assertThat(Pipeline.queryRows(connection, "SHOW synchronous_commit", row -> row.getString(1)))
          .containsExactly("on");
      new Pipeline()
          .addCommand("SET LOCAL sablewire.run_id = 'test'")
          .addCommand(UPDATE, zone.id(), "{}")
          .execute(connection);
      assertThat(Pipeline.queryRows(connection, "SHOW synchronous_commit", row -> row.getString(1)))
          .containsExactly("remote_apply");
      assertThatThrownBy(() -> new Pipeline().addCommand("DELETE FROM zones").execute(connection))
          .hasMessageContaining("permission denied");
    }
    assertThat(
            fixture.queryTexts(
                zone,
                """
                SELECT tablename FROM pg_tables WHERE schemaname = 'public'
                  AND has_table_privilege('sablewire_product', schemaname || '.' || tablename,
                     'SELECT, INSERT, UPDATE, DELETE')
                UNION ALL
                SELECT 'public' WHERE has_function_privilege('public', 'update_zone_settings(bigint, jsonb)', 'EXECUTE')
                """))
        .isEmpty();
  }

  @Test
  void acceptsExactlyTheValuesThatTheCompilerAccepts() throws Exception {
    List<JsonNode> values = new ArrayList<>();
    new ObjectMapper()
        .readTree(
            """
            [0, -1, 2147483647, 2147483648, 1.0, 1.5, "1", true, "", "@", ".", "a..b", ".a", "é", {},
             [], [null], [1], ["a", "."], [["a"]], "a b", "a\\\\ b"]
            """)
        .forEach(values::add);
    for (int count : List.of(32, 33)) {
      values.add(new ObjectMapper().valueToTree(Collections.nCopies(count, "ns.test")));
    }
    for (int length : List.of(61, 62, 63, 64, 1024, 1025)) {
      values.add(TextNode.valueOf("a".repeat(length)));
      values.add(TextNode.valueOf(("\\065".repeat(63) + ".").repeat(3) + "a".repeat(length)));
    }
    Random random = new Random(1);
    for (int i = 0; i < 500; i++) {
      StringBuilder name = new StringBuilder();
      random
          .ints(random.nextInt(1, 7), 0, 10)
          .forEach(index -> name.append("a..\\\\0256@".charAt(index)));
      values.add(TextNode.valueOf(name.toString()));
    }
    Zone zone = fixture.createZone("formats.test");
    for (Setting setting :
        EnumSet.complementOf(
            EnumSet.of(
                Setting.SOA_SERIAL,
                Setting.NOTIFY_TARGETS,
                Setting.DNSSEC_KEYS,
                Setting.TRANSFER_PRIMARIES))) {
      List<String> accepted =
          fixture.queryTexts(
              zone,
              "SELECT value FROM unnest(?::text[]) AS value, setting_formats"
                  + " WHERE name = ? AND is_valid_setting(format, value::jsonb)",
              Pipeline.toTexts(values, value -> value),
              setting.toString());
      assertThat(accepted)
          .as("setting=%s", setting)
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(
              values.stream()
                  .filter(value -> catchThrowable(() -> setting.normalize(value)) == null)
                  .map(JsonNode::toString)
                  .toList());
    }
  }
}
