package io.sablewire.core.dnssec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyCommandTest {
  private static final DnsName DOMAIN = DnsName.parse("example.net");
  private static final ZoneKey KSK = createKey("0101", 1);
  private static final ZoneKey ZSK = createKey("0100", 2);
  private static final ZoneKey NEW_KSK = createKey("0101", 3);
  private static final ZoneKey NEW_ZSK = createKey("0100", 4);
  private static final KeySet SIGNED = KeySet.create(KSK, ZSK);

  private static ZoneKey createKey(String flags, int number) {
    return new ZoneKey(
        Bytes.parseHex(flags + "030d" + ("0" + number).repeat(64)), Bytes.parseHex("e" + number));
  }

  /** Applies {@code command} as it arrives in a patch. */
  private static KeySet applyCommand(KeyCommand command, KeySet keys) {
    return KeyCommand.parse(command.toJson()).applyTo(DOMAIN, keys);
  }

  @Test
  void computesTheDsOfRfc6605() {
    String key =
        "GojIhhXUN/u4v54ZQqGSnyhWJwaubCvTmeexv7bR6edbkrSqQpF64cYbcB7wNcP+e+MAnLr+Wi9xMWyQLc8NAA==";
    Bytes rdata = Bytes.parseHex("0101030d").concat(Bytes.wrap(Base64.getDecoder().decode(key)));
    assertThat(new ZoneKey(rdata, Bytes.EMPTY).computeDs(DOMAIN).toHex())
        .isEqualTo("d9600d02b4c8c1fe2e7477127b27115656ad6256f424625bf5c1e2770ce6d6e37df61d17");
  }

  @Test
  void publishesAZskBeforeAndAfterItSigns() {
    KeySet publishing = applyCommand(new KeyCommand.Rollover(NEW_ZSK), SIGNED);
    assertThat(publishing.listKeys()).containsExactlyInAnyOrder(KSK, ZSK, NEW_ZSK);
    assertThat(publishing.listSigningKeys()).containsExactly(KSK, ZSK);
    KeySet retiring = publishing.withDueAt(Instant.EPOCH).advance();
    assertThat(retiring.dueAt()).isNull();
    assertThat(retiring.listKeys()).containsExactlyInAnyOrder(KSK, ZSK, NEW_ZSK);
    assertThat(retiring.listSigningKeys()).containsExactly(KSK, NEW_ZSK);
    assertThat(retiring.advance()).isEqualTo(KeySet.create(KSK, NEW_ZSK));
  }

  @Test
  void retiresAKskOnlyAfterTheParentHasItsSuccessor() {
    KeySet publishing = applyCommand(new KeyCommand.Rollover(NEW_KSK), SIGNED);
    KeyCommand confirmation = new KeyCommand.ConfirmDs(List.of(NEW_KSK.computeDs(DOMAIN)));
    assertThat(publishing.listParentKeys()).containsExactly(KSK, NEW_KSK);
    assertConflict(confirmation, publishing);
    KeySet awaiting = publishing.advance();
    assertConflict(new KeyCommand.ConfirmDs(List.of(KSK.computeDs(DOMAIN))), awaiting);
    assertConflict(new KeyCommand.ConfirmDs(List.of()), awaiting);
    KeySet retiring = applyCommand(confirmation, awaiting);
    assertThat(retiring.listSigningKeys()).containsExactlyInAnyOrder(KSK, NEW_KSK, ZSK);
    assertThat(retiring.advance()).isEqualTo(KeySet.create(NEW_KSK, ZSK));

    KeySet interrupted = applyCommand(new KeyCommand.SwitchOff(), retiring).advance();
    assertThat(interrupted.listSigningKeys()).isEqualTo(retiring.listSigningKeys());
    assertThat(applyCommand(new KeyCommand.SwitchOn(SIGNED), interrupted)).isEqualTo(awaiting);
  }

  @Test
  void refusesACollidingKeyTagAndAStepFromOutdatedKeys() {
    assertConflict(new KeyCommand.Rollover(ZSK), SIGNED);
    assertConflict(new KeyCommand.Rollover(NEW_ZSK), null);
    KeySet disabling = SIGNED.switchOff().advance().withDueAt(Instant.EPOCH);
    KeyCommand lastStep = new KeyCommand.Replace(disabling, disabling.advance());
    assertThat(applyCommand(lastStep, disabling)).isNull();
    assertConflict(lastStep, disabling.switchOn());
    assertConflict(lastStep, disabling.switchOn().switchOff().advance());
  }

  private static void assertConflict(KeyCommand command, KeySet keys) {
    assertThatThrownBy(() -> applyCommand(command, keys))
        .isInstanceOf(KeyCommand.ConflictException.class);
  }
}
