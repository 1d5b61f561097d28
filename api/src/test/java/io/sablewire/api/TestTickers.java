package io.sablewire.api;

import com.google.common.base.Ticker;
import java.util.function.LongSupplier;

/** Tickers that follow a test's own clock. */
public final class TestTickers {
  private TestTickers() {}

  public static Ticker createTicker(LongSupplier nanoClock) {
    return new Ticker() {
      @Override
      public long read() {
        return nanoClock.getAsLong();
      }
    };
  }
}
