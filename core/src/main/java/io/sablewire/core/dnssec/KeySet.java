package io.sablewire.core.dnssec;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.core.model.InvalidInputException;
import io.sablewire.core.model.Labels;
import io.sablewire.core.model.Setting;
import io.sablewire.core.model.ZoneSettings;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a signed zone, and the transitions between their states: the pre-publication rollover
 * of a ZSK and the double-KSK rollover (RFC 7583 sections 3.2.1 and 3.3.1), and the switch-off.
 *
 * @param rolloverState {@code state}, or the state that a switch-off has interrupted
 * @param otherKey the successor of {@code ksk} or {@code zsk} while it is being published, and then
 *     the predecessor; null outside a rollover
 * @param dueAt the end of the state's wait; null until every edge node serves the state
 */
public record KeySet(
    SigningState state,
    SigningState rolloverState,
    ZoneKey ksk,
    ZoneKey zsk,
    @Nullable ZoneKey otherKey,
    @Nullable Instant dueAt) {

  public static KeySet create(ZoneKey ksk, ZoneKey zsk) {
    return create(SigningState.SIGNED, ksk, zsk, null);
  }

  private static KeySet create(
      SigningState state, ZoneKey ksk, ZoneKey zsk, @Nullable ZoneKey otherKey) {
    return new KeySet(state, state, ksk, zsk, otherKey, null);
  }

  /** Returns null if the zone is not signed. */
  public static @Nullable KeySet find(ZoneSettings settings) {
    JsonNode json = settings.getValue(Setting.DNSSEC_KEYS, Setting.Input.APEX);
    return json.isNull() ? null : parse(json);
  }

  /** Returns the keys of the DNSKEY RRset. */
  public List<ZoneKey> listKeys() {
    return otherKey == null ? List.of(ksk, zsk) : List.of(ksk, zsk, otherKey);
  }

  /** Returns the keys that make signatures: every KSK, and one ZSK. */
  List<ZoneKey> listSigningKeys() {
    return otherKey != null && otherKey.isKsk() ? listKeys() : List.of(ksk, zsk);
  }

  /** Returns the keys whose DS the parent should have. */
  public List<ZoneKey> listParentKeys() {
    if (state.isSwitchingOff()) {
      return List.of();
    }
    return state == SigningState.KSK_PUBLISHING
        ? List.of(ksk, requireNonNull(otherKey))
        : List.of(ksk);
  }

  /** Returns whether a parent with {@code dsRdata} lets the KSK rollover or switch-off continue. */
  public boolean isSatisfiedBy(DnsName domain, List<Bytes> dsRdata) {
    return state.isSwitchingOff()
        ? dsRdata.isEmpty()
        : dsRdata.stream().anyMatch(rdata -> ksk.matchesDs(domain, rdata));
  }

  public KeySet startRollover(ZoneKey successor) {
    checkState(state == SigningState.SIGNED, "Cannot start a rollover in state=%s", state);
    return create(
        successor.isKsk() ? SigningState.KSK_PUBLISHING : SigningState.ZSK_PUBLISHING,
        ksk,
        zsk,
        successor);
  }

  /** Keeps all keys, because caches may depend on those of an interrupted rollover. */
  public KeySet switchOff() {
    return state.isSwitchingOff() ? this : withState(SigningState.AWAITING_DS_REMOVAL);
  }

  /** Cancels a switch-off. An interrupted rollover repeats its wait, and its check of the DS. */
  public KeySet switchOn() {
    if (!state.isSwitchingOff()) {
      return this;
    }
    return withState(
        rolloverState == SigningState.KSK_RETIRING ? SigningState.AWAITING_DS : rolloverState);
  }

  /** Returns the keys after the state's wait or condition; null at the end of a switch-off. */
  public @Nullable KeySet advance() {
    return switch (state) {
      case SIGNED -> this;
      case ZSK_PUBLISHING -> create(SigningState.ZSK_RETIRING, ksk, requireNonNull(otherKey), zsk);
      case KSK_PUBLISHING -> create(SigningState.AWAITING_DS, requireNonNull(otherKey), zsk, ksk);
      case AWAITING_DS -> withState(SigningState.KSK_RETIRING);
      case ZSK_RETIRING, KSK_RETIRING -> create(ksk, zsk);
      case AWAITING_DS_REMOVAL -> withState(SigningState.DISABLING);
      case DISABLING -> null;
    };
  }

  /** Returns whether the state relies on an earlier check of the parent's DS RRset. */
  public boolean reliesOnParent() {
    return state == SigningState.KSK_RETIRING || state == SigningState.DISABLING;
  }

  /** Waits for the parent again, which has undone its change. */
  public KeySet awaitParentAgain() {
    checkState(reliesOnParent(), "state=%s does not follow a check of the parent", state);
    return withState(
        state.isSwitchingOff() ? SigningState.AWAITING_DS_REMOVAL : SigningState.AWAITING_DS);
  }

  public KeySet withDueAt(Instant time) {
    return new KeySet(state, rolloverState, ksk, zsk, otherKey, time);
  }

  private KeySet withState(SigningState next) {
    return new KeySet(next, next.isSwitchingOff() ? rolloverState : next, ksk, zsk, otherKey, null);
  }

  /** Returns the value of the setting {@code dnssec_keys}. A trigger reads its {@code state}. */
  public ObjectNode toJson() {
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("state", state.toString())
            .put("rollover_state", rolloverState.toString());
    json.set("ksk", ksk.toJson());
    json.set("zsk", zsk.toJson());
    if (otherKey != null) {
      json.set("other_key", otherKey.toJson());
    }
    return dueAt == null ? json : json.put("due_at", dueAt.toString());
  }

  static KeySet parse(JsonNode json) {
    return new KeySet(
        parseState(json.path("state")),
        parseState(json.path("rollover_state")),
        ZoneKey.parse(json.path("ksk")),
        ZoneKey.parse(json.path("zsk")),
        json.has("other_key") ? ZoneKey.parse(json.path("other_key")) : null,
        json.has("due_at") ? Instant.parse(json.path("due_at").asText()) : null);
  }

  private static SigningState parseState(JsonNode label) {
    return Labels.findConstant(SigningState.class, label.asText())
        .orElseThrow(
            () -> new InvalidInputException("Invalid DNSSEC keys: unknown state=" + label));
  }
}
