package io.sablewire.edge.alias;

import io.sablewire.core.model.DnsName;

/**
 * The addresses of one type at a target that is not hosted.
 *
 * @param zoneId the zone whose ALIAS needs them. Zones share no entry, so none waits in another's
 *     queue.
 */
public record TargetKey(long zoneId, DnsName target, int type) {}
