package io.sablewire.core.compile;

import io.sablewire.core.model.DnssecRules;
import io.sablewire.core.model.SecondarySettings;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.ZoneSettings;

/** The settings that edge nodes apply at query time. */
public record QuerySettings(
    int minTtl, boolean flattenCnames, boolean isExpired, boolean isPresigned) {
  public static QuerySettings from(ZoneSettings settings) {
    return new QuerySettings(
        settings.getValue(Setting.MIN_TTL, Setting.Input.QUERY).intValue(),
        settings.getValue(Setting.FLATTEN_CNAMES, Setting.Input.QUERY).booleanValue(),
        SecondarySettings.isExpired(settings),
        DnssecRules.isPresigned(settings));
  }
}
