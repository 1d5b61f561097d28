package io.sablewire.systemtests.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.base.Ascii;
import com.google.common.io.Resources;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;

/** The OpenAPI file, against which every response in these tests is validated. */
final class OpenApiFile {
  static final String RESOURCE_NAME = "web/openapi.yaml";
  static final JsonNode DOCUMENT = readDocument();
  private static final SchemaRegistry SCHEMAS =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

  private OpenApiFile() {}

  static JsonNode resolveReference(JsonNode node) {
    return node.has("$ref") ? DOCUMENT.at(node.get("$ref").asText().substring(1)) : node;
  }

  static void validateResponse(
      String method, String path, int status, String contentType, JsonNode body) {
    JsonNode responses = findOperation(method, path).path("responses");
    JsonNode response =
        status < 400
            ? resolveReference(responses.path(Integer.toString(status)))
            : DOCUMENT.at("/components/responses/Problem");
    JsonNode schema = response.path("content").path(contentType).path("schema");
    assertThat(schema.isObject())
        .as("%s %s documents status=%s type=%s", method, path, status, contentType)
        .isTrue();
    ObjectNode root = schema.deepCopy();
    root.set("components", DOCUMENT.get("components"));
    assertThat(SCHEMAS.getSchema(root).validate(body))
        .as("%s %s: %s", method, path, body)
        .isEmpty();
  }

  private static JsonNode findOperation(String method, String path) {
    for (Map.Entry<String, JsonNode> item : DOCUMENT.get("paths").properties()) {
      if (path.matches(item.getKey().replaceAll("\\{\\w+}", "[^/]+"))) {
        return item.getValue().path(Ascii.toLowerCase(method));
      }
    }
    return DOCUMENT.path(path);
  }

  private static JsonNode readDocument() {
    try (InputStream input = Resources.getResource(RESOURCE_NAME).openStream()) {
      return new YAMLMapper().readTree(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
