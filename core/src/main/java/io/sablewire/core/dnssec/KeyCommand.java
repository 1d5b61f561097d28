package io.sablewire.core.dnssec;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.errorprone.annotations.FormatMethod;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change of a zone's keys, which the write path applies to the stored ones under the domain lock.
 * It travels in a settings patch as the member {@link #PATCH_MEMBER}, which no client can send and
 * which is never stored. Keys are generated beforehand, so the lock is not held for that.
 */
public sealed interface KeyCommand {
  String PATCH_MEMBER = "dnssec_command";

  /** The command does not fit the zone's state. */
  final class ConflictException extends RuntimeException {
    @FormatMethod
    ConflictException(String format, Object... arguments) {
      super(format.formatted(arguments));
    }
  }

  /** Returns the keys that follow {@code current}; null stands for none. */
  @Nullable KeySet applyTo(DnsName domain, @Nullable KeySet current);

  ObjectNode toJson();

  /** Returns a settings patch that holds only this command. */
  default ObjectNode toPatch() {
    return JsonNodeFactory.instance.objectNode().set(PATCH_MEMBER, toJson());
  }

  static KeyCommand parse(JsonNode json) {
    String action = json.path("action").asText();
    return switch (action) {
      case "switch_on" -> new SwitchOn(KeySet.parse(json.path("keys")));
      case "switch_off" -> new SwitchOff();
      case "rollover" -> new Rollover(ZoneKey.parse(json.path("key")));
      case "confirm_ds" ->
          new ConfirmDs(
              json.path("ds").valueStream().map(hex -> Bytes.parseHex(hex.asText())).toList());
      case "replace" ->
          new Replace(
              KeySet.parse(json.path("expected")),
              json.has("next") ? KeySet.parse(json.path("next")) : null);
      default -> throw new IllegalArgumentException("Unknown DNSSEC command action=" + action);
    };
  }

  private static ObjectNode createJson(String action) {
    return JsonNodeFactory.instance.objectNode().put("action", action);
  }

  private static Object getState(@Nullable KeySet keys) {
    return keys == null ? SigningState.OFF : keys.state();
  }

  /** {@code newKeys} are used only if the zone has none. */
  record SwitchOn(KeySet newKeys) implements KeyCommand {
    @Override
    public KeySet applyTo(DnsName domain, @Nullable KeySet current) {
      return current == null ? newKeys : current.switchOn();
    }

    @Override
    public ObjectNode toJson() {
      return createJson("switch_on").set("keys", newKeys.toJson());
    }
  }

  record SwitchOff() implements KeyCommand {
    @Override
    public @Nullable KeySet applyTo(DnsName domain, @Nullable KeySet current) {
      return current == null ? null : current.switchOff();
    }

    @Override
    public ObjectNode toJson() {
      return createJson("switch_off");
    }
  }

  record Rollover(ZoneKey successor) implements KeyCommand {
    @Override
    public KeySet applyTo(DnsName domain, @Nullable KeySet current) {
      if (current == null || current.state() != SigningState.SIGNED) {
        throw new ConflictException(
            "Cannot start a rollover of %s in state=%s: it needs state=signed",
            domain, getState(current));
      }
      // Validators limit the keys that they try for one tag (CVE-2023-50387).
      if (current.listKeys().stream().anyMatch(key -> key.getKeyTag() == successor.getKeyTag())) {
        throw new ConflictException(
            "The new key of %s has key_tag=%d, which is in use; repeat the request",
            domain, successor.getKeyTag());
      }
      return current.startRollover(successor);
    }

    @Override
    public ObjectNode toJson() {
      return createJson("rollover").set("key", successor.toJson());
    }
  }

  /** States that the parent publishes exactly {@code dsRdata}. */
  record ConfirmDs(List<Bytes> dsRdata) implements KeyCommand {
    @Override
    public @Nullable KeySet applyTo(DnsName domain, @Nullable KeySet current) {
      if (current == null || !current.state().awaitsParent()) {
        throw new ConflictException(
            "Cannot confirm the DS records of %s in state=%s: it needs state=%s or %s",
            domain, getState(current), SigningState.AWAITING_DS, SigningState.AWAITING_DS_REMOVAL);
      }
      if (current.isSatisfiedBy(domain, dsRdata)) {
        return current.advance();
      }
      throw current.state().isSwitchingOff()
          ? new ConflictException(
              "The parent still has a DS record for %s. Remove it first, or validators would reject the unsigned zone",
              domain)
          : new ConflictException(
              "The parent has no DS record for the new KSK of %s, with key_tag=%d. Add it first",
              domain, current.ksk().getKeyTag());
    }

    @Override
    public ObjectNode toJson() {
      ObjectNode json = createJson("confirm_ds");
      dsRdata.stream().map(Bytes::toHex).forEach(json.putArray("ds")::add);
      return json;
    }
  }

  /** A step that was computed from {@code expected}, and is void if the keys have changed since. */
  record Replace(KeySet expected, @Nullable KeySet next) implements KeyCommand {
    @Override
    public @Nullable KeySet applyTo(DnsName domain, @Nullable KeySet current) {
      if (!expected.equals(current)) {
        throw new ConflictException(
            "The DNSSEC keys of %s have changed since state=%s was read", domain, expected.state());
      }
      return next;
    }

    @Override
    public ObjectNode toJson() {
      ObjectNode json = createJson("replace").set("expected", expected.toJson());
      return next == null ? json : json.set("next", next.toJson());
    }
  }
}
