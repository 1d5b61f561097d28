package io.sablewire.api.routes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sablewire.api.write.WriteFixture;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.Zone;
import io.sablewire.core.model.ZoneStatus;
import io.sablewire.runtime.UsageException;
import io.sablewire.zonedb.TestPostgres;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class DefaultSettingsTest {
  private static DefaultSettings parseFlags(String... flags) {
    return CommandLine.populateCommand(new DefaultSettings(), flags);
  }

  private static ObjectNode parseJson(String text) throws Exception {
    return (ObjectNode) new ObjectMapper().readTree(text.replace('\'', '"'));
  }

  @Test
  void storesDefaultsAtCreationAndReset() throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1))) {
      ZoneWriter writer =
          parseFlags(
                  "--default-nameservers=A.host.test, b.host.test",
                  "--default-apex-setting=soa_rname=dns@host.test,ns_ttl=600")
              .createDecorator()
              .apply(fixture.writer);

      Zone created =
          writer
              .submit(
                  new WriteRequest.CreateZone(
                      DnsName.parse("z.test"),
                      "a",
                      ZoneStatus.ACTIVE,
                      parseJson("{'ns_ttl':5,'soa_ttl':6}")))
              .join()
              .zone();
      Zone reset =
          writer
              .submit(
                  new WriteRequest.UpdateZone(
                      new ZoneTarget(created.id(), null),
                      null,
                      parseJson("{'ns_ttl':null,'soa_ttl':null}")))
              .join()
              .zone();

      String common =
          "{'nameservers':['a.host.test.','b.host.test.'],'soa_mname':'a.host.test.','soa_rname':'dns.host.test.',";
      assertThat(parseJson(created.settings().toString()))
          .isEqualTo(parseJson(common + "'ns_ttl':5,'soa_ttl':6}"));
      assertThat(parseJson(reset.settings().toString()))
          .isEqualTo(parseJson(common + "'ns_ttl':600}"));
    }
  }

  @Test
  void storesNoExampleNameInAZone() throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1))) {
      ZoneWriter writer = parseFlags().createDecorator().apply(fixture.writer);

      assertThatThrownBy(() -> createZone(writer, "{}"))
          .hasMessageContaining("--default-nameservers");
      Zone zone = createZone(writer, "{'nameservers':['ns.host.test.']}");
      assertThat(parseJson(zone.settings().toString()))
          .isEqualTo(
              parseJson(
                  "{'nameservers':['ns.host.test.'],'soa_mname':'ns.host.test.','soa_rname':'hostmaster.host.test.'}"));
      for (String name : List.of("nameservers", "soa_mname", "soa_rname")) {
        ObjectNode reset = parseJson("{'%s':null}".formatted(name));
        assertThatThrownBy(
                () ->
                    writer
                        .submit(
                            new WriteRequest.UpdateZone(
                                new ZoneTarget(zone.id(), null), null, reset))
                        .join())
            .hasMessageContaining("no default for setting=" + name);
      }
    }
  }

  private static Zone createZone(ZoneWriter writer, String settings) throws Exception {
    return writer
        .submit(
            new WriteRequest.CreateZone(
                DnsName.parse("z.test"), "a", ZoneStatus.ACTIVE, parseJson(settings)))
        .join()
        .zone();
  }

  @ParameterizedTest
  @CsvSource({
    "--default-nameservers=a..test, nameservers",
    "--default-apex-setting=min_ttl=5, min_ttl",
    "--default-apex-setting=soa_ttl=1h, soa_ttl"
  })
  void refusesInvalidFlag(String flag, String expectedMessage) {
    assertThatThrownBy(() -> parseFlags(flag).createDecorator())
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(expectedMessage);
  }
}
