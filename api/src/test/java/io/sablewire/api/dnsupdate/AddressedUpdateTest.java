package io.sablewire.api.dnsupdate;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.api.write.RetryGuard;
import io.sablewire.api.write.WriteFixture;
import io.sablewire.api.write.ZoneTarget;
import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.TestPostgres;
import io.sablewire.zonedb.job.ImportJob;
import io.sablewire.zonedb.job.ImportJobStore;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.TSIG;
import org.xbill.DNS.Type;
import org.xbill.DNS.Update;

/** The RRsets of an update that a running import keeps. */
class AddressedUpdateTest {
  @AutoClose private final WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1));
  private final Zone zone = fixture.createZone("signed.test");

  AddressedUpdateTest() throws Exception {}

  @Test
  void recordsUpdatesThatChangeNothingButNoPrerequisites() throws Exception {
    Update update = new Update(Name.fromString("signed.test."));
    update.absent(Name.fromString("checked.signed.test."));
    update.add(Name.fromString("added.signed.test."), Type.A, 60, "192.0.2.1");
    update.delete(Name.fromString("no-text.signed.test."), Type.TXT);
    update.delete(Name.fromString("no-name.signed.test."));

    assertThat(listAddressedRRsets(update))
        .containsExactly(
            "added.signed.test. A", "no-name.signed.test. ANY", "no-text.signed.test. TXT");
  }

  /** An import would otherwise keep the RRset absent, and so drop the file's records. */
  @Test
  void recordsNoUpdateThatIsIgnored() throws Exception {
    fixture.execute(WriteFixture.createEdit(zone, "www", 1));
    Update update = new Update(Name.fromString("signed.test."));
    update.add(Name.fromString("www.signed.test."), Type.CNAME, 60, "target.example.");
    update.add(Name.fromString("www.signed.test."), Type.TXT, 60, "added");
    update.delete(Name.fromString("signed.test."), Type.NS, "absent.example.");

    assertThat(listAddressedRRsets(update)).containsExactly("www.signed.test. TXT");
  }

  /** Starts a job, saves {@code update}, and returns the RRsets that the job would keep. */
  private List<String> listAddressedRRsets(Update update) throws Exception {
    ImportJobStore jobs = new ImportJobStore(fixture.database);
    ImportJob job =
        requireNonNull(
            jobs.startJob(zone.id(), RetryGuard.generateRequestId(), null).orElseThrow().job());
    update.setTSIG(new TSIG(TSIG.HMAC_SHA256, Name.fromString("key."), new byte[32]));
    fixture.execute(
        new DynamicUpdate(new Message(update.toWire(Message.MAXLENGTH)))
            .createRequest(new ZoneTarget(zone.id(), null)));
    return jobs
        .readEdits(job, job.startVersion(), Long.MAX_VALUE)
        .getTypesByName()
        .entries()
        .stream()
        .map(rrset -> zone.domain().resolve(rrset.getKey()) + " " + Type.string(rrset.getValue()))
        .toList();
  }
}
