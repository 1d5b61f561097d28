-- The zone's status after a 'create_zone' or 'update_status' change. A builder that merges several
-- changes needs it to tell whether the domain had an active owner throughout.
ALTER TABLE changes ADD COLUMN zone_status text;
