package io.sablewire.api.routes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Longs;
import io.sablewire.api.write.WriteRequest;
import io.sablewire.api.write.ZoneWriter;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.ZoneSettings;
import io.sablewire.runtime.Node;
import io.sablewire.runtime.UsageException;
import io.sablewire.zonedb.SettingDefaults;
import io.sablewire.zonedb.ZoneDatabase;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The deployment's nameservers and SOA fields. They are stored in a zone when it is created or a
 * setting is reset, because edge keys must depend on the database alone.
 */
public final class DefaultSettings {
  @Option(
      names = "--default-nameservers",
      paramLabel = "NAME",
      split = ",",
      description = "Apex NS records of new zones. Default: ns1 and ns2.sablewire.example.")
  @Nullable List<String> nameservers;

  @Option(
      names = "--default-apex-setting",
      paramLabel = "NAME=VALUE",
      split = ",",
      description =
          "ns_ttl or a soa_* setting of new zones, such as soa_rname=dns@example.com. soa_mname defaults to the first of --default-nameservers.")
  Map<String, String> apexSettings = new LinkedHashMap<>();

  /** Validates the flags, and returns a function that adds the defaults to a writer's requests. */
  public UnaryOperator<ZoneWriter> createDecorator() {
    ObjectNode defaults = parseDefaults();
    return writer ->
        defaults.isEmpty() ? writer : request -> writer.submit(addDefaults(request, defaults));
  }

  /** Makes the defaults known to the database's {@code update_zone_settings}. */
  public void publishDefaults(Node node, ZoneDatabase database) {
    ObjectNode defaults = parseDefaults();
    SettingDefaults stored = new SettingDefaults(database, defaults.toString());
    stored.storeDefaults();
    if (!defaults.isEmpty()) {
      node.startThread("setting-defaults", stored::refreshDefaults);
    }
  }

  private ObjectNode parseDefaults() {
    ObjectNode defaults = JsonNodeFactory.instance.objectNode();
    if (nameservers != null && !nameservers.isEmpty()) {
      nameservers.stream()
          .map(String::strip)
          .forEach(defaults.putArray(Setting.NAMESERVERS.toString())::add);
      defaults.put(Setting.SOA_MNAME.toString(), nameservers.getFirst().strip());
    }
    apexSettings.forEach(
        (name, value) -> {
          Setting setting =
              Setting.find(name.strip())
                  .filter(
                      found ->
                          found.getInput() == Setting.Input.APEX && found != Setting.NAMESERVERS)
                  .orElseThrow(
                      () ->
                          new UsageException(
                              "--default-apex-setting takes ns_ttl and the soa_* settings, not %s",
                              name));
          Long seconds =
              setting.getFormat() == Setting.Format.SECONDS ? Longs.tryParse(value.strip()) : null;
          defaults.set(
              setting.toString(),
              seconds == null ? defaults.textNode(value.strip()) : defaults.numberNode(seconds));
        });
    try {
      return ZoneSettings.validatePatch(defaults);
    } catch (InvalidInputException e) {
      throw new UsageException("Invalid default for new zones: %s", String.valueOf(e.getMessage()));
    }
  }

  private static WriteRequest addDefaults(WriteRequest request, ObjectNode defaults) {
    return switch (request) {
      case WriteRequest.CreateZone create ->
          new WriteRequest.CreateZone(
              create.domain(),
              create.account(),
              create.status(),
              defaults.deepCopy().setAll(create.settings().deepCopy().removeNulls()),
              create.allowsTakeover(),
              create.guard(),
              create.isAbandoned());
      case WriteRequest.UpdateZone update
          when update.settings().valueStream().anyMatch(JsonNode::isNull) -> {
        ObjectNode patch = update.settings().deepCopy();
        defaults.properties().stream()
            .filter(entry -> patch.path(entry.getKey()).isNull())
            .forEach(entry -> patch.set(entry.getKey(), entry.getValue()));
        yield new WriteRequest.UpdateZone(
            update.target(), update.status(), patch, update.allowsTakeover());
      }
      case WriteRequest.DryRun(WriteRequest.ZoneWrite write) ->
          new WriteRequest.DryRun((WriteRequest.ZoneWrite) addDefaults(write, defaults));
      default -> request;
    };
  }
}
