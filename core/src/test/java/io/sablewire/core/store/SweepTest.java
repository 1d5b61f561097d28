package io.sablewire.core.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.NameKey;
import io.sablewire.core.plan.ScopeKind;
import java.util.List;
import org.junit.jupiter.api.Test;

class SweepTest {
  private static final List<Bytes> RANGE_ENDS =
      List.of(
          DnsName.parse("g").key().bytes(), DnsName.parse("p").key().bytes(), NameKey.UPPER_BOUND);

  @Test
  void finishesItsPassDespiteATriggerDuringEveryScanAndClosesOnePassLater() {
    Sweep sweep = Sweep.open(new BuildRecord(7, 1, ScopeKind.FULL, "import", 0, 1, 1, 0, 0), 0, 1);
    long version = 1;
    for (Bytes rangeEnd : RANGE_ENDS) {
      Sweep extended = sweep.extend(version, version + 1, 0, version + 1);
      assertThat(extended.hasImportThrough(1)).isTrue();
      sweep = requireNonNull(extended.advance(rangeEnd, sweep.startVersion(), ++version));
    }
    assertThat(sweep.pass()).isEqualTo(new Pass(2, NameKey.UPPER_BOUND, 2));
    assertThat(sweep.hasImportThrough(1)).isFalse();
    assertThat(sweep.cursor()).isEqualTo(Sweep.FIRST_KEY);
    assertThat(sweep.advance(NameKey.UPPER_BOUND, version, version + 1)).isNull();
  }
}
