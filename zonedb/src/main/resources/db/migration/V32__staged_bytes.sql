-- What a large import has reserved of the API nodes' --max-staged-mib. Only open jobs count.
ALTER TABLE import_jobs ADD COLUMN staged_bytes bigint NOT NULL DEFAULT 0;
