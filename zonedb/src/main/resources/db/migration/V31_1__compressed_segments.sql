-- The size of a compressed segment varies around a quarter of a page, so larger ones stay inline.
-- Vacuum would log and write every page of a new generation again to mark it visible, which no
-- query here uses. Deletions and transaction id age still start one.
ALTER TABLE name_segments SET (toast_tuple_target = 8160, autovacuum_vacuum_insert_threshold = -1);
