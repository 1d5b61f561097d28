package io.sablewire.api.write;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sablewire.core.model.DnssecRules;
import io.sablewire.core.model.ZoneSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PresignedPolicyTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"soa_serial":1}                  | false
          {"soa_serial":1,"presigned":null} | false
          {"soa_serial":1,"presigned":true} | true
          """)
  void restoresTheSigningStateOfARollbackPoint(String undoSettings, boolean expectedIsPresigned) {
    ZoneSettings live = ZoneSettings.parse("{\"soa_serial\":2,\"presigned\":true}");
    ObjectNode patch =
        PresignedPolicy.resolveUndoPatch(live, ZoneSettings.parse(undoSettings).toStoredJson());
    assertThat(DnssecRules.isPresigned(live.applyPatch(patch))).isEqualTo(expectedIsPresigned);
    assertThat(patch.get("soa_serial").asInt()).isOne();
  }
}
