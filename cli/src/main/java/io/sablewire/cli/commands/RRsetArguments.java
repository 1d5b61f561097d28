package io.sablewire.cli.commands;

import io.sablewire.cli.client.RRsetEdit;
import picocli.CommandLine.Parameters;

/** The arguments that name one RRset. */
sealed class RRsetArguments permits RecordArguments {
  @Parameters(index = "0", paramLabel = "ZONE", description = Session.ZONE_DESCRIPTION)
  private String zone;

  @Parameters(index = "1", paramLabel = "NAME", description = ZoneReference.NAME_DESCRIPTION)
  String name;

  @Parameters(index = "2", paramLabel = "TYPE")
  String type;

  ZoneReference findZone(Session session) {
    return session.findZone(zone);
  }

  RRsetEdit createDeletion(ZoneReference zone) {
    return RRsetEdit.remove(zone.qualifyName(name), type);
  }
}
