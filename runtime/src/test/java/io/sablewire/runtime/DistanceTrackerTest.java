package io.sablewire.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import org.junit.jupiter.api.Test;

class DistanceTrackerTest {
  private static final HostAndPort SERVER = HostAndPort.fromParts("::1", 80);

  private DistanceTracker tracker = new DistanceTracker(LocalSite.UNDECLARED, SERVER);
  private long nowNanos;

  @Test
  void needsSeveralProbesToCallAServerDistant() {
    recordProbes(DistanceTracker.MIN_PROBE_COUNT - 1, 20);
    assertThat(tracker.isDistant()).isFalse();
    recordProbes(1, 20);
    assertThat(tracker.isDistant()).isTrue();
  }

  @Test
  void keepsABusyServerNearIfSomeProbesAreFast() {
    for (int round = 0; round < 20; round++) {
      recordProbes(1, 1);
      recordProbes(10, 100);
      assertThat(tracker.isDistant()).isFalse();
    }
  }

  @Test
  void ignoresAPause() {
    recordProbes(100, 1);
    recordProbes(3, 60_000);
    assertThat(tracker.isDistant()).isFalse();
  }

  @Test
  void followsAChangedRouteWithHysteresis() {
    recordProbes(100, 7);
    assertThat(tracker.isDistant()).isFalse();
    recordProbes(100, 20);
    assertThat(tracker.isDistant()).isTrue();
    recordProbes(100, 7);
    assertThat(tracker.isDistant()).isTrue();
    recordProbes(1, 2);
    assertThat(tracker.isDistant()).isFalse();
  }

  @Test
  void prefersTheDeclaredSiteToProbes() {
    tracker = new DistanceTracker(LocalSite.parseServers("a:80,[::1]:80"), SERVER);
    recordProbes(100, 20);
    assertThat(tracker.isDistant()).isFalse();
    tracker = new DistanceTracker(LocalSite.parseServers(""), SERVER);
    recordProbes(100, 1);
    assertThat(tracker.isDistant()).isTrue();
  }

  private void recordProbes(int count, long roundTripMillis) {
    for (int i = 0; i < count; i++) {
      long startNanos = nowNanos + 400_000_000;
      nowNanos = startNanos + roundTripMillis * 1_000_000;
      tracker.recordProbe(startNanos, nowNanos);
    }
  }
}
