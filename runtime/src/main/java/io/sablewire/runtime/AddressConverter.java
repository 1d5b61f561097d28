package io.sablewire.runtime;

import com.google.common.net.HostAndPort;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a HOST:PORT flag value. */
public final class AddressConverter implements ITypeConverter<HostAndPort> {
  @Override
  public HostAndPort convert(String value) {
    HostAndPort address = HostAndPort.fromString(value.strip());
    if (!address.hasPort() || address.getHost().isEmpty()) {
      throw new TypeConversionException("expected HOST:PORT, got '%s'".formatted(value));
    }
    return address;
  }
}
