package io.sablewire.checker.workload;

import io.sablewire.checker.client.Clients;
import io.sablewire.checker.client.HttpCaller;
import io.sablewire.checker.history.Event.Count;
import io.sablewire.checker.history.Event.JobRead;
import io.sablewire.checker.history.History;
import io.sablewire.checker.history.Promise;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Records the import jobs of one zone, and sends a second import during each. Not thread-safe. */
final class JobWatch {
  private final Clients clients;
  private final Domain domain;
  private final Map<String, String> lastStatesByJobId = new HashMap<>();
  private final Set<String> probedJobIds = new HashSet<>();

  JobWatch(Clients clients, Domain domain) {
    this.clients = clients;
    this.domain = domain;
  }

  void pollJobs() throws InterruptedException {
    try {
      for (String jobId : readOpenJobIds()) {
        if (probedJobIds.add(jobId)) {
          sendSecondImport(jobId);
        }
      }
    } catch (IOException e) {
      // The API may be unavailable.
    }
  }

  /** A node that starts a job for the file finds it malformed, and answers 422. */
  private void sendSecondImport(String jobId) throws IOException, InterruptedException {
    HttpCaller.Response response = clients.api().sendMalformedImport(domain.firstZoneId);
    int status = response.statusCode();
    if (status == 409) {
      clients.history().appendEvent(new Count("refused_second_imports", 1));
    } else if (status < 500 && status != 429 && status != 408 && readOpenJobIds().contains(jobId)) {
      reportViolation(
          "a second import during jobId=%s got %d %s".formatted(jobId, status, response.body()));
    }
  }

  private List<String> readOpenJobIds() throws IOException, InterruptedException {
    long start = History.readClock();
    List<JobRead> jobs =
        clients.api().listImportJobs(domain.firstZoneId).stream()
            .map(job -> JobRead.parse(domain.name, start, job))
            .toList();
    for (JobRead job : jobs) {
      String state = job.state() + " " + job.phase() + " " + job.version();
      if (!state.equals(lastStatesByJobId.put(job.jobId(), state))) {
        clients.history().appendEvent(job);
      }
    }
    List<String> openJobIds =
        jobs.stream().filter(job -> !job.hasEnded()).map(JobRead::jobId).toList();
    if (openJobIds.size() > 1) {
      reportViolation("jobIds=" + openJobIds + " are open at once");
    }
    return openJobIds;
  }

  private void reportViolation(String message) {
    clients.history().appendViolation(Promise.IMPORT_JOB, "domain=" + domain.name + ": " + message);
  }
}
