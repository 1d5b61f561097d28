package io.sablewire.core.model;

import com.google.common.base.Ascii;
import java.util.Optional;

/** The lower-case form of enum constants in JSON, SQL, logs and metrics. */
public final class Labels {
  private Labels() {}

  public static String getLabel(Enum<?> constant) {
    return Ascii.toLowerCase(constant.name());
  }

  public static <E extends Enum<E>> Optional<E> findConstant(Class<E> type, String label) {
    for (E constant : type.getEnumConstants()) {
      if (getLabel(constant).equals(label)) {
        return Optional.of(constant);
      }
    }
    return Optional.empty();
  }
}
