package io.sablewire.zonedb.query;

import io.sablewire.core.model.Zone;

/**
 * A zone or its tombstone.
 *
 * @param zoneVersion the domain version of this zone's last change
 * @param domainVersion the domain's current version
 */
public record ZoneRow(
    Zone zone, String account, long zoneVersion, long domainVersion, boolean isDeleted) {}
