package io.sablewire.api.routes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Longs;
import io.sablewire.api.write.WriteException;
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
import java.util.concurrent.CompletableFuture;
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
      description = "Apex NS records of new zones. Without it, each new zone must name its own.")
  @Nullable List<String> nameservers;

  @Option(
      names = "--default-apex-setting",
      paramLabel = "NAME=VALUE",
      split = ",",
      description =
          "ns_ttl or a soa_* setting of new zones, such as soa_rname=dns@example.com. soa_mname defaults to the first nameserver, and soa_rname to hostmaster in its domain.")
  Map<String, String> apexSettings = new LinkedHashMap<>();

  @Option(
      names = "--allow-example-nameservers",
      description = "For trials: a zone without nameservers gets ns1 and ns2.sablewire.example.")
  boolean allowsExampleNames;

  /** Validates the flags, and returns a function that adds the defaults to a writer's requests. */
  public UnaryOperator<ZoneWriter> createDecorator() {
    ObjectNode defaults = parseDefaults();
    return writer ->
        request -> {
          WriteRequest completed;
          try {
            completed = addDefaults(request, defaults);
          } catch (WriteException e) {
            return CompletableFuture.failedFuture(e);
          }
          return writer.submit(completed);
        };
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
      return ZoneSettings.validatePatch(addSoaNames(defaults));
    } catch (InvalidInputException e) {
      throw new UsageException("Invalid default for new zones: %s", String.valueOf(e.getMessage()));
    }
  }

  /** Derives the absent SOA names from the first nameserver, if {@code settings} has one. */
  private static ObjectNode addSoaNames(ObjectNode settings) {
    JsonNode first = settings.path(Setting.NAMESERVERS.toString()).path(0);
    if (first.isTextual()) {
      settings.putIfAbsent(Setting.SOA_MNAME.toString(), first);
      // RFC 2142, section 7. The first label is kept unless two others follow it.
      String domain = first.textValue().replaceFirst("^[^.\\\\]+\\.(?=[^.]+\\.[^.])", "");
      settings.putIfAbsent(Setting.SOA_RNAME.toString(), settings.textNode("hostmaster." + domain));
    }
    return settings;
  }

  private ObjectNode completeNewSettings(ObjectNode settings) {
    if (allowsExampleNames) {
      return settings;
    }
    if (!settings.hasNonNull(Setting.NAMESERVERS.toString())) {
      throw createMissingDefaultError(Setting.NAMESERVERS);
    }
    return addSoaNames(settings);
  }

  private static WriteException createMissingDefaultError(Setting setting) {
    return new WriteException(
        WriteException.Reason.INVALID,
        ("The deployment has no default for setting=%s. Give the zone a value, or start the API nodes with"
                + " --default-nameservers (deploy generate --set api:default-nameservers=NAME,NAME)")
            .formatted(setting));
  }

  private WriteRequest addDefaults(WriteRequest request, ObjectNode defaults) {
    return switch (request) {
      case WriteRequest.CreateZone create ->
          new WriteRequest.CreateZone(
              create.domain(),
              create.account(),
              create.status(),
              completeNewSettings(
                  defaults.deepCopy().setAll(create.settings().deepCopy().removeNulls())),
              create.allowsTakeover(),
              create.guard(),
              create.isAbandoned());
      case WriteRequest.UpdateZone update
          when update.settings().valueStream().anyMatch(JsonNode::isNull) -> {
        ObjectNode patch = update.settings().deepCopy();
        defaults.properties().stream()
            .filter(entry -> patch.path(entry.getKey()).isNull())
            .forEach(entry -> patch.set(entry.getKey(), entry.getValue()));
        for (Setting setting : List.of(Setting.NAMESERVERS, Setting.SOA_MNAME, Setting.SOA_RNAME)) {
          if (!allowsExampleNames && patch.path(setting.toString()).isNull()) {
            throw createMissingDefaultError(setting);
          }
        }
        yield new WriteRequest.UpdateZone(
            update.target(), update.status(), patch, update.allowsTakeover());
      }
      case WriteRequest.DryRun(WriteRequest.ZoneWrite write) ->
          new WriteRequest.DryRun((WriteRequest.ZoneWrite) addDefaults(write, defaults));
      default -> request;
    };
  }
}
