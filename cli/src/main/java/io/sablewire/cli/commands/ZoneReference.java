package io.sablewire.cli.commands;

import com.fasterxml.jackson.databind.JsonNode;
import io.sablewire.cli.client.ApiClient;
import io.sablewire.core.model.DnsName;

/** A zone as the API returned it. */
record ZoneReference(JsonNode json) {
  static final String NAME_DESCRIPTION =
      "A name relative to the zone, @ for the apex, or a name that ends in the zone's name.";

  String getId() {
    return json.required("id").asText();
  }

  String getPath() {
    return ApiClient.getZonePath(getId());
  }

  /** Returns the absolute form of a name as described by {@link #NAME_DESCRIPTION}. */
  String qualifyName(String name) {
    DnsName apex = DnsName.parse(json.required("name").asText());
    if (name.equals("@")) {
      return apex.toString();
    }
    DnsName parsed = DnsName.parse(name);
    return (name.endsWith(".") || parsed.isWithin(apex) ? parsed : apex.resolve(parsed.key()))
        .toString();
  }
}
