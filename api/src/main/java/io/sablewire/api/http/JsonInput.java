package io.sablewire.api.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Ascii;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A value in a request body. Accessors never coerce; a mismatch answers 422 with the value's path,
 * such as {@code rrsets[2].ttl}.
 */
public final class JsonInput {
  private static final int MAX_NESTING_DEPTH = 16;
  private static final int MAX_TOKEN_COUNT = 1_000_000;
  private static final int MAX_QUOTED_CHARACTERS = 100;
  private static final ObjectMapper MAPPER =
      new ObjectMapper(
          JsonFactory.builder()
              .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
              .streamReadConstraints(
                  StreamReadConstraints.builder()
                      .maxNestingDepth(MAX_NESTING_DEPTH)
                      .maxTokenCount(MAX_TOKEN_COUNT)
                      .build())
              .build());

  private final JsonNode node;
  private final @Nullable JsonInput parent;
  // A member name or an array index. The path is only formatted for an error.
  private final Object selector;

  private JsonInput(JsonNode node, @Nullable JsonInput parent, Object selector) {
    this.node = node;
    this.parent = parent;
    this.selector = selector;
  }

  static JsonInput createEmptyObject() {
    return new JsonInput(MAPPER.createObjectNode(), null, "body");
  }

  static JsonInput parseObject(byte[] bytes) {
    try (JsonParser parser = MAPPER.createParser(bytes)) {
      JsonNode node = MAPPER.readTree(parser);
      if (node == null || !node.isObject() || parser.nextToken() != null) {
        throw new ApiException(400, "The request body must be exactly one JSON object");
      }
      return new JsonInput(node, null, "body");
    } catch (JsonProcessingException e) {
      JsonLocation location = e.getLocation();
      String position =
          location == null
              ? ""
              : " at line %d, column %d".formatted(location.getLineNr(), location.getColumnNr());
      throw new ApiException(400, "Invalid JSON" + position + ": " + e.getOriginalMessage());
    } catch (IOException e) {
      throw new ApiException(400, "Invalid JSON: " + e.getMessage());
    }
  }

  /** Requires an object that has no members other than {@code memberNames}. */
  public JsonInput allowOnly(String... memberNames) {
    List<String> allowedNames = List.of(memberNames);
    for (Map.Entry<String, JsonNode> member : getObject().properties()) {
      if (!allowedNames.contains(member.getKey())) {
        throw createError(
            "unknown member \"%s\"; expected one of %s"
                .formatted(abbreviateText(member.getKey()), allowedNames));
      }
    }
    return this;
  }

  /** Returns the member, or null if it is absent or JSON null. */
  public @Nullable JsonInput findMember(String name) {
    JsonNode member = getObject().get(name);
    return member == null || member.isNull() ? null : new JsonInput(member, this, name);
  }

  public JsonInput getMember(String name) {
    JsonInput member = findMember(name);
    if (member == null) {
      throw createError("member \"%s\" is required".formatted(name));
    }
    return member;
  }

  public JsonNode getObject() {
    requireType(node.isObject(), "an object");
    return node;
  }

  /** Returns {@code value} under this value's path, for an input that is derived from this one. */
  public JsonInput withValue(JsonNode value) {
    return new JsonInput(value, parent, selector);
  }

  public boolean getBoolean() {
    requireType(node.isBoolean(), "true or false");
    return node.booleanValue();
  }

  public List<JsonInput> getElements() {
    requireType(node.isArray(), "an array");
    List<JsonInput> elements = new ArrayList<>(node.size());
    for (int index = 0; index < node.size(); index++) {
      elements.add(new JsonInput(node.get(index), this, index));
    }
    return elements;
  }

  /** Returns the value of an optional boolean member, which defaults to false. */
  public boolean isMemberTrue(String name) {
    JsonInput member = findMember(name);
    return member != null && member.getBoolean();
  }

  /** Returns an integer from 0 to 2^31 - 1. */
  public int getNonNegativeInteger() {
    requireType(
        node.isNumber()
            && node.canConvertToExactIntegral()
            && node.canConvertToInt()
            && node.intValue() >= 0,
        "an integer from 0 to 2147483647");
    return node.intValue();
  }

  public long getNonNegativeLong() {
    requireType(
        node.isIntegralNumber() && node.canConvertToLong() && node.longValue() >= 0,
        "a non-negative integer");
    return node.longValue();
  }

  /** Parses a string. An {@link IllegalArgumentException} from {@code parser} answers 422. */
  public <T> T parseText(Function<String, T> parser) {
    requireType(node.isTextual(), "a string");
    try {
      return parser.apply(node.textValue());
    } catch (IllegalArgumentException e) {
      throw createError(String.valueOf(e.getMessage()));
    }
  }

  /** Returns a 422 error about this value. */
  public ApiException createError(String reason) {
    return new ApiException(422, "Invalid %s: %s".formatted(formatPath(), reason));
  }

  private void requireType(boolean matches, String expected) {
    if (!matches) {
      throw createError("expected %s, got %s".formatted(expected, abbreviateText(node.toString())));
    }
  }

  private String formatPath() {
    if (parent == null || parent.parent == null) {
      return selector.toString();
    }
    return parent.formatPath()
        + (selector instanceof Integer ? "[" + selector + "]" : "." + selector);
  }

  private static String abbreviateText(String text) {
    return Ascii.truncate(text, MAX_QUOTED_CHARACTERS, "...");
  }
}
