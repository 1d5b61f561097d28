package io.sablewire.edge.replication;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import io.sablewire.store.proto.ReplicationRpc.ProbeReply;
import io.sablewire.store.proto.ReplicationRpc.ProbeRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The searching node is 100 ms from a root that has no free slot. */
final class ParentSelectorTest {
  private final Map<String, ProbeReply.Builder> replies = new HashMap<>();
  private final Map<String, Integer> linkDelayMillis = new HashMap<>();
  private final List<String> probedNames = new ArrayList<>();
  private final ProbeReply.Builder root =
      createReply("root", 0, 100).addPath("root").setSlotCostMicros(Subtree.NO_SLOT);
  private final ParentSelector selector =
      new ParentSelector(
          List.of(HostAndPort.fromParts("root", 1)),
          new KnownPeers(List.of()),
          (address, request, _) -> {
            probedNames.add(address.getHost());
            Candidate node = createCandidate(address.getHost());
            ProbeReply reply =
                request.getListsVacancies()
                    ? node.reply()
                    : node.reply().toBuilder().clearVacancies().build();
            return CompletableFuture.completedFuture(
                new Candidate(address, reply, node.linkDelayMicros()));
          });

  @Test
  void countsTheDelayAboveTheParent() throws InterruptedException {
    addRelay("nearest-behind-a-detour", 220, 1);
    addRelay("on-the-way", 50, 60);
    assertThat(selectParent(null, false)).isEqualTo("on-the-way");
  }

  @Test
  void findsItsOwnRegionWithFewProbes() throws InterruptedException {
    for (int i = 0; i < 100; i++) {
      addRelay("near-" + i, 105, 1);
      addRelay("far-" + i, 15 + i % 2 * 200, 120);
    }
    assertThat(selectParent(null, false)).startsWith("near-");
    assertThat(probedNames).hasSize(3);
  }

  @Test
  void displacesAChildOnlyIfThatChildLosesLess() throws InterruptedException {
    addRelay("detour", 80, 80);
    root.setSlotCostMicros(70_000);
    assertThat(selectParent(null, false)).isEqualTo("detour");
    root.setSlotCostMicros(15_000);
    assertThat(selectParent(null, false)).isEqualTo("root");
  }

  @Test
  void failsOverWithoutTheRootsAndNotToASibling() throws InterruptedException {
    addRelay("parent", 105, 1);
    addRelay("sibling", 111, 1).addPath("parent");
    addRelay("other", 130, 1);
    selectParent(createCandidate("parent"), false);
    probedNames.clear();
    assertThat(selectParent(createCandidate("parent"), true)).isEqualTo("other");
    assertThat(probedNames).doesNotContain("root");
  }

  @Test
  void keepsAFullRootAsAFallbackOnlyIfAllOthersDependOnTheParent() throws InterruptedException {
    addRelay("parent", 105, 1);
    addRelay("sibling", 111, 1).addPath("parent");
    selectParent(createCandidate("parent"), false);
    assertThat(selector.listFallbackAddresses())
        .extracting(HostAndPort::getHost)
        .containsExactly("root", "sibling");
    addRelay("other", 130, 1);
    selectParent(createCandidate("parent"), false);
    assertThat(selector.listFallbackAddresses())
        .extracting(HostAndPort::getHost)
        .containsExactly("other", "sibling");
  }

  @Test
  void findsAVacancyBelowARootThatWasAFallback() throws InterruptedException {
    root.setSlotCostMicros(0);
    assertThat(selectParent(null, false)).isEqualTo("root");
    root.setSlotCostMicros(Subtree.NO_SLOT);
    addRelay("relay", 105, 1);
    assertThat(selectParent(null, true)).isEqualTo("relay");
  }

  @Test
  void takesACheckpointFromTheNearestNode() throws InterruptedException {
    root.setHasFrames(false).setSlotCostMicros(0);
    addRelay("near", 150, 1).setHasFrames(false);
    assertThat(selectParent(null, true)).isEqualTo("near");
  }

  @Test
  void takesACheckpointFromTheNearNodeWithTheFewestChildren() throws InterruptedException {
    root.setHasFrames(false).setSlotCostMicros(0);
    for (int i = 0; i < 14; i++) {
      addRelay("busy-" + i, 105, 1).setHasFrames(false).setChildCount(3);
    }
    ProbeReply.Builder leaf = addRelay("leaf", 120, 1).setHasFrames(false);
    addRelay("parent", 105, 1).setHasFrames(false).setChildCount(1);
    assertThat(selectParent(null, true)).isEqualTo("leaf");
    leaf.setChildCount(2);
    assertThat(selectParent(null, true)).isEqualTo("parent");
  }

  @Test
  void prefersACheckpointToANodeThatHasStalledBehindTheCaller() throws InterruptedException {
    root.setHasFrames(false).setSlotCostMicros(0);
    addRelay("stalled", 105, 1).setHasNoLaterFrame(true);

    assertThat(selectParent(null, false)).isEqualTo("root");
    assertThat(selectParent(null, true)).isEqualTo("root");
  }

  @Test
  void prefersAHealthyCheckpointSourceToANearOne() throws InterruptedException {
    root.setHasFrames(false).setSlotCostMicros(0);
    addRelay("near", 105, 1).setHasFrames(false).setIsDegraded(true);

    assertThat(selectParent(null, true)).isEqualTo("root");
  }

  @Test
  void selectsNoParentWhileAnotherNodeHasItsName() {
    root.setSlotCostMicros(0).setConflictingAddress("other:1");

    assertThatThrownBy(() -> selectParent(null, true))
        .hasMessageContaining("address=other:1 already has name=self");
  }

  private String selectParent(@Nullable Candidate parent, boolean isUrgent)
      throws InterruptedException {
    ProbeRequest request = ProbeRequest.newBuilder().setName("self").build();
    return requireNonNull(selector.selectParent(request, parent, isUrgent, Set.of()).best())
        .reply()
        .getName();
  }

  private ProbeReply.Builder addRelay(String name, int pathMillis, int linkMillis) {
    root.addVacanciesBuilder().setAddress(name + ":1").setPathDelayMicros(pathMillis * 1000);
    return createReply(name, pathMillis, linkMillis).addPath("root").addPath(name);
  }

  private ProbeReply.Builder createReply(String name, int pathMillis, int linkMillis) {
    ProbeReply.Builder reply =
        ProbeReply.newBuilder()
            .setName(name)
            .setPathDelayMicros(pathMillis * 1000)
            .setIsEligible(true)
            .setHasFrames(true);
    replies.put(name, reply);
    linkDelayMillis.put(name, linkMillis);
    return reply;
  }

  private Candidate createCandidate(String name) {
    return new Candidate(
        HostAndPort.fromParts(name, 1),
        requireNonNull(replies.get(name)).build(),
        requireNonNull(linkDelayMillis.get(name)) * 1000);
  }
}
