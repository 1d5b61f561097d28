-- With request_id, which also holds the hash of an Idempotency-Key: a checksum of the request.
ALTER TABLE changes ADD COLUMN request_fingerprint int;

-- The last statement before a COMMIT. The server's clock runs even while an API node is paused.
CREATE FUNCTION check_commit_deadline(deadline_epoch_ms bigint) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF clock_timestamp() > to_timestamp(deadline_epoch_ms / 1000.0::float8) THEN
    RAISE transaction_rollback USING MESSAGE =
      format('The transaction passed deadline_epoch_ms=%s', deadline_epoch_ms);
  END IF;
END
$$;
