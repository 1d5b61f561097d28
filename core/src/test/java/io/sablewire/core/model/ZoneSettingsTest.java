package io.sablewire.core.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZoneSettingsTest {
  @ParameterizedTest
  @CsvSource({
    "Admin.shop.test, admin.shop.test.",
    "admin@shop.test, admin.shop.test.",
    "dns.admin@shop.test, dns\\.admin.shop.test.",
    "a\\@b.shop.test, a\\@b.shop.test."
  })
  void storesTheSoaMailboxAsADnsName(String input, String expected) {
    assertThat(normalizeSetting("soa_rname", input)).isEqualTo(expected);
  }

  @Test
  void refusesTextThatUtf8CannotEncode() {
    assertThatThrownBy(() -> normalizeSetting("description", Character.toString(0xd800)))
        .hasMessageContaining("unpaired surrogates");
  }

  private static String normalizeSetting(String name, String value) {
    return ZoneSettings.validatePatch(JsonNodeFactory.instance.objectNode().put(name, value))
        .get(name)
        .asText();
  }

  @Test
  void keepsTheDigitsOfAnUnknownSetting() {
    String json = "{\"ratio\":0.12345678901234567890123}";
    assertThat(ZoneSettings.parse(json)).hasToString(json);
  }
}
