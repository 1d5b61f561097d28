package io.sablewire.core.model;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The settings stored for a zone, which may include names that this program does not know. */
public final class ZoneSettings {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
  private static final Pattern EMAIL_ADDRESS = Pattern.compile("([^@\\\\]+)@([^@]+)");
  private static final Map<Setting, JsonNode> DEFAULT_VALUES =
      Maps.toMap(List.of(Setting.values()), setting -> readJson(setting.getDefaultJson()));
  private static final List<String> HIDDEN_NAMES =
      Stream.of(Setting.values())
          .filter(setting -> !setting.isPublic())
          .map(Setting::toString)
          .toList();

  public static final ZoneSettings DEFAULTS = new ZoneSettings(MAPPER.createObjectNode());

  private final ObjectNode stored;

  private ZoneSettings(ObjectNode stored) {
    this.stored = stored;
  }

  /** Reads the stored JSON object. Values are validated when they are read. */
  public static ZoneSettings parse(String json) {
    return json.equals("{}") ? DEFAULTS : new ZoneSettings(requireObject(readJson(json)));
  }

  /** Validates and normalizes a user's patch. Unknown names are refused; null resets a setting. */
  public static ObjectNode validatePatch(JsonNode patch) {
    ObjectNode normalized = MAPPER.createObjectNode();
    for (Map.Entry<String, JsonNode> entry : requireObject(patch).properties()) {
      Setting setting =
          Setting.find(entry.getKey())
              .filter(Setting::isPublic)
              .orElseThrow(
                  () ->
                      new InvalidInputException(
                          "Unknown setting '%s': expected one of %s"
                              .formatted(entry.getKey(), Setting.listPublic())));
      JsonNode value =
          setting == Setting.SOA_RNAME ? convertEmailAddress(entry.getValue()) : entry.getValue();
      normalized.set(entry.getKey(), value.isNull() ? value : setting.normalize(value));
    }
    return normalized;
  }

  /** Converts an email address to the mailbox name of RFC 1035 section 8; keeps other values. */
  private static JsonNode convertEmailAddress(JsonNode value) {
    Matcher address = EMAIL_ADDRESS.matcher(value.asText());
    return address.matches()
        ? TextNode.valueOf(address.group(1).replace(".", "\\.") + "." + address.group(2))
        : value;
  }

  private static ObjectNode requireObject(JsonNode json) {
    if (json instanceof ObjectNode object) {
      return object;
    }
    throw new InvalidInputException("Settings must be a JSON object");
  }

  private static JsonNode readJson(String json) {
    try {
      return MAPPER.readTree(json);
    } catch (JsonProcessingException e) {
      throw new InvalidInputException("Settings are not valid JSON: " + e.getOriginalMessage(), e);
    }
  }

  public ZoneSettings applyPatch(ObjectNode patch) {
    ObjectNode patched = stored.deepCopy().setAll(patch.deepCopy());
    return new ZoneSettings(patched.removeNulls());
  }

  /** Returns the stored settings, without defaults. */
  public ObjectNode toStoredJson() {
    return stored.deepCopy();
  }

  /** Returns the patch that gives the settings {@code names} their present stored values again. */
  public ObjectNode createUndoPatch(List<String> names) {
    ObjectNode patch = MAPPER.createObjectNode();
    names.forEach(name -> patch.set(name, stored.get(name)));
    return patch.deepCopy();
  }

  /** Returns a setting's value for the compiler input that {@link Setting} declares for it. */
  public JsonNode getValue(Setting setting, Setting.Input reader) {
    checkArgument(
        setting.getInput() == reader, "setting=%s is not part of input=%s", setting, reader);
    JsonNode value = stored.get(setting.toString());
    return value == null || value.isNull()
        ? requireNonNull(DEFAULT_VALUES.get(setting))
        : setting.normalize(value);
  }

  boolean hasValue(Setting setting) {
    return !stored.isEmpty() && stored.hasNonNull(setting.toString());
  }

  /** Returns every public setting, defaults included, and any stored unknown one. */
  public ObjectNode toEffectiveJson() {
    ObjectNode effective = MAPPER.createObjectNode();
    DEFAULT_VALUES.forEach((setting, value) -> effective.set(setting.toString(), value.deepCopy()));
    effective.setAll(stored.deepCopy().removeNulls());
    return effective.without(HIDDEN_NAMES);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ZoneSettings settings && stored.equals(settings.stored);
  }

  @Override
  public int hashCode() {
    return stored.hashCode();
  }

  /** Returns the stored JSON object. */
  @Override
  public String toString() {
    return stored.toString();
  }
}
