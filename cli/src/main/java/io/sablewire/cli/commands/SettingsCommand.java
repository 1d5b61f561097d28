package io.sablewire.cli.commands;

import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code settings} commands. */
@Command(name = "settings", description = "Shows and changes a zone's settings.")
public final class SettingsCommand {
  @Command(name = "show", description = "Shows every setting, defaults included.")
  int showSettings(
      @Mixin SessionOptions options,
      @Parameters(paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION) String zone) {
    return options.runSession(
        session ->
            session.printer().printObject(session.findZone(zone).json().required("settings")));
  }

  @Command(name = "set", description = "Changes settings atomically.")
  int setSettings(
      @Mixin SessionOptions options, @Mixin WaitOptions wait, @Mixin SettingArguments settings) {
    Map<String, ?> body = settings.createBody();
    return options.runSession(
        session -> {
          String zoneId = session.findZone(settings.zone).getId();
          session.reportWrite(zoneId, session.client().updateZone(zoneId, body).join(), wait);
        });
  }
}
