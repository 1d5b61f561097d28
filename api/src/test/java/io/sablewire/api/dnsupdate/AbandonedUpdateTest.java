package io.sablewire.api.dnsupdate;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.sablewire.runtime.dns.DnsExchange;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AbandonedUpdateTest extends Ticker {
  private long nowNanos;

  @Override
  public long read() {
    return nowNanos;
  }

  @ParameterizedTest
  @CsvSource({
    "false, false, 4, false",
    "false, false, 6, true",
    "true, false, 60, false",
    "true, true, 4, false",
    "true, true, 6, true"
  })
  void dropsOnlyAnOldUpdateWithoutAnOpenConnection(
      boolean isTcp, boolean isInputClosed, int ageSeconds, boolean expected) {
    DnsExchange exchange =
        new ZoneTransferTest.StalledExchange() {
          @Override
          public boolean isTcp() {
            return isTcp;
          }

          @Override
          public boolean isInputClosed() {
            return isInputClosed;
          }
        };
    BooleanSupplier isAbandoned = DnsOperations.createAbandonmentCheck(exchange, this);
    nowNanos = Duration.ofSeconds(ageSeconds).toNanos();
    assertThat(isAbandoned.getAsBoolean()).isEqualTo(expected);
  }
}
