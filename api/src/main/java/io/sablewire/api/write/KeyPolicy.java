package io.sablewire.api.write;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sablewire.core.dnssec.KeyCommand;
import io.sablewire.core.dnssec.KeySet;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.ZoneSettings;
import java.util.Objects;

/** Applies the {@link KeyCommand} of a settings patch to a zone's DNSSEC keys. */
final class KeyPolicy {
  private KeyPolicy() {}

  /** Returns {@code patch} with the resulting keys, if they differ, in place of its command. */
  static ObjectNode resolvePatch(DnsName domain, ZoneSettings stored, ObjectNode patch) {
    JsonNode command = patch.get(KeyCommand.PATCH_MEMBER);
    ObjectNode resolved = command == null ? patch : applyCommand(domain, stored, patch, command);
    if (command != null || patch.has(Setting.NOTIFY_TARGETS.toString())) {
      checkNotifyTargets(stored.applyPatch(resolved));
    }
    return resolved;
  }

  private static ObjectNode applyCommand(
      DnsName domain, ZoneSettings stored, ObjectNode patch, JsonNode command) {
    KeySet current = KeySet.find(stored);
    KeySet next;
    try {
      next = KeyCommand.parse(command).applyTo(domain, current);
    } catch (KeyCommand.ConflictException e) {
      throw new WriteException(WriteException.Reason.CONFLICT, String.valueOf(e.getMessage()), e);
    }
    ObjectNode resolved = patch.deepCopy().without(KeyCommand.PATCH_MEMBER);
    return Objects.equals(current, next)
        ? resolved
        : resolved.set(
            Setting.DNSSEC_KEYS.toString(), next == null ? resolved.nullNode() : next.toJson());
  }

  private static void checkNotifyTargets(ZoneSettings settings) {
    if (KeySet.find(settings) != null
        && !settings.getValue(Setting.NOTIFY_TARGETS, Setting.Input.NONE).isEmpty()) {
      throw new InvalidInputException(
          "A zone with DNSSEC cannot have notify_targets: it is signed at query time, so its secondaries would serve it unsigned, and validators would reject their answers");
    }
  }
}
