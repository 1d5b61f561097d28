package io.sablewire.core.model;

/**
 * A zone that is not deleted. Its records are the rows of {@code generation}.
 *
 * @param serial its SOA serial, which changes to other zones of the domain do not move. A secondary
 *     zone has its primary's, and a presigned one the signed serial, whatever number a write or a
 *     restore has computed.
 */
public record Zone(
    long id,
    DnsName domain,
    ZoneStatus status,
    ZoneSettings settings,
    long generation,
    long serial) {
  public Zone {
    serial =
        SecondarySettings.isTransferred(settings) || DnssecRules.isPresigned(settings)
            ? settings.getValue(Setting.SOA_SERIAL, Setting.Input.NONE).longValue()
            : Serials.wrapNumber(serial);
  }

  public Zone withState(ZoneStatus newStatus, ZoneSettings newSettings) {
    return new Zone(id, domain, newStatus, newSettings, generation, serial);
  }

  public Zone withGeneration(long newGeneration) {
    return new Zone(id, domain, status, settings, newGeneration, serial);
  }

  public Zone withSerial(long newSerial) {
    return new Zone(id, domain, status, settings, generation, newSerial);
  }
}
