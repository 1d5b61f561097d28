package io.sablewire.runtime.dns;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The policy is a pure function: these tests open no socket and resolve no name. */
class AddressPolicyTest {
  private static final AddressPolicy DEFAULT = new AddressPolicy(List.of());

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0.0.0.0", "10.1.2.3", "100.127.255.255", "127.0.0.1", "169.254.1.1", "172.31.0.1",
        "192.168.0.1", "198.19.0.1", "224.0.0.1", "255.255.255.255", "::", "::1",
        "::ffff:10.0.0.1", "::10.0.0.1", "64:ff9b::a00:1", "2001::1", "2002:a00:1::", "fc00::1",
        "fe80::1", "fe80::1%1", "ff02::1"
      })
  void refusesAddressesThatAreNotPublic(String address) {
    assertThat(DEFAULT.allowsHost(address)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"11.0.0.0", "100.128.0.0", "172.32.0.0", "223.255.255.255", "2600::1"})
  void allowsPublicAddresses(String address) {
    assertThat(DEFAULT.allowsHost(address)).isTrue();
  }

  @Test
  void allowsOnlyTheNetworksOfTheOperator() {
    AddressPolicy policy = new AddressPolicy(List.of("10.1.0.0/16", " ::1/128"));
    assertThat(List.of("10.1.255.1", "::1")).allMatch(policy::allowsHost);
    assertThat(List.of("10.2.0.1", "127.0.0.1", "::2")).noneMatch(policy::allowsHost);
  }

  @ParameterizedTest
  @ValueSource(strings = {"10.0.0.0", "10.0.0.0/33", "host.test/8", "10.0.0.0/x"})
  void refusesMalformedNetworks(String network) {
    assertThatIllegalArgumentException().isThrownBy(() -> new AddressPolicy(List.of(network)));
  }
}
