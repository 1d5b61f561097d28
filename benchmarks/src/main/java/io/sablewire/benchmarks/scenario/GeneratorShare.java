package io.sablewire.benchmarks.scenario;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** One of {@code count} generators that share a load. {@code index} starts at 0. */
record GeneratorShare(int index, int count) {
  static final GeneratorShare SOLE = new GeneratorShare(0, 1);

  /** Parses {@code NUMBER/COUNT}, where {@code NUMBER} starts at 1. */
  static final class Converter implements ITypeConverter<GeneratorShare> {
    private static final Pattern SHARE = Pattern.compile("([1-9][0-9]{0,2})/([1-9][0-9]{0,2})");

    @Override
    public GeneratorShare convert(String text) {
      Matcher matcher = SHARE.matcher(text);
      if (matcher.matches()) {
        int index = Integer.parseInt(matcher.group(1)) - 1;
        int count = Integer.parseInt(matcher.group(2));
        if (index < count) {
          return new GeneratorShare(index, count);
        }
      }
      throw new TypeConversionException(
          "'%s' is not NUMBER/COUNT with NUMBER from 1 to COUNT, such as 2/4".formatted(text));
    }
  }
}
