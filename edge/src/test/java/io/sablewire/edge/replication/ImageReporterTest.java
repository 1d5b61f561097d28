package io.sablewire.edge.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.sablewire.core.keys.ImageFile;
import io.sablewire.core.keys.ImagePointer;
import io.sablewire.core.model.Bytes;
import io.sablewire.core.model.DnsName;
import io.sablewire.edge.replica.ImageStatus;
import io.sablewire.store.proto.StoreRpc.IncompleteDomain;
import io.sablewire.store.proto.StoreRpc.MissingImages;
import io.sablewire.store.proto.StoreRpc.Report;
import io.sablewire.store.proto.StoreRpc.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ImageReporterTest {
  @Test
  void reportsTheOldestPinOfADomain() {
    Report.Builder report = Report.newBuilder().setSubtreePosition(1000);

    ImageReporter.addIncompleteDomains(
        report, List.of(createDomain(1, 30), createDomain(1, 20), createDomain(1, 40)));

    assertThat(report.getIncompleteDomainsList()).containsExactly(createDomain(1, 20));
    assertThat(report.getSubtreePosition()).isEqualTo(1000);
  }

  @Test
  void lowersTheSubtreePositionToThePinsThatDoNotFit() {
    List<IncompleteDomain> domains = new ArrayList<>();
    for (int index = 100; index >= 0; index--) {
      domains.add(createDomain(index, index));
    }
    Report.Builder report = Report.newBuilder().setSubtreePosition(1000);

    ImageReporter.addIncompleteDomains(report, domains);

    assertThat(report.getIncompleteDomainsList())
        .isEqualTo(domains.reversed().subList(0, ImageReporter.MAX_INCOMPLETE_DOMAINS));
    assertThat(report.getSubtreePosition()).isEqualTo(ImageReporter.MAX_INCOMPLETE_DOMAINS);
  }

  @Test
  void listsTheSameLostImagesOnEveryNodeAndStillListsStagedOnes() {
    List<ImagePointer> pointers = new ArrayList<>();
    LongStream.range(0, 100).forEach(index -> pointers.add(createPointer(50 - index, true)));
    pointers.add(createPointer(77, false));
    Site empty = Site.getDefaultInstance();

    Site root =
        new ImageReporter(new ImageStatus(pointers, Map.of()), true)
            .addMissingImages(empty, _ -> 0.25);
    Site relay =
        new ImageReporter(new ImageStatus(pointers.reversed(), Map.of()), false)
            .addMissingImages(empty, _ -> 0.25);

    MissingImages live = root.getMissingLiveImages();
    assertThat(live.getIsTruncated()).isTrue();
    assertThat(live.getImageIdsList()).startsWith(-49L, -48L).hasSize(live.getPointersCount());
    assertThat(relay.getMissingLiveImages()).isEqualTo(live.toBuilder().clearPointers().build());
    assertThat(relay.getMissingStagedImages().getImageIdsList()).containsExactly(77L);
    assertThat(relay.getMissingStagedImages().getProgressList()).containsExactly(0.25f);
  }

  @Test
  void delaysTheStartWhileManyDomainsAreIncompleteAndTheirCountFalls() {
    long timeoutNanos = ImageBarrier.PROGRESS_TIMEOUT.toNanos();
    ImageBarrier barrier = new ImageBarrier();

    assertThat(barrier.checkReady(500, 0)).isFalse();
    assertThat(barrier.checkReady(499, 2 * timeoutNanos)).isFalse();
    assertThat(barrier.checkReady(499, 4 * timeoutNanos)).isTrue();
    assertThat(barrier.checkReady(499, 5 * timeoutNanos)).isFalse();
    assertThat(barrier.checkReady(1, 5 * timeoutNanos)).isTrue();
  }

  private static ImagePointer createPointer(long imageId, boolean isLive) {
    ImageFile file = new ImageFile(Bytes.wrap(new byte[ImageFile.HASH_BYTES]), 100);
    return new ImagePointer(DnsName.parse("giant.test"), imageId, imageId, file, isLive);
  }

  private static IncompleteDomain createDomain(int index, long position) {
    return IncompleteDomain.newBuilder()
        .setDomain(ByteString.copyFromUtf8("domain-" + index))
        .setPosition(position)
        .build();
  }
}
