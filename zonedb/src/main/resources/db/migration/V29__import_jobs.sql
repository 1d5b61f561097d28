-- Imports and large rollbacks; see journal/import-jobs.md. A job is open while ended_at is null.
CREATE TABLE import_jobs (
  id bigint PRIMARY KEY,
  zone_id bigint NOT NULL,
  -- The job keeps the edits after this version of the domain.
  start_version bigint NOT NULL,
  start_token bigint NOT NULL,
  -- The generation has the edits up to this version.
  merged_version bigint NOT NULL,
  generation bigint,
  -- The only process that may write the generation and commit. Null until one has the whole file.
  runner_id bigint,
  -- The version of the commit.
  version bigint,
  created_at timestamptz NOT NULL DEFAULT now(),
  -- The last heartbeat of any request of the job, of its runner, and of a builder.
  active_at timestamptz NOT NULL DEFAULT now(),
  runner_active_at timestamptz NOT NULL DEFAULT now(),
  builder_active_at timestamptz,
  ended_at timestamptz,
  request_id uuid NOT NULL,
  request_fingerprint int NOT NULL,
  -- The requests that have created or joined the job, and have not failed.
  request_count int NOT NULL DEFAULT 1,
  progress real NOT NULL DEFAULT 0,
  needs_image boolean NOT NULL DEFAULT false,
  is_staged boolean NOT NULL DEFAULT false,
  domain text COLLATE "C" NOT NULL,
  state text NOT NULL DEFAULT 'loading'
    CHECK (state IN ('loading', 'loaded', 'committed', 'cancelled', 'failed')),
  -- JSON: what another node needs to commit a loaded job.
  plan text,
  -- JSON: the reply of a committed job, or the status and detail of the error.
  outcome text,
  CHECK ((ended_at IS NULL) = (state IN ('loading', 'loaded')))
) WITH (fillfactor = 70, vacuum_truncate = false, toast.vacuum_truncate = false);
CREATE UNIQUE INDEX import_jobs_open ON import_jobs (zone_id) WHERE ended_at IS NULL;
CREATE INDEX import_jobs_by_zone ON import_jobs (zone_id, id);
CREATE INDEX import_jobs_by_request ON import_jobs (request_id);
CREATE INDEX import_jobs_by_age ON import_jobs (ended_at) WHERE ended_at IS NOT NULL;

-- Ends those of the jobs that are open, and hands their imported generations to the cleaner.
CREATE FUNCTION abort_import_jobs(job_ids bigint[], new_state text, status int, detail text)
RETURNS void LANGUAGE sql AS $$
  WITH ended AS (
    UPDATE import_jobs SET state = new_state, ended_at = now(), plan = NULL,
      outcome = json_build_object('status', status, 'detail', detail)
    WHERE id = ANY (job_ids) AND ended_at IS NULL RETURNING generation)
  UPDATE detached_generations SET state = 'retired'
  WHERE generation = ANY (ARRAY(SELECT generation FROM ended)) AND state = 'importing'
$$;

-- The RRsets that an edit addressed, whether or not it changed them, each as 65536 times the index
-- in name_keys (from 0) plus the type. Type 255 is every type. Null means each type at each name.
ALTER TABLE changes ADD COLUMN addressed_rrsets bigint[];
