package io.sablewire.api.forward;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardOwnersTest {
  @Test
  void givesEachShardItsOwnOwnerAndAnotherSubstitute() {
    ShardOwners owners = new ShardOwners(8, Collections.nCopies(8, new BitSet()));
    for (int shard = 0; shard < 8; shard++) {
      assertThat(owners.getOwner(shard)).isEqualTo(shard);
      assertThat(owners.getSubstitute(shard)).isEqualTo((shard + 1) % 8);
    }
  }

  @Test
  void dividesShardsAmongTheNodesNearTheirPrimaries() {
    BitSet firstSite = createSet(1, 3);
    BitSet secondSite = createSet(0, 2);
    ShardOwners owners = new ShardOwners(4, List.of(firstSite, secondSite, firstSite));
    assertThat(IntStream.range(0, 4).map(owners::getOwner)).containsExactly(0, 1, 2, 1);
    assertThat(IntStream.range(0, 4).map(owners::getSubstitute)).containsExactly(2, 1, 0, 1);
  }

  @Test
  void usesAllNodesIfNoneIsNear() {
    ShardOwners owners = new ShardOwners(2, Collections.nCopies(2, createSet(0, 1)));
    assertThat(IntStream.range(0, 2).map(owners::getOwner)).containsExactly(0, 1);
  }

  private static BitSet createSet(int... distantShardIndexes) {
    BitSet set = new BitSet();
    IntStream.of(distantShardIndexes).forEach(set::set);
    return set;
  }
}
