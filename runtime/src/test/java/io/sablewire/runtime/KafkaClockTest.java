package io.sablewire.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import java.net.URL;
import java.net.URLClassLoader;
import java.time.Duration;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Time;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.ReflectionSupport;

final class KafkaClockTest {
  /** Uses its own class loader, because other tests have loaded Kafka's clock. */
  @Test
  void keepsAdvancingAfterABackwardStep() throws Exception {
    URL[] classPath =
        Stream.of(KafkaClock.class, Time.class, Resources.class)
            .map(type -> type.getProtectionDomain().getCodeSource().getLocation())
            .toArray(URL[]::new);
    try (URLClassLoader loader =
        new URLClassLoader(classPath, ClassLoader.getPlatformClassLoader())) {
      Class<?> clock = loader.loadClass(KafkaClock.class.getName());
      ReflectionSupport.invokeMethod(clock.getDeclaredMethod("installClock"), null);
      long millisBeforeStep = System.currentTimeMillis() + Duration.ofHours(1).toMillis();
      ReflectionSupport.invokeMethod(
          clock.getDeclaredMethod("adjustMillis", long.class), null, millisBeforeStep);

      Thread.sleep(20);

      Class<?> time = loader.loadClass(Time.class.getName());
      long millis = (Long) time.getMethod("milliseconds").invoke(time.getField("SYSTEM").get(null));
      assertThat(millis).isGreaterThan(millisBeforeStep);
    }
  }
}
