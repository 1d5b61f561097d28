package io.sablewire.launcher.node;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.sablewire.runtime.UsageException;
import java.io.IOException;
import java.nio.file.Path;

/** Reads and writes records as JSON with snake_case members. */
public final class JsonFiles {
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL);

  private JsonFiles() {}

  public static <T> T read(Path file, Class<T> type) {
    try {
      return MAPPER.readValue(file.toFile(), type);
    } catch (IOException e) {
      throw new UsageException("Cannot read %s: %s", file, e);
    }
  }

  public static void write(Path file, Object value) throws IOException {
    PrivateFiles.write(file, formatJson(value) + "\n");
  }

  public static String formatJson(Object value) throws JsonProcessingException {
    return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value);
  }
}
