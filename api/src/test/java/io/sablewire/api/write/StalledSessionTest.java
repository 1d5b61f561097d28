package io.sablewire.api.write;

import static io.sablewire.api.write.WriteFixture.createEdit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sablewire.core.model.Zone;
import io.sablewire.zonedb.TestPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

class StalledSessionTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "write | SELECT FROM domains FOR NO KEY UPDATE",
        "owner-locks | SELECT pg_advisory_xact_lock_shared(371486, hashtext('stalled.test.'))"
      })
  void freesTheLocksOfAWriterThatStopsWithinARoundTrip(String profile, String lockSql)
      throws Exception {
    try (WriteFixture fixture = new WriteFixture(TestPostgres.openDatabase(1))) {
      Zone zone = fixture.createZone("stalled.test");
      Connection holder = fixture.database.getShard(0).getPrimaryConnection();
      Statement statement = holder.createStatement();
      statement.execute("SET application_name = 'sablewire-%s'".formatted(profile));
      statement.execute("BEGIN; " + lockSql);
      // Like half a pipeline, an unfinished COPY leaves the session active and waiting for input.
      CopyIn copy =
          holder.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY accounts FROM STDIN");

      assertThat(fixture.execute(createEdit(zone, "www", 1)).getVersion()).isEqualTo(2);
      assertThat(
              fixture
                  .execute(new WriteRequest.DeleteZone(new ZoneTarget(zone.id(), null)))
                  .getVersion())
          .isEqualTo(3);
      assertThatThrownBy(copy::endCopy).isInstanceOf(SQLException.class);
    }
  }
}
