package io.sablewire.runtime;

import static io.sablewire.runtime.ReachabilityReports.formatReport;
import static io.sablewire.runtime.ReachabilityReports.isAnyRoleCutOff;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReachabilityReportsTest {
  private static final HostAndPort PRIMARY = HostAndPort.fromString("database-1.example:5432");
  private static final HostAndPort STANDBY = HostAndPort.fromString("database-2.example:5432");

  @Test
  void requiresEveryNodeOfOneRoleToListTheServer() {
    String cutOffApi = formatReport("api", List.of(STANDBY, PRIMARY));
    String connectedApi = formatReport("api", List.of(STANDBY));
    String connectedBuilder = formatReport("builder", List.of());

    assertThat(isAnyRoleCutOff(List.of(), PRIMARY)).isFalse();
    assertThat(isAnyRoleCutOff(List.of(cutOffApi, connectedApi), PRIMARY)).isFalse();
    assertThat(isAnyRoleCutOff(List.of(cutOffApi, cutOffApi, connectedBuilder), PRIMARY)).isTrue();
  }
}
