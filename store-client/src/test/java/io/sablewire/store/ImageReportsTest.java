package io.sablewire.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.sablewire.core.keys.ImagePointer;
import io.sablewire.store.proto.StoreRpc.MissingImages;
import io.sablewire.store.proto.StoreRpc.Site;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class ImageReportsTest {
  private static final long LOG_ID = 3;
  private static final long POSITION = 10;
  private static final ImagePointer POINTER =
      TestBatches.createImagePointer("giant.test", 7, false);
  private static final Site COMPLETE = createSite(MissingImages.newBuilder());
  private static final Site LACKING = createSite(MissingImages.newBuilder().addImageIds(7));

  @Test
  void countsOnlyTheNodesThatAreKnownToHaveTheFile() {
    List<Site> sites =
        List.of(
            COMPLETE.toBuilder().setName("complete").build(),
            createSite(MissingImages.newBuilder().addImageIds(8).setIsTruncated(true)).toBuilder()
                .setName("truncated")
                .build(),
            createSite(MissingImages.newBuilder().addImageIds(6).setIsTruncated(true)),
            LACKING,
            COMPLETE.toBuilder().setPosition(POSITION - 1).build(),
            COMPLETE.toBuilder().setLogId(LOG_ID - 1).build(),
            COMPLETE.toBuilder().clearMissingStagedImages().build());

    assertThat(getAvailability(true, sites))
        .isEqualTo(
            new ImageAvailability(7, Set.of("complete", "truncated"), Map.of("", 0.0), false));
  }

  @Test
  void listsTheProgressOfEachNodeThatLacksTheFile() {
    Site downloading =
        createSite(
            MissingImages.newBuilder()
                .addImageIds(5)
                .addProgress(0.5f)
                .addImageIds(7)
                .addProgress(0.25f));
    List<Site> sites =
        List.of(
            COMPLETE,
            downloading.toBuilder().setName("downloading").build(),
            LACKING.toBuilder().setName("previous-release").build());

    assertThat(getAvailability(true, sites).progressBySite())
        .isEqualTo(Map.of("downloading", 0.25, "previous-release", 0.0));
  }

  @Test
  void reportsALossOnlyIfEveryNodeIsKnownToLackTheFile() {
    Site behind = COMPLETE.toBuilder().setPosition(POSITION - 1).build();

    assertThat(getAvailability(true, List.of(LACKING, LACKING)).isLost()).isTrue();
    assertThat(getAvailability(false, List.of(LACKING, LACKING)).isLost()).isFalse();
    assertThat(getAvailability(true, List.of(LACKING, behind)).isLost()).isFalse();
    assertThat(getAvailability(true, List.of()).isLost()).isFalse();
  }

  private static ImageAvailability getAvailability(boolean isMembershipSettled, List<Site> sites) {
    return new ImageReports(sites, LOG_ID, isMembershipSettled).getAvailability(POINTER, POSITION);
  }

  private static Site createSite(MissingImages.Builder stagedImages) {
    return Site.newBuilder()
        .setLogId(LOG_ID)
        .setPosition(POSITION)
        .setMissingStagedImages(stagedImages)
        .build();
  }
}
