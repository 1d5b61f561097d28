package io.sablewire.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BlockingExecutorTest {
  private final BlockingExecutor executor = new BlockingExecutor("test", 4);
  private final CompletableFuture<String> latch = new CompletableFuture<>();

  @Test
  void limitsOneAccountToHalfAndAllToCapacity() {
    List<CompletableFuture<String>> accepted =
        List.of(executor.submit("first", latch::join), executor.submit("first", latch::join));
    assertRefused(executor.submit("first", latch::join));
    CompletableFuture<String> otherAccount = executor.submit("second", latch::join);
    CompletableFuture<String> operator = executor.submit(latch::join);
    assertRefused(executor.submit("third", latch::join));

    latch.complete("done");

    assertThat(List.of(accepted.getFirst(), accepted.getLast(), otherAccount, operator))
        .allSatisfy(result -> assertThat(result.join()).isEqualTo("done"));
    assertThat(executor.submit("first", () -> "again").join()).isEqualTo("again");
  }

  @Test
  void givesAnAccountItsFixedHalfBesideAnother() {
    BlockingExecutor transfers = new BlockingExecutor("test", 8, /* hasFixedShares= */ true);
    for (String account : List.of("first", "second", "second", "second", "second")) {
      assertThat(transfers.submit(account, latch::join)).isNotDone();
    }
    assertRefused(transfers.submit("second", latch::join));
    latch.complete("done");
  }

  @Test
  void releasesQuotaOfFailedTask() {
    for (int attempt = 0; attempt < 5; attempt++) {
      CompletableFuture<Integer> result = executor.submit("first", () -> Integer.valueOf("text"));

      assertThat(result.handle((_, failure) -> failure).join())
          .isInstanceOf(NumberFormatException.class);
    }
  }

  private static void assertRefused(CompletableFuture<?> result) {
    assertThat(ProblemResponses.classifyFailure(result.exceptionNow()).getStatus()).isEqualTo(429);
  }
}
